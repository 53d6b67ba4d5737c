"""With default settings, two dead members of seven and a restart of the replicas stop all reads and derives until admins act.

Five members run on throughout, and no disk goes back. The roll is skipped only if the others are at most half of
`node minimum`, which is 3 whatever the cluster's size. 0.6.0 serves again within a second.

Right is service within 30 s. With CONTROL=1 only one member is dead.
"""

import time

from rigs.addresses import Cluster, cut_power
from rigs.cluster import start
from rigs.verdict import CONTROL, judge, need


def replicas_restart_beside_dead_members():
    with Cluster() as cluster:
        cluster.boot(7)
        need(cluster.write("db", "value"), "the put failed")
        cut_power(*cluster.nodes[6 if CONTROL else 5 :])
        need(cluster.write("db", "value"), "the put beside the dead members failed")
        time.sleep(3)
        cut_power(*cluster.registry)
        start(*cluster.registry)
        began, answer = time.monotonic(), cluster.read("db", 30)
        took, key = time.monotonic() - began, cluster.client.derive(cluster.nodes[0])
        got = f"{answer} after {took:.1f} s, and a derive is {'answered' if key else 'refused'}"
        if answer[0] != 200:
            got += "\n" + cluster.words("status")[1]
        yield (
            answer == (200, "value"),
            "the value, since a majority of members has run on",
            got,
        )


judge(replicas_restart_beside_dead_members)
