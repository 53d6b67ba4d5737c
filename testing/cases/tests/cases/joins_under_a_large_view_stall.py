"""A cluster has 50,000 apps with three roles each, and 1,875,000 revoked clients: all within the limits. Forty key nodes join at once.

Joins must swamp nobody (P6). The new nodes get the last two cores, and the rest of the cluster the others.
CONTROL=1 uses 500 apps and no revocations. SIZE=5000 gives the target's apps, with 250,000 revoked clients.
It takes up to 20 GB of memory, and 2 GB of disk.
"""

import os
import time

from rigs.cluster import Cluster, until
from rigs.probe import Watch, apply_policy, create_apps, mebibytes, must, size, start
from rigs.verdict import judge, need

os.environ["KEDGE_ISSUED_ELSEWHERE"] = "1"

APPS, JOINERS = size(500, 50_000), int(os.environ.get("JOINERS", "40"))
LISTS, CORES = min(15, APPS // 2500), sorted(os.sched_getaffinity(0))


def fill(cluster):
    create_apps(cluster, APPS)
    role = lambda app, name: (
        f'[apps.app{app}.roles.{name}]\nread = ["{name}/db/"]\nderive = ["{name}/keys/"]\n'
    )
    for at in range(0, APPS, 16_000):
        roles = (
            role(app, name)
            for app in range(at, min(APPS, at + 16_000))
            for name in ("api", "jobs", "admin")
        )
        must(apply_policy(cluster, "".join(roles)), "policy apply")
    for number in range(LISTS):
        (cluster.dir / "list.txt").write_text(
            "".join(f"i{number}-{it}\n" for it in range(125_000))
        )
        must(
            cluster.admin(
                "app", "revoke", "app1", "--from-file", "list.txt", seconds=90
            ),
            "app revoke",
        )


def nodes_join():
    need(len(CORES) >= 4, "this takes four cores")
    os.sched_setaffinity(0, CORES[:-2])
    with Cluster() as cluster:
        probe = start(cluster)
        fill(cluster)
        old, new = list(cluster.nodes), [cluster.new_node() for _ in range(JOINERS)]
        before = max(map(mebibytes, cluster.registry))
        time.sleep(3)
        with Watch(cluster, probe, nodes=old) as watch:
            os.sched_setaffinity(0, CORES[-2:])
            for node in new:
                node.start()
            os.sched_setaffinity(0, CORES[:-2])
            until(lambda: cluster.serving() == len(cluster.nodes), 60)
        yield (
            watch.replica[0] < 1 or watch.is_on_time(),
            f"clients stay on time while {JOINERS} nodes join",
            f"{cluster.serving()} of {len(cluster.nodes)} serve. A replica had {before} MiB before. It {watch}",
        )


judge(nodes_join)
