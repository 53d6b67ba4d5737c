"""After the raise, replicas' machines that go back to a snapshot with 0.6.0 steer the admin to a needless loss.

The cluster is rolled to this release and raised. Then the replicas' machines and one key node's are put back to snapshots from
before the roll, executable and all. Two key nodes run on with every write. Nothing old is served. But those replicas
can't read the two nodes, so `status` calls them silent, and `recover` says "start the others, or run `kedge recover
--accept-loss`". That offers to lose every write since the snapshot. No message and no page names the cure, which is to
upgrade the replicas again: the same recovery then ends by itself with no loss. The admin's command is this release's, and it
carried out the raise.

With CONTROL=1 the machines that went back run this release.
"""

import shutil
import signal
import time

from rigs.cluster import KEDGE, kill, start, until
from rigs.exports import Cluster, release_0_6_0
from rigs.verdict import CONTROL, judge, need

V060 = release_0_6_0()


def snapshots_from_before_the_upgrade():
    with Cluster(V060) as cluster:
        cluster.boot()
        client = cluster.new_app("pay")
        client.put(cluster.nodes[0], "db/password", "old")
        cluster.allow(KEDGE)
        machines = [*cluster.registry, cluster.nodes[2]]
        copy_of = lambda it: cluster.dir / f"snapshot-{it.folder.name}"
        for it in machines:
            it.signal(signal.SIGSTOP)
        time.sleep(0.5)
        for it in machines:
            shutil.copytree(it.folder, copy_of(it))
        for it in machines:
            it.signal(signal.SIGCONT)
        cluster.roll(KEDGE)
        cluster.exe = KEDGE
        cluster.must("format", "raise")
        client.put(cluster.nodes[0], "db/password", "new")
        time.sleep(2)

        kill(*machines)
        for it in machines:
            shutil.rmtree(it.folder)
            shutil.copytree(copy_of(it), it.folder)
            it.exe = KEDGE if CONTROL else V060
        start(*machines)
        need(
            until(lambda: "kedge recover" in cluster.admin("status").stdout, 40),
            "`status` did not advise a recovery",
        )
        result = cluster.admin("recover", seconds=90)
        words = " ".join(result.stderr.split())
        is_whole = lambda: until(
            lambda: client.get(cluster.nodes[0], "db/password") == (200, "new"), 40
        )
        if result.returncode == 0:
            yield (
                is_whole(),
                "the recovery keeps the write",
                client.get(cluster.nodes[0], "db/password"),
            )
            return
        kill(*machines)
        for it in machines:
            it.exe = KEDGE
        start(*machines)
        time.sleep(5)
        cluster.admin("recover", seconds=60)
        need(is_whole(), "the upgraded replicas did not get the write back")
        yield (
            any(it in words for it in ("upgrade", "release", "format")),
            "`recover` names the replicas' release, since upgrading them loses nothing",
            f"exit {result.returncode}, {words}",
        )


judge(snapshots_from_before_the_upgrade)
