"""One malformed field on Vault's port takes over 250 MiB and a sixth of a second of a client thread. It needs no batch.

docs/internals/fairness.md: the others should stay on time whatever one app does, and requests have 64 MiB a thread.

Every field that is read as a text, a number or a flag is first parsed into a tree of JSON values, and only then found to be
of the wrong type. A body of 2 MiB holds 410,000 objects of one field, each with an allocation of over 600 bytes. The app is charged
8 MiB for it. The request here is `transit/hash`, which takes no key, no right and none of the app's rates. So a limit on a
batch's items does not end this. Another app derives keys at that node's client port meanwhile. Its waits are shown, and not judged.

CONTROL=1 fills the same 2 MiB with base64, which is hashed.
"""

import http.client
import re
import threading
import time
from pathlib import Path

from rigs.snapshots import Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need

NEST = '{"":' * 100 + "0" + "}" * 100
FIELD = (
    '"' + "A" * 2_070_000 + '"'
    if CONTROL
    else "[" + ",".join([NEST] * (2_070_000 // (len(NEST) + 1))) + "]"
)
SENDERS, SECONDS = 3, 10


def peak_mib(node):
    return (
        int(
            re.search(
                r"VmHWM:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text()
            )[1]
        )
        >> 10
    )


def one_field():
    with PortedCluster() as cluster:
        other, node = cluster.boot().new_app("pay"), cluster.nodes[0]
        order(cluster, "app", "create", "shop")
        order(cluster, "app", "role", "shop", "reader", "--read", "public/")
        issuer = Issuer(cluster, "oidc://jwt/*,app=shop,role=reader")
        order(cluster, "vault", "open")
        port, statuses, waits = Port(cluster, node).log_in(issuer), [], []
        link = http.client.HTTPSConnection(
            cluster.host, node.port, context=other.tls, timeout=20
        )
        link.connect()
        before, end = peak_mib(node), time.monotonic() + SECONDS

        def send():
            while time.monotonic() < end:
                statuses.append(
                    port.call("POST", "transit/hash", '{"input":' + FIELD + "}")[0]
                )
                time.sleep(0.1)

        senders = [threading.Thread(target=send) for _ in range(SENDERS)]
        for sender in senders:
            sender.start()
        while (began := time.monotonic()) < end:
            link.request("POST", "/v1/derive", '{"path": "db/main"}')
            link.getresponse().read()
            waits.append(time.monotonic() - began)
            time.sleep(0.02)
        for sender in senders:
            sender.join()
        need(statuses, "nothing was sent")
        grown, late = peak_mib(node) - before, sum(it > 0.25 for it in waits)
        got = f"{grown} MiB, by {len(statuses)} requests that got {set(statuses)}. Of another app's {len(waits)} derives, {late} took over 250 ms"
        yield (
            grown < 192,
            "the node's memory grows by about the thread's 64 MiB at most",
            got,
        )


judge(one_field)
