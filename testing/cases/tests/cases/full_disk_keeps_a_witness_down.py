"""A witness can't start on a full disk, although it needs no room, and it then advises to empty its folder.

A running witness overwrites its record in place, so it works on a full disk, and nothing warns of that. At each start it
writes the file `id` anew, with the same bytes. That fails, and the message says that the *record* can't be used, and
"if it is lost, empty the folder". The record is whole. Two witnesses whose logs have filled their small machines restart,
as in an upgrade, and all writes stop.

It needs root. With CONTROL=1 the disks have room.
"""

import contextlib
import subprocess

from rigs.cluster import Cluster, kill, start, until
from rigs.keeper import in_own_namespaces, name_witnesses, new_witnesses, sh
from rigs.verdict import CONTROL, judge, need

in_own_namespaces()


def full_disks():
    with Cluster() as cluster, contextlib.ExitStack() as mounts:
        client, node = cluster.boot().new_app("shop"), cluster.nodes[0]
        witnesses = new_witnesses(cluster)
        for it in witnesses:
            it.data.mkdir(exist_ok=True)
            sh("mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "disk", it.data)
            mounts.callback(subprocess.run, ["umount", "--lazy", it.data])
        name_witnesses(cluster, witnesses)
        for it in witnesses[:2]:
            with contextlib.suppress(OSError):
                (it.data / "other.log").write_bytes(bytes(1000 if CONTROL else 8 << 20))
        for _ in range(20):
            client.put(node, "db", "with full disks")
        need(
            all(it.process.poll() is None for it in witnesses),
            "a running witness did not bear its full disk",
        )

        kill(*witnesses[:2])
        start(*witnesses[:2])
        answers = []
        until(
            lambda: (
                answers.append(client.call(node, "PUT", "/v1/secrets/db", "later")[0])
                or answers[-1] == 200
            ),
            20,
        )
        words = (
            witnesses[0].log.read_text().splitlines()[-1].replace(str(cluster.dir), "")
        )
        got = f"status {answers[-1]}; the witnesses' exit codes are {[it.process.poll() for it in witnesses]}, and the first said {words!r}"
        yield (
            answers[-1] == 200,
            "a write is acknowledged within 20 s of the restart",
            got,
        )


judge(full_disks)
