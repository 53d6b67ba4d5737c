"""With witnesses, a rollback that loses no write and no order stops the cluster until the admins run `recover`.

It is enough that the cluster has started once since the copy, or that its leader has. A cold start raises the claim,
and a replica that joins in a later term sends a note without news. Either puts the witnesses' rank above the copy's.
`status` then names the same version and the same number of orders on both sides.
CONTROL=1 restarts nothing between the copy and the rollback.
"""

import json
import time

from rigs.cluster import kill, start, until
from rigs.verdict import CONTROL, judge, need
from rigs.witnessed import Cluster, cut_power, go_back


def goes_back_after(restart):
    with Cluster() as cluster:
        cluster.boot()
        servers = [*cluster.registry, *cluster.nodes]
        need(cluster.write("name", "value"), "no write")
        time.sleep(3), cluster.signal_all(servers, "SIGSTOP")
        copies = cluster.copy("copy", servers)
        cluster.signal_all(servers, "SIGCONT"), time.sleep(2)
        if not CONTROL:
            restart(cluster, servers)
        need(
            until(lambda: all(it.is_ready() for it in servers), 60),
            "no service before the rollback",
        )
        time.sleep(1), cut_power(*servers), go_back(copies), start(*servers)
        read = cluster.client.read(cluster.nodes[0], "name", 40)
        yield (
            read == (200, "value"),
            "it serves by itself",
            "it does"
            if read[0] == 200
            else cluster.words("status")[1].splitlines()[:2],
        )


def after_a_power_cut():
    yield from goes_back_after(
        lambda _, servers: (cut_power(*servers), start(*servers))
    )


def after_a_restart_of_the_leader():
    def restart(cluster, _):
        leader = cluster.registry[json.loads(cluster.admin("status").stdout)["leader"]]
        kill(leader), start(leader)

    yield from goes_back_after(restart)


judge(after_a_power_cut, after_a_restart_of_the_leader)
