"""Where the nodes' UDP is blocked, a profile that logs in no longer works once its seeds are gone.

docs/use/clients.md: the beacon names the current nodes, "so a profile still works when all its seeds are gone". docs/internals/datagrams.md:
"Where UDP is blocked, clients stay on TLS and all works as before". Here the replicas' UDP passes, the nodes' does not,
and the six seeds are machines that no longer exist. The beacon names live nodes after 30 ms. But their dials queue
behind those of the dead seeds, and since a replica has answered, each dial after the third waits 1.6 s or more.

CONTROL=1 lets UDP pass to the nodes.
"""

import time

from rigs.cluster import until
from rigs.router import (
    SERVERS,
    Agent,
    Cluster,
    Network,
    login_profile,
    own_network,
    with_seeds,
)
from rigs.verdict import CONTROL, judge, need

GONE = [f"10.9.0.{it}:7443" for it in range(1, 7)]
RUNS, ALLOWED = 4, 10


def route(packet):
    is_blocked = packet.is_udp and packet.port >= 17100 and not CONTROL
    return None if is_blocked or packet.server != SERVERS else 0


def login_fails_past_gone_seeds():
    with Network(route) as network, Cluster() as cluster:
        app = cluster.boot(3).new_app("pay")
        certified = with_seeds(app.profile, GONE, "certified.toml")
        need(
            network.run(certified, "derive", "db/main").returncode == 0,
            "the beacon leads to no node",
        )
        profile = with_seeds(login_profile(cluster, "pay"), GONE, "old.toml")
        runs = [network.run(profile, "derive", "db/main") for _ in range(RUNS)]
        failed = [it for it in runs if it.returncode]
        why = (
            failed[0].stderr.strip()
            if failed
            else f"the slowest took {max(it.took for it in runs):.1f} s"
        )
        yield (
            not failed,
            f"each of {RUNS} commands logs in and gets its key",
            f"{len(failed)} failed: {why}",
        )
        with Agent(network, profile) as agent:
            began = time.monotonic()
            is_served = until(lambda: agent.derive()[0] == 200, 60)
            took = time.monotonic() - began
        yield (
            took < ALLOWED,
            f"an agent has a key within {ALLOWED} s",
            f"{'one' if is_served else 'none'} after {took:.1f} s",
        )


own_network()
judge(login_fails_past_gone_seeds)
