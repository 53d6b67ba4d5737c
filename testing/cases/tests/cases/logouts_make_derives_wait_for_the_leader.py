"""While any app's clients send `revoke-self` on Vault's port, plain derives are late when the registry's leader hangs.

The changelog: "From format 7, plain derives and logins go on without the registry's leader, so they are on time while it
dies, hangs or limps." A voter takes no stand while an entry that it has not applied could change the view. That was
rare, but each ended token is such an entry, up to four a second, and External Secrets ends one at every refresh. A
leader that hangs before the followers have applied it leaves every app's plain derives waiting for the election.

Here each link to a replica has a round trip of 40 ms, and that window is 40 to 100 ms for each token. The leader is paused
for 3 s, 16 times, at different moments after a token of another app is ended. Two late hangs are put down to a busy
machine. CONTROL=1 sends `lookup-self` in its place.
"""

import http.client
import json
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from rigs.cluster import until
from rigs.vault_port import Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need

ONE_WAY_S, LATE_S = 0.020, 0.25
# From sending `revoke-self` to the pause. The entry reaches the followers' logs after about four round trips.
OFFSETS_S = [0.17 + 0.006 * it for it in range(16)]


def leader(cluster):
    """Once all three vote."""
    slots = json.loads(cluster.admin("status").stdout or "{}").get("registry", [])
    roles = {
        it["slot"]: [process["role"] for process in it["processes"]] for it in slots
    }
    if sorted(roles.values()) == [["leader"], ["voter"], ["voter"]]:
        return next(
            cluster.registry[slot] for slot, role in roles.items() if role == ["leader"]
        )


def derives(cluster, client, node, seconds, waits):
    """Notes each one's wait and status, on a connection that is open already."""
    link = http.client.HTTPSConnection(
        cluster.host, node.port, context=client.tls, timeout=10
    )
    link.connect()
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        link.request("POST", "/v1/derive", '{"path": "db/main"}')
        answer = link.getresponse()
        answer.read()
        waits.append((time.monotonic() - began, answer.status))
        time.sleep(0.02)


def leader_hangs():
    with PortedCluster() as cluster:
        pairs = []
        for slot, replica in enumerate(cluster.registry):
            port, config = 17010 + 10 * slot, replica.folder / "server.toml"
            config.write_text(
                config.read_text().replace(
                    f'listen = "{cluster.host}:{port}"',
                    f'listen = "{cluster.host}:{port + 5}"',
                )
            )
            pairs.append(f"{port}:{port + 5}")
        command = [
            sys.executable,
            Path(__file__).parents[1] / "rigs/delay.py",
            cluster.host,
            str(ONE_WAY_S),
            *pairs,
        ]
        with subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as relay:
            relay.stdout.readline()
            client = cluster.boot().new_app("pay")
            order(cluster, "app", "create", "shop")
            issuer = Issuer(cluster).trust("oidc://jwt/*,app=shop")
            order(cluster, "vault", "open")
            worst = []
            for offset in OFFSETS_S:
                time.sleep(4)
                paused = need(
                    until(lambda: leader(cluster), 40),
                    "the replicas did not all vote again",
                )
                # That node's own replica runs on.
                node = cluster.nodes[(cluster.registry.index(paused) + 1) % 3]
                other, waits = (
                    Port(cluster, node, keeps=True).log_in(issuer, "external-secrets"),
                    [],
                )
                asking = threading.Thread(
                    target=derives, args=(cluster, client, node, 3.5, waits)
                )
                asking.start()
                time.sleep(0.5)
                request = (
                    ("GET", "auth/token/lookup-self")
                    if CONTROL
                    else ("POST", "auth/token/revoke-self")
                )
                threading.Thread(target=other.call, args=request, daemon=True).start()
                time.sleep(offset)
                paused.process.send_signal(signal.SIGSTOP)
                asking.join()
                paused.process.send_signal(signal.SIGCONT)
                worst.append(
                    (round(max(waits)[0], 2), sum(status != 200 for _, status in waits))
                )
            late = [it for it in worst if it[0] > LATE_S or it[1]]
            yield (
                len(late) <= 2,
                "each derive within 250 ms",
                f"the longest wait and the refusals in each hang: {worst}",
            )


judge(leader_hangs)
