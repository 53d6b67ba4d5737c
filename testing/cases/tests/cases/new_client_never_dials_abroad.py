"""A new client whose first node refuses it tries the others only in UDP, and never over TCP.

docs/internals/datagrams.md: a client that has no word in UDP 1.6 s after a later opening uses TLS over TCP. docs/use/clients.md: it leaves a
node that refuses. Here UDP passes inside the client's region and not between regions, and the one node at home has
been revoked. That node still opens a session, so the client takes UDP for open, and its further openings have no dial
behind them. Commands exit with 5, although three nodes serve. There is no crowd.

CONTROL=1 lets UDP pass between the regions.
"""

from rigs.cluster import until
from rigs.router import Cluster, Network, own_network, with_seeds
from rigs.verdict import CONTROL, judge, need

HOME = {17010, 17100}
RUNS = 6


def route(packet):
    if packet.port in HOME:
        return 0
    return None if packet.is_udp and not CONTROL else 0.0325


def new_client_never_dials_abroad():
    with Network(route) as network, Cluster() as cluster:
        app = cluster.boot(4).new_app("pay")
        revoked, others = cluster.nodes[0], cluster.nodes[1:]
        cluster.must("node", "revoke", revoked.id)
        need(
            until(
                lambda: (
                    not app.derive(revoked) and all(app.derive(it) for it in others)
                ),
                20,
            ),
            "not yet revoked",
        )
        abroad = with_seeds(app.profile, [cluster.address(others[0])], "abroad.toml")
        need(
            network.run(abroad, "derive", "db/main").returncode == 0,
            "no node abroad can be reached",
        )
        profile = with_seeds(app.profile, [cluster.address(revoked)], "home.toml")
        runs = [network.run(profile, "derive", "db/main") for _ in range(RUNS)]
        failed = [it for it in runs if it.returncode]
        why = (
            failed[0].stderr.strip()
            if failed
            else f"the slowest took {max(it.took for it in runs):.1f} s"
        )
        yield (
            not failed,
            f"each of {RUNS} commands gets its key",
            f"{len(failed)} failed: {why}",
        )


own_network()
judge(new_client_never_dials_abroad)
