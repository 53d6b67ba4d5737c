"""`kedge audit export --cursor` rewrites and syncs its whole cursor once for each node that the cluster ever had.

So a run that has nothing to print writes bytes in the square of the nodes that an autoscaler has added and removed:
6 MB after 140, 390 MB after 1,120, and 6 GB after 4,476, which took 39 s. The manual says to run it every few minutes.

This compares a run with nothing new after 70 such nodes, and after 700. CONTROL=1 has no more than the first 70.
"""

import os
import subprocess
from pathlib import Path

from rigs import cluster as base
from rigs.autoscaled import Big, come_and_go
from rigs.verdict import CONTROL, judge, need


def a_run_with_nothing_new():
    with Big() as cluster:
        cluster.boot()
        issuer = cluster.issuer(140)

        def written_by_a_second_run():
            cluster.export("--cursor", cluster.dir / "cursor")
            command = [
                base.KEDGE,
                "--profile",
                cluster.home / "admin.toml",
                "audit",
                "export",
            ]
            run = subprocess.Popen(
                [*command, "--cursor", cluster.dir / "cursor"],
                stdout=subprocess.DEVNULL,
            )
            os.waitid(os.P_PID, run.pid, os.WEXITED | os.WNOWAIT)
            counts = dict(
                it.split(": ")
                for it in Path(f"/proc/{run.pid}/io").read_text().splitlines()
            )
            need(run.wait() in (0, 1, 3), f"the export exited with {run.returncode}")
            return int(counts["wchar"]) / 1e6

        come_and_go(cluster, issuer, 70)
        small = written_by_a_second_run()
        come_and_go(cluster, issuer, 0 if CONTROL else 630)
        large = written_by_a_second_run()
        yield (
            large < max(20 * small, 10),
            "ten times the past nodes cost at most twenty times the bytes, or under 10 MB",
            f"it wrote {small:.1f} MB, and then {large:.1f} MB",
        )


judge(a_run_with_nothing_new)
