"""An auditor's job with the command of 0.6.0 gets no trail at format 7, and blames the nodes.

docs/operate/install.md names only the admins as needing the new executable for the raise, and `format raise` does not name this
job. It goes on working, until the trail has a key with a deposit: here, since another auditor had once been removed.
From then on every node sends its `*.key.audit` file first, which 0.6.0 can't store. Each run calls every node `silent`,
with "cannot keep a node's trail: invalid data", and exports no record. Nothing says that the command is too old.

With CONTROL=1 the format is not raised.
"""

import json
import time

from rigs.cluster import KEDGE, said
from rigs.exports import Cluster, release_0_6_0
from rigs.verdict import CONTROL, judge, need

V060 = release_0_6_0()


def export_by_the_former_release():
    with Cluster(V060) as cluster:
        cluster.boot()
        client = cluster.new_app("pay")
        client.put(cluster.nodes[0], "db/password", "hunter2")
        keys = [
            cluster.must("delegate", "new", "--out", cluster.dir / it)["key"]
            for it in ("job.toml", "former.toml")
        ]
        for key in keys:
            cluster.must("delegate", "add", key, "--audit")
        cluster.must("delegate", "remove", keys[1])
        export = lambda: cluster.cli(
            cluster.dir / "job.toml", "audit", "export", "--cursor", "cursor", exe=V060
        )
        need((result := export()).returncode == 0, f"the first export: {said(result)}")

        cluster.allow(KEDGE)
        cluster.roll(KEDGE)
        cluster.exe = KEDGE
        if not CONTROL:
            raised = cluster.order("format", "raise")
            if raised.returncode:
                yield True, "the export works, or the raise is refused", said(raised)
                return
        cluster.roll(KEDGE, cluster.nodes)
        for node in cluster.nodes:
            need(client.read(node, "db/password")[0] == 200, "the read failed")
        time.sleep(2)
        result = export()
        lines = [json.loads(it) for it in result.stdout.splitlines()]
        reads = sum(it["event"] == "get" for it in lines)
        yield (
            reads == 3
            or (
                result.returncode != 0
                and any(it in result.stderr for it in ("upgrade", "release", "format"))
            ),
            "the three reads are exported, or the error says that this command is too old",
            f"exit {result.returncode}, {reads} reads, {' '.join(result.stderr.split())[:220]}",
        )


judge(export_by_the_former_release)
