"""One malformed transit batch on Vault's port stops a client thread for over half a second, and takes 1 GB.

docs/internals/fairness.md: the others should stay on time whatever one app does, and an app's requests have 64 MiB a thread.
docs/use/vault-port.md: "a flood of this port can keep out Vault's clients, but not Kedge's own".

A batch's limit of 1,000 counts only the items that are well formed. Each other item is parsed, copied, refused and
described, all in one step on the client thread, and before any right is checked. A body of 2 MiB holds 690,000 empty
ones. The sender here has a role that may use no key. Another app derives keys at that node's client port meanwhile.

CONTROL=1 fills the same 2 MiB with items that are well formed, which gets 413.
"""

import http.client
import re
import threading
import time
from pathlib import Path

from rigs.vault_port import Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge

ITEM = '{"plaintext":"NDI0Mg=="}' if CONTROL else "{}"
BODY = '{"batch_input":[' + ",".join([ITEM] * (2_070_000 // (len(ITEM) + 1))) + "]}"
BATCHES = 8


def peak_mib(node):
    return (
        int(
            re.search(
                r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text()
            )[1]
        )
        >> 10
    )


def bad_batches():
    with PortedCluster() as cluster:
        other, node = cluster.boot().new_app("pay"), cluster.nodes[0]
        order(cluster, "app", "create", "shop")
        order(cluster, "app", "role", "shop", "reader", "--read", "public/")
        issuer = Issuer(cluster).trust("oidc://jwt/*,app=shop,role=reader")
        order(cluster, "vault", "open")
        port, waits, done = (
            Port(cluster, node).log_in(issuer, "job"),
            [],
            threading.Event(),
        )

        def derive():
            link = http.client.HTTPSConnection(
                cluster.host, node.port, context=other.tls, timeout=20
            )
            link.connect()
            while not done.wait(0.02):
                began = time.monotonic()
                link.request("POST", "/v1/derive", '{"path": "db/main"}')
                link.getresponse().read()
                waits.append(time.monotonic() - began)

        before, deriving, statuses = (
            peak_mib(node),
            threading.Thread(target=derive),
            set(),
        )
        deriving.start()
        for _ in range(BATCHES):
            link = port.connect()
            try:
                link.request(
                    "POST",
                    "/v1/transit/encrypt/cards",
                    BODY,
                    {"X-Vault-Token": port.token},
                )
                answer = link.getresponse()
                statuses.add(answer.status)
                answer.read()
            except (OSError, http.client.HTTPException):
                statuses.add(0)
            link.close()
            time.sleep(0.2)
        done.set()
        deriving.join()
        late, grown = [it for it in waits if it > 0.25], peak_mib(node) - before
        got = f"{len(late)} were late during {BATCHES} batches, which got {statuses}; the longest took {max(waits):.2f} s"
        yield len(late) < BATCHES / 2, "another app's derives within 250 ms", got
        yield (
            grown < 256,
            "the node's memory grows by about the thread's 64 MiB at most",
            f"{grown} MiB",
        )


judge(bad_batches)
