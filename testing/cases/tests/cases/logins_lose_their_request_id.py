"""On Vault's port, a login and a token that stands for no client are audited without their request's id.

docs/use/vault-port.md: each request "has the usual audit record, with the request id if it has one". docs/operate/tracing.md: the id "comes
back as `X-Request-Id`, also with an error", and "each record of the request has it". Only a holder's requests are traced.
Behind the balancer, whose address is all that a login's record has, the id is what could tie one to its caller.

CONTROL=1 asks about a read.
"""

import json
import time

from rigs.vault_port import Port, must, opened, run
from rigs.verdict import CONTROL, judge


def request_ids():
    with opened() as (cluster, profile, issuer):
        must(profile, "put", "db", feed="hunter2")
        port = Port(cluster, cluster.nodes[0]).log_in(issuer, "first")
        requests = {"a-read": ("GET", "secret/data/db", None, port.token)} if CONTROL else {
            "a-login": ("POST", "auth/jwt/login", json.dumps({"jwt": issuer.sign("second")}), ""),
            "a-bad-token": ("GET", "secret/data/db", None, "mistyped"),
        }  # fmt: skip
        echoed = {}
        for name, (method, path, body, token) in requests.items():
            link = port.connect()
            link.request(
                method,
                f"/v1/{path}",
                body,
                {"X-Request-Id": name, "X-Vault-Token": token},
            )
            echoed[name] = link.getresponse().getheader("X-Request-Id")
            link.close()
        time.sleep(2)
        trail = run(cluster.home / "admin.toml", "audit", "export").stdout
        recorded = {json.loads(line).get("request_id") for line in trail.splitlines()}
        for name in requests:
            got = f"the answer has {echoed[name]}, and the trail {'has' if name in recorded else 'lacks'} it"
            yield (
                echoed[name] == name and name in recorded,
                f"the id {name} in the answer and in the trail",
                got,
            )


judge(request_ids)
