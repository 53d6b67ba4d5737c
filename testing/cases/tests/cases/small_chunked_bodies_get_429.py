"""On Vault's port, eight small transit requests at once use up their app's memory, if their bodies come in chunks.

docs/use/vault-port.md: transit's uses are "as at the agent". docs/internals/fairness.md gives an app most of 64 MiB a thread for its requests.

A body with no Content-Length, as Node's `request.write` and any streaming client send it, is charged four times the
limit of 2 MiB until its answer is made, however short it is. So seven encryptions of four bytes fill the app's share of a
thread. The eighth gets 429, at a node that is otherwise idle.

CONTROL=1 sends the same bodies with their length.
"""

import collections
import functools
import json
import operator
import threading
from concurrent.futures import ThreadPoolExecutor

from rigs.vault_port import Port, must, opened
from rigs.verdict import CONTROL, judge

CALLERS, EACH = 32, 30
BODY = json.dumps({"plaintext": "NDI0Mg=="}).encode()


def encryptions():
    with opened() as (cluster, profile, issuer):
        must(profile, "keys", "create", "cards")
        must(profile, "put", "db", feed="hunter2")
        token = Port(cluster, cluster.nodes[0]).log_in(issuer, "api").token
        ready = threading.Barrier(CALLERS)

        def encrypt(_):
            port = Port(cluster, cluster.nodes[0], token, keeps=True)
            port.data("GET", "secret/data/db")
            ready.wait(30)
            return [
                port.call(
                    "POST", "transit/encrypt/cards", BODY if CONTROL else iter([BODY])
                )[0]
                for _ in range(EACH)
            ]

        with ThreadPoolExecutor(CALLERS) as pool:
            statuses = collections.Counter(
                functools.reduce(operator.iadd, pool.map(encrypt, range(CALLERS)), [])
            )
        yield (
            not statuses[429],
            f"no 429 for {CALLERS} callers with {len(BODY)} bytes each, at an idle node",
            dict(statuses),
        )


judge(encryptions)
