"""The clocks of the registry's leader run at a hundredth of their pace. It stays the leader, and every node refuses reads.

It anchors the audit trails' heads every 250 ms of its own time, which is now every 25 s, and reads wait for that after 4 s.
The other replicas miss its heartbeats and campaign. But it goes on appending the sequencer's anchors, and that keeps them from winning.
All other clocks are right, and every replica runs. A leader whose clock stands still altogether is replaced.

With CONTROL=1 its clocks keep their pace.
"""

import time

from rigs.hosts import Probes, Site, in_own_mount_namespace
from rigs.verdict import CONTROL, judge

in_own_mount_namespace()
SECONDS = 30


def reads_beside_one_slow_clock():
    with Site(replicas="abc", nodes="abc", far=True) as site:
        client = site.new_app("app")
        time.sleep(3)
        with Probes(client, site.nodes, ["read", "write"]) as probes:
            time.sleep(2)
            leader, began = site.leader(), time.monotonic()
            CONTROL or leader.host.set_clock(rate=0.01)
            time.sleep(SECONDS)
            ended, still_leads = time.monotonic(), site.leader() is leader
            leader.host.set_clock()
        for node in site.nodes:
            (seconds, why), (writes, _) = [
                probes.outage(node, it, began, ended) for it in ("read", "write")
            ]
            got = f"none for {seconds} s of {SECONDS}, and no write for {writes} s. {why!r}; it still leads: {still_leads}"
            yield (
                max(seconds, writes) < 4,
                f"the node in region {node.region} serves reads and writes",
                got,
            )


judge(reads_beside_one_slow_clock)
