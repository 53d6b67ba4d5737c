"""140 autoscaled nodes hand their audit trails to three permanent ones whose sync takes 30 ms, and must not fall behind.

Only the permanent nodes' syncs are slowed, by a preloaded library, which needs `cc`. CONTROL=1 has 14 such nodes, not 140.
"""

import collections
import json
import os
import shutil
import subprocess
import time

from rigs.autoscaled import Big, Link, each, note
from rigs.cluster import start, until
from rigs.verdict import CONTROL, judge, need

PERMANENT, SYNC_MS = (
    int(os.environ.get("PERMANENT", "3")),
    int(os.environ.get("SYNC_MS", "30")),
)
SPARES = 14 if CONTROL else 140
SLOW_DISK = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { usleep(MS * 1000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { usleep(MS * 1000); return syscall(SYS_fdatasync, file); }
"""


def a_spike_ends():
    with Big() as cluster:
        library = cluster.dir / "slow.so"
        build = ["cc", "-shared", "-fPIC", f"-DMS={SYNC_MS}", "-xc", "-", "-o", library]
        need(
            subprocess.run(build, input=SLOW_DISK, text=True, check=False).returncode
            == 0,
            "cc failed",
        )
        permanent = cluster.new_nodes(PERMANENT)
        for node in permanent:
            node.env = {"LD_PRELOAD": str(library)}
        start(cluster.authority, *cluster.registry, *permanent)
        need(
            until(lambda: cluster.ready(permanent) == PERMANENT, 60),
            "the permanent nodes did not serve",
        )
        client = cluster.app("shop")
        client.put(permanent[0], "db", "hunter2")
        cluster.must("node", "minimum", PERMANENT, "--drop-silent")
        spares = cluster.new_nodes(SPARES, cluster.issuer(140), leaves=True)
        start(*spares)
        members = f"{len(cluster.nodes)} of {len(cluster.nodes)} members store data"
        need(
            until(lambda: members in cluster.status_text(), 120),
            "not all nodes became members",
        )

        # 500 writes a second, for 20 s.
        link, writes = (
            Link(client, permanent[0]),
            [{"name": f"tenants/{it}/token", "value": "eA=="} for it in range(100)],
        )
        for _ in range(100):
            began = time.monotonic()
            link.call("POST", "/v1/write", json.dumps({"writes": writes}))
            time.sleep(max(0, began + 0.2 - time.monotonic()))
        read = lambda it: (
            client.call(it, "GET", "/v1/secrets/db", headers={"X-Request-Id": it.id})[0]
            == 200
        )
        need(all(each(lambda it: until(lambda: read(it), 10), spares)), "a read failed")

        def nodes_behind():
            copies = collections.Counter()
            for file in (
                file
                for node in permanent
                for file in node.data.glob("audit-of-others/*0.audit")
            ):
                copies[file.name] = max(copies[file.name], file.stat().st_size)
            return sum(
                any(
                    copies[it.name] < it.stat().st_size
                    for it in node.data.glob("audit/*0.audit")
                )
                for node in spares
            )

        for seconds in range(0, 41, 10):
            time.sleep(10 if seconds else 0)
            note(
                f"{seconds} s after the last request, stewards lack some of {nodes_behind()} nodes' trails"
            )
        for spare in spares:
            spare.process.kill()
        for spare in spares:
            spare.kill()
            shutil.rmtree(spare.folder)
        need(
            until(
                lambda: (
                    f"{PERMANENT} of {PERMANENT} members store" in cluster.status_text()
                ),
                100,
            ),
            "none was dropped",
        )
        time.sleep(10)
        code, lines, _ = cluster.export()
        found = len({it.get("request_id") for it in lines} & {it.id for it in spares})
        yield (
            found == SPARES,
            f"the export has the read that each of the {SPARES} nodes served 40 s before it was killed",
            f"it has {found}, and exits with {code}",
        )


judge(a_spike_ends)
