"""docs/use/versions.md: a secret that "has expired" is `lost`, with exit 3, and "If it exits with 0, every secret is as it was".

1. `token/db` is there at time T. Its lifetime ends just after those of 100,000 sessions of the same app.
2. Once reads give 404, the operator runs `kedge rollback token/ --to T`.

Expected: exit 3, and `token/db` is named as lost. Got: exit 0, with nothing named, while it reads 404.
CONTROL=1 has 100 sessions.
"""

import email.utils
import json
import time

from rigs.cluster import said, until
from rigs.exports import Cluster, Link
from rigs.verdict import CONTROL, judge, need

COUNT = 100 if CONTROL else 100_000


def expiry_in_a_backlog():
    with Cluster() as cluster:
        client, node = cluster.boot().new_app("shop"), cluster.nodes[0]
        link, end = Link(client, node), time.time() + 15 + COUNT // 5000

        def put(names, later=0):
            writes = [
                {"name": it, "value": "eA==", "ttl": round(end - time.time()) + later}
                for it in names
            ]
            date = {"Date": email.utils.formatdate(usegmt=True)}
            status, body = link.call(
                "POST", "/v1/write", json.dumps({"writes": writes}), date
            )
            need(status == 200, f"a write: {status} {body}")

        for first in range(0, COUNT, 100):
            put(f"session/{it:06}" for it in range(first, first + 100))
        put(["token/db"], later=1)
        time.sleep(4)
        then = int(time.time()) - 1
        need(client.get(node, "token/db")[0] == 200, "the token was not there")
        need(
            until(lambda: client.get(node, "token/db")[0] == 404, 60),
            "the token did not end",
        )
        result = cluster.cli(
            client.profile, "rollback", "token/", "--to", then, "--yes"
        )
        need(result.returncode in (0, 3), f"rollback: {said(result)}")
        named = [
            (it["name"], it["action"]) for it in json.loads(result.stdout)["secrets"]
        ]
        got = f"exit {result.returncode}, it names {named}, and the token reads {client.get(node, 'token/db')[0]}"
        yield result.returncode == 3, "exit 3, with token/db lost", got


judge(expiry_in_a_backlog)
