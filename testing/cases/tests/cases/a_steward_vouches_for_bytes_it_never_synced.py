"""After a power cut, a leaver exits with 0 although its steward has zeros in place of records that its own disk had.

The power fails while the steward syncs a piece of the leaver's trail. Its file keeps the new length, with zeros for what
was not synced, as some file systems leave it. After the restart the steward answers with that length, so the leaver
never sends those bytes again. An export has those reads while the leaver runs, and lacks them once it has left.

It needs a C compiler. Right are that the last export has every read, or that the leaver exits with 1.
With CONTROL=1 the file has its former length after the cut.
"""

import shutil
import time

from rigs.addresses import Cluster, cut_power
from rigs.cluster import start, until
from rigs.verdict import CONTROL, judge, need


def a_power_cut_during_a_stewards_sync():
    with Cluster() as cluster:
        cluster.boot(prepare=cluster.make_faulty)
        need(cluster.write("db", "value"), "the put failed")
        leaver = cluster.new_node("--leave-on-stop")
        start(leaver), cluster.await_serving()

        def read(*ids):
            for it in ids:
                is_read = lambda it=it: (
                    cluster.client.call(
                        leaver,
                        "GET",
                        "/v1/secrets/db",
                        None,
                        {"X-Request-Id": f"read-{it}"},
                    )[0]
                    == 200
                )
                need(until(is_read, 20), "a read failed")

        def export():
            code, lines = cluster.export()
            ids = {
                it["request_id"]
                for it in lines
                if str(it.get("request_id")).startswith("read-")
            }
            return (
                ids,
                f"exit {code}, {len(ids)} reads, and the gaps {[it['detail'][-60:] for it in lines if it['event'] == 'gap']}",
            )

        read(*range(20)), time.sleep(3)
        copies = [
            (node, it)
            for node in cluster.nodes
            for it in node.data.glob("audit-of-others/*")
            if ".key." not in it.name
        ]
        need(len(copies) == 1, f"the stewards have {len(copies)} copies")
        (steward, copy), synced = copies[0], copies[0][1].stat().st_size
        steward.set_faults(sync_ms=60_000, only="audit-of-others")
        read(*range(20, 30))
        need(
            until(lambda: copy.stat().st_size > synced, 5),
            "the steward got no further piece",
        )
        time.sleep(0.7)
        cut_power(*cluster.registry, *cluster.nodes)
        length = copy.stat().st_size
        with open(copy, "r+b") as file:
            file.truncate(synced), file.truncate(synced if CONTROL else length)
        steward.set_faults()
        start(*cluster.registry, *cluster.nodes), cluster.await_serving()
        read(*range(30, 40)), time.sleep(3)
        before, shown_before = export()
        code = leaver.stop()
        need(code is not None, "the leaver did not stop")
        shutil.rmtree(leaver.data)
        after, shown = export()
        got = f"before the stop: {shown_before}. The leaver exited with {code}. Afterwards: {shown}"
        yield (
            code != 0 or before <= after,
            "every read that was exported before the stop, or a leaver that exits with 1",
            got,
        )


judge(a_power_cut_during_a_stewards_sync)
