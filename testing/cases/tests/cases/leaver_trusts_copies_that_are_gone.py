"""A leaver exits with 0 although its steward lacks most of its audit trail, which its own disk still has.

docs/operate/audit.md: a node that is stopped "first waits until a steward has all", or else exits with 1, so that its disk is kept.
But it goes by what the steward once said of each file, and asks again only about a file that grows. Here someone has freed
room at the steward by removing the oldest copy, while its node ran and had the original. After the scale-in those reads are
in no export.

With CONTROL=1 nothing is removed.
"""

import http.client
import json
import shutil
import subprocess
import time

from rigs.cluster import KEDGE, until
from rigs.keeper import PortedCluster
from rigs.verdict import CONTROL, judge, need


def cleaned_steward():
    with PortedCluster() as cluster:
        leaver = cluster.boot().new_node(options=["--leave-on-stop"])
        leaver.start()
        need(until(lambda: cluster.serving() == 4, 40), "the leaver did not serve")
        client, copies = (
            cluster.new_app("shop"),
            cluster.nodes[0].data / "audit-of-others",
        )
        files = lambda folder: sorted(
            it for it in folder.glob("*.audit") if not it.name.endswith(".key.audit")
        )

        link = http.client.HTTPSConnection(
            cluster.host, leaver.port, context=client.tls, timeout=20
        )
        names, reads, end = (
            [f"tenants/{index:04}/" + "x" * 480 for index in range(500)],
            0,
            time.monotonic() + 120,
        )
        while len(files(copies)) < 2:
            need(time.monotonic() < end, "the steward did not get a second file")
            link.request("POST", "/v1/read", json.dumps({"names": names}))
            answer = link.getresponse()
            reads += len(names) * (answer.read() and answer.status == 200)
            time.sleep(0.01)
        link.close()
        time.sleep(2)
        oldest = files(copies)[0]
        need(
            (leaver.data / "audit" / oldest.name).exists(),
            "the leaver no longer has that file",
        )
        if not CONTROL:
            oldest.unlink()
        time.sleep(5)

        leaver.process.terminate()
        code = leaver.process.wait(60)
        leaver.kill()
        if code == 0:
            shutil.rmtree(leaver.data)
        command = [KEDGE, "--profile", cluster.home / "admin.toml", "audit", "export"]
        export = subprocess.run(
            command, capture_output=True, text=True, timeout=120, check=False
        )
        found = sum(
            json.loads(it).get("event") == "get" for it in export.stdout.splitlines()
        )
        got = f"the node exited with {code}; the export has {found} of {reads} reads, and exits with {export.returncode}"
        yield (
            code != 0 or found >= reads,
            "a node that exits with 0 has handed over its whole trail",
            got,
        )


judge(cleaned_steward)
