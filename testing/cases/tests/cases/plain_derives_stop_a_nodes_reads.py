"""While plain derives keep coming, sound key nodes refuse every read for 5 to 20 s at a stretch.

Five replicas in three regions. The west has two, of which one is 3 ms from the western key nodes, as in another zone. The leader
is 7 ms further from the west than its neighbour, which is too little for a hand-over. Nothing is down or slow.
One replica pauses for a second beforehand, so that the nodes ask the other. Any late round does that too.

Once the nearer replica has answered without the leader, a node sends each check with a derive to it too, without the report.
Its answer comes first and ends the round, so the other's answer is dropped. Only that one names the audit trail's anchor.
After 4 s the node refuses reads, with "this node's audit trail is stalled", and `/readyz` stays 200.

With CONTROL=1 nobody derives.
"""

import signal
import time

from rigs.cluster import until
from rigs.hosts import ROUND_TRIPS, Probes, Site, in_own_mount_namespace, send
from rigs.verdict import CONTROL, judge, need

in_own_mount_namespace()
SECONDS = 40


def reads_beside_plain_derives():
    with Site(replicas="aabbc", nodes="abbbc", far=True) as site:
        client = site.new_app("app")
        need(until(lambda: site.leader().region == "a", 20), "no eastern replica leads")
        leader, (farther, nearer), nodes = (
            site.leader(),
            site.registry[2:4],
            site.nodes[1:4],
        )
        links = [
            (leader, it, ROUND_TRIPS["ab"] + 0.007) for it in (farther, nearer)
        ] + [(farther, it, 0.003) for it in nodes]
        for one, other, round_trip in links:
            site.extra[one.name, other.name] = site.extra[other.name, one.name] = {
                "delay": round_trip / 2
            }
        site.route()
        with Probes(
            client, nodes, ["read"] + ["derive"] * 8 * (not CONTROL), pause=0.02
        ) as probes:
            time.sleep(6)
            send(signal.SIGSTOP, farther), time.sleep(1), send(signal.SIGCONT, farther)
            began = time.monotonic()
            time.sleep(SECONDS)
            ended, ready = (
                time.monotonic(),
                {it: site.page(it, "/readyz")[0] for it in nodes},
            )
        outages = {node: probes.outage(node, "read", began, ended) for node in nodes}
        need(
            site.leader() is leader or any(it[0] >= 3 for it in outages.values()),
            "the leader has changed",
        )
        for node, (seconds, why) in outages.items():
            yield (
                seconds < 3,
                f"{node.name} serves reads",
                f"none for {seconds} s of {SECONDS}. {why!r}; /readyz {ready[node]}",
            )


judge(reads_beside_plain_derives)
