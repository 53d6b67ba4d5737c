"""Plain `recover` never ends, and says that "the key nodes have served more than one history", although they have served one, and all run with their own disks.

docs/operate/recovery.md: a registry with "old disks, such as snapshots" takes `kedge recover`, and can lose "Orders that did not say Done".
Here the replicas' snapshots have one order that no key node had saved. The registry then loses its disks, and is recovered, which drops that order.
Later the replicas are restored from those snapshots. Their own state now counts as a history that key nodes have served, and only `--accept-loss` goes on.
CONTROL=1 lets the nodes save the order.
"""

import shutil
import time

from rigs.cluster import Cluster, kill, start
from rigs.power import words
from rigs.verdict import CONTROL, judge, need


def snapshots_from_before_a_recovery():
    with Cluster() as cluster:
        cluster.boot()
        client, nodes, replicas = (
            cluster.new_app("pay"),
            cluster.nodes,
            cluster.registry,
        )
        client.put(nodes[0], "db", "one"), time.sleep(0.5)
        CONTROL or kill(*nodes)
        told = words(cluster, "app", "revoke", "pay", "--instance", "another")[1]
        need(told.startswith("Done" if CONTROL else "In the registry only"), told)
        kill(*nodes, *replicas)
        snapshots = [
            shutil.copytree(it.data, it.folder / "snapshot") for it in replicas
        ]

        (
            [it.replace_data() for it in replicas],
            [note.unlink() for it in replicas for note in it.folder.glob("reached-*")],
        )
        start(*replicas, *nodes), time.sleep(2)
        need(
            (first := words(cluster, "recover", "--accept-empty"))[0] == 0,
            f"the first recovery: {first}",
        )
        client.put(nodes[0], "db", "two"), time.sleep(1)

        (
            kill(*nodes, *replicas),
            [it.replace_data(snapshot) for it, snapshot in zip(replicas, snapshots)],
        )
        start(*replicas, *nodes), time.sleep(3)
        second = words(cluster, "recover", seconds=60)
        answer = client.read(nodes[0], "db", 10)
        yield (
            answer == (200, "two"),
            "plain `recover` ends, and the last write is read",
            f"`recover` gave {second[0]}, {second[1][:250]!r}; a read gives {answer[0]}",
        )


judge(snapshots_from_before_a_recovery)
