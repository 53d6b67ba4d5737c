"""`audit export` says that a node was killed, although it was only restarted in good order and still runs.

A `--leave-on-stop` node is restarted, as in every roll. An export begins while it is out, and is still printing other
trails when it is back. The export then reads the steward's copy, finds the new boot's chain open, and takes the node
for one that has left. It prints `unclosed` and exits with 3, and `audit unused` refuses that file from then on.
Here the export lasts because its reader is slow. A large trail does the same.

With CONTROL=1 the node returns only after that export.
"""

import http.client
import json
import subprocess
import time

from rigs.cluster import KEDGE
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need


def a_leaver_returns_during_an_export():
    with Cluster() as cluster:
        cluster.boot()
        client = cluster.new_app("pay")
        client.put(cluster.nodes[0], "db/password", "hunter2")
        # Trails are printed in the order of their nodes' ids.
        busy = min(cluster.nodes, key=lambda it: it.id)
        while (leaver := cluster.new_node(leaves=True)).id < busy.id:
            pass
        cluster.run(leaver)
        link = http.client.HTTPSConnection(
            cluster.host, busy.port, context=client.tls, timeout=7
        )
        for _ in range(600):
            link.request("GET", "/v1/secrets/db/password")
            link.getresponse().read()
        need(client.read(leaver, "db/password")[0] == 200, "the read failed")
        time.sleep(2)
        need(leaver.stop() == 0, "the planned stop failed")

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
                cluster.run(leaver)
                need(client.read(leaver, "db/password")[0] == 200, "the read failed")
                time.sleep(2)
            lines += map(json.loads, export.stdout)
        odd = [it for it in lines if it["event"] in ("unclosed", "gap")]
        yield (
            export.returncode in (0, 5) and not odd,
            "no node was killed, so no line says so",
            f"exit {export.returncode}, {odd}",
        )


judge(a_leaver_returns_during_an_export)
