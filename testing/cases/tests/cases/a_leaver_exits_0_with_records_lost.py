"""A leaver exits with 0, although no steward has its earlier audit records, and its own disk has the only copy.

Something else fills the steward's disk for two seconds. The steward removes every copy that is over a minute old, and
tells nobody. The leaver remembers that this steward has those files, so at its stop, when there is room again, it
does not hand them over. Its disk goes with its machine, and `audit export` has a gap for its whole first boot.

It needs `unshare -rm`. Right are that the export has every read, or that the leaver exits with 1.
With CONTROL=1 the disk is not filled.
"""

import shutil
import time

from rigs.addresses import Cluster, in_own_mount_namespace, note
from rigs.cluster import start, until
from rigs.verdict import CONTROL, judge, need

in_own_mount_namespace()
READS = 50


def a_stewards_disk_is_full_for_a_moment():
    with Cluster() as cluster:
        cluster.boot(prepare=lambda node: node.give_volume(200))
        need(cluster.write("db", "value"), "the put failed")
        leaver = cluster.new_node("--leave-on-stop")
        start(leaver), cluster.await_serving()
        for at in range(READS):
            read = lambda at=at: (
                cluster.client.call(
                    leaver,
                    "GET",
                    "/v1/secrets/db",
                    None,
                    {"X-Request-Id": f"early-{at}"},
                )[0]
                == 200
            )
            need(until(read, 20), "a read failed")
        time.sleep(3)
        # A second boot begins a new file, as does a new key or a file that is full.
        leaver.kill(), start(leaver), cluster.await_serving()
        time.sleep(65)
        copies = lambda node: sorted(
            it.name[-24:] for it in node.data.glob("audit-of-others/*")
        )
        steward = need(
            next(filter(copies, cluster.nodes[:3]), None), "no steward has a copy"
        )
        note("before:", copies(steward))
        if not CONTROL:
            steward.fill()
        cluster.client.get(leaver, "db")
        time.sleep(2)
        steward.unfill()
        note("after:", copies(steward))
        time.sleep(35)
        need(cluster.read("db", nodes=[leaver])[0] == 200, "the last read failed")
        code = leaver.stop()
        need(code is not None, "the leaver did not stop")
        note(
            "exit",
            code,
            [copies(it) for it in cluster.nodes[:3]],
            leaver.log.read_text()[-400:],
        )
        shutil.rmtree(leaver.data)
        exported, lines = cluster.export()
        found = {
            it["request_id"]
            for it in lines
            if str(it.get("request_id")).startswith("early-")
        }
        gaps = [it["detail"] for it in lines if it["event"] == "gap"]
        got = f"the leaver exited with {code}; the export, with {exported}, has {len(found)} of {READS} reads, and the gaps {gaps}"
        yield (
            code != 0 or len(found) == READS,
            "every read in the export, or a leaver that exits with 1",
            got,
        )


judge(a_stewards_disk_is_full_for_a_moment)
