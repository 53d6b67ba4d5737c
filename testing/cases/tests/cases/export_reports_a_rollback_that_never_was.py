"""`audit export` says that the registry has gone back, because the trail got a new key while it ran.

The export asks for the keys once, at its start. If `root replace`, `admin set` or an auditor's removal comes before it
has reached a node, that node's new chain opens only through its deposit, which the command takes for the sign of a
rollback. It prints a `gap` ("the registry has gone back to before its key"), marks sound records as `unanchored`, and
exits with 1. With a cursor those lines are never put right, and `audit unused` refuses the file for good.
Here the export lasts because its reader is slow. A large trail, or one node that hangs, does the same.

With CONTROL=1 the order comes after that export. TRIGGER=auditor removes an auditor in place of `root replace`.
"""

import http.client
import json
import os
import subprocess
import time

from rigs.cluster import KEDGE
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need


def a_new_key_during_an_export():
    with Cluster() as cluster:
        cluster.boot()
        client = cluster.new_app("pay")
        client.put(cluster.nodes[0], "db/password", "hunter2")
        order = ["root", "replace"]
        if os.environ.get("TRIGGER") == "auditor":
            key = cluster.must(
                "delegate", "new", "--out", cluster.dir / "auditor.toml"
            )["key"]
            cluster.must("delegate", "add", key, "--audit")
            order = ["delegate", "remove", key]
        # Trails are printed in the order of their nodes' ids.
        busy, *others = sorted(cluster.nodes, key=lambda it: it.id)
        link = http.client.HTTPSConnection(
            cluster.host, busy.port, context=client.tls, timeout=7
        )
        for _ in range(600):
            link.request("GET", "/v1/secrets/db/password")
            link.getresponse().read()
        time.sleep(2)

        command = [KEDGE, "--profile", cluster.home / "admin.toml", "audit", "export"]
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        ) as export:
            lines = []
            while not any(it.get("from_block") is not None for it in lines[-1:]):
                lines.append(
                    json.loads(
                        need(export.stdout.readline(), "the export printed no record")
                    )
                )
            if not CONTROL:
                cluster.must(*order)
            time.sleep(2)
            for node in others:
                need(client.read(node, "db/password")[0] == 200, "the read failed")
            time.sleep(2)
            lines += map(json.loads, export.stdout)
        gaps = {it["detail"] for it in lines if it["event"] == "gap"}
        marked = sum("unanchored" in it for it in lines)
        yield (
            export.returncode in (0, 5) and not gaps and not marked,
            "nothing went back, and nothing is lost, so there is no gap",
            f"exit {export.returncode}, {marked} records marked as unanchored, gaps: {gaps}",
        )


judge(a_new_key_during_an_export)
