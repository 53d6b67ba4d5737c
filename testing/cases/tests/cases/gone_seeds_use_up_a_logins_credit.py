"""With nine seeds that are gone, every login waits one to three seconds, on a network that is sound.

docs/use/login.md: a login taps a seed every 2 ms, and goes to the nearest that has the registry. docs/use/clients.md: "a profile still
works when all its seeds are gone". The nine taps spend the login's whole credit before the beacon is asked, so the live
nodes that it names at 30 ms are tapped only with the next probe. Release 0.6.0 needs 70 ms. Six seeds of `kedge init`
and the three that `ca profile` adds make nine.

Only the quickest of five runs is judged, so that a busy machine does not count. CONTROL=1 has eight such seeds.
"""

from rigs.router import (
    SERVERS,
    Cluster,
    Network,
    login_profile,
    own_network,
    with_seeds,
)
from rigs.verdict import CONTROL, judge

GONE = [f"10.9.0.{it + 1}:7443" for it in range(8 if CONTROL else 9)]


def gone_seeds_use_up_a_logins_credit():
    with (
        Network(lambda packet: 0 if packet.server == SERVERS else None) as network,
        Cluster() as cluster,
    ):
        cluster.boot(3).new_app("pay")
        profile = with_seeds(login_profile(cluster, "pay"), GONE, "old.toml")
        runs = [network.run(profile, "derive", "db/main") for _ in range(5)]
        yield (
            any(it.returncode == 0 and it.took < 0.7 for it in runs),
            "the quickest of five commands has its key within 0.7 s",
            ", ".join(f"exit {it.returncode} after {it.took:.2f} s" for it in runs),
        )


own_network()
judge(gone_seeds_use_up_a_logins_credit)
