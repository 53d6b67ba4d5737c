"""Behind a firewall that passes only a UDP flow's first packets, logins keep opening in UDP and fail.

docs/internals/datagrams.md: "Where UDP is blocked, clients stay on TLS and all works as before". Firewalls that tell programs apart
let the start of a flow pass, and block it once they find it unknown. This one passes three datagrams each way: the tap,
the hello and the welcome. The login then finds that a node needs a stream, but it taps another seed beside that dial,
and the tap's answer calls the dial off, or its opening takes the next turn. So the login goes from
opening to opening until its time is up. TCP is open all the while.
Each SYN takes 1 ms more than a datagram here. Without that the dial sometimes wins, and only some logins fail.

CONTROL=1 blocks UDP to the nodes from the first datagram.
"""

import time
from collections import Counter

from rigs.cluster import until
from rigs.router import Agent, Cluster, Network, login_profile, own_network, with_seeds
from rigs.verdict import CONTROL, judge, need

RUNS, ALLOWED = 6, 30
passed = Counter()


def firewall(packet):
    if packet.is_udp and packet.port >= 17100:
        flow = packet.client_port, packet.port, packet.up
        passed[flow] += 1
        if CONTROL or passed[flow] > 3:
            return None
    return 0.0005 + 0.001 * packet.is_syn


def login_never_falls_back():
    with Network() as network, Cluster() as cluster:
        cluster.boot(3).new_app("pay")
        profile, seeds = (
            login_profile(cluster, "pay"),
            [cluster.address(it) for it in cluster.nodes],
        )
        profile = with_seeds(profile, seeds, "all.toml")
        need(
            network.run(profile, "derive", "db/main").returncode == 0,
            "no login passes without the firewall",
        )
        network.rule = firewall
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
            is_served = until(lambda: agent.derive()[0] == 200, ALLOWED)
            took = time.monotonic() - began
        yield (
            is_served,
            f"an agent has a key within {ALLOWED} s",
            f"{'one' if is_served else 'none'} after {took:.1f} s",
        )


own_network()
judge(login_never_falls_back)
