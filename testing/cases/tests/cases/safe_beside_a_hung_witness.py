"""`status` says SAFE while one witness's disk hangs, although the loss of one more witness stops all writes.

That witness goes on answering with its last synced record, so it never counts as silent, however far behind it is.
CONTROL=1 leaves its disk alone. It needs `cc`.
"""

import json
import time

from rigs.cluster import kill, start, until
from rigs.verdict import CONTROL, judge, need
from rigs.witnessed import Cluster, give_gates


def a_safe_cluster_can_lose_any_one_machine():
    with Cluster() as cluster:
        cluster.boot()
        hung, other = cluster.witnesses[:2]
        kill(hung), give_gates(cluster, [hung]), start(hung)
        need(until(hung.is_ready, 20), "the witness did not start again")
        if not CONTROL:
            hung.gate.touch()
        for _ in range(20):
            need(cluster.write("name", "x"), "no write"), time.sleep(1)
        health = json.loads(cluster.admin("status").stdout)["health"]
        kill(other), time.sleep(1)
        writes = cluster.write("name", "y", 15)
        yield (
            health != "safe" or writes,
            "`status` warns, or writes go on without one more witness",
            f"health {health!r}, and writes {'go on' if writes else 'stop'}",
        )


judge(a_safe_cluster_can_lose_any_one_machine)
