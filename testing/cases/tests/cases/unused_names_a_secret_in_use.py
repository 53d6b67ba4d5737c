"""`audit unused` exits with 0 and names a secret that was read in the time asked about.

An auditor's job begins as in docs/operate/audit.md, with `audit export --since ... --cursor`. One node is being restarted at
the first run. The second run ignores `--since`, so it prints that node's whole trail, while the other nodes' lines
begin at `--since`. The file now seems to reach back to that node's oldest record, and `audit unused` takes it for
whole. A secret that was read at another node, before the export's `--since`, is called unread.

With CONTROL=1 every node runs at the first export, and the command says that the file does not reach back far enough.
"""

import json
import time

from rigs.cluster import said
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need

now = lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())


def a_node_is_off_at_the_first_export():
    with Cluster() as cluster:
        cluster.boot()
        client = cluster.new_app("pay")
        first, second, off = cluster.nodes
        for name in ("db/password", "other"):
            client.put(off, name, "value")
        time.sleep(3)
        asked_from = now()
        time.sleep(3)
        need(client.read(first, "db/password")[0] == 200, "the read failed")
        time.sleep(4)
        exported_from = now()
        time.sleep(2)
        need(client.read(second, "other")[0] == 200, "the read failed")
        client.put(second, "other", "newer")
        time.sleep(2)

        trail = cluster.dir / "trail.jsonl"

        def export():
            result = cluster.admin(
                "audit",
                "export",
                "--since",
                exported_from,
                "--cursor",
                cluster.dir / "cursor",
            )
            with open(trail, "a") as file:
                file.write(result.stdout)
            return result

        if not CONTROL:
            need(off.stop() == 0, "the planned stop failed")
        need(
            (result := export()).returncode in (0, 5),
            f"the first export: {said(result)}",
        )
        if not CONTROL:
            cluster.run(off)
            time.sleep(2)
        need((result := export()).returncode == 0, f"the second export: {said(result)}")

        result = cluster.admin(
            "audit", "unused", "--app", "pay", "--since", asked_from, trail
        )
        need(
            result.returncode in (0, 1) and result.stdout,
            f"audit unused: {said(result)}",
        )
        told = json.loads(result.stdout)
        unused = [it["name"] for it in told["unused"]]
        yield (
            result.returncode == 1 or "db/password" not in unused,
            f"db/password was read after {asked_from}, so it is not listed, or the command exits with 1",
            f"exit {result.returncode}, unused: {unused}, whole: {told['whole']}, the trail runs from {told['from']}",
        )


judge(a_node_is_off_at_the_first_export)
