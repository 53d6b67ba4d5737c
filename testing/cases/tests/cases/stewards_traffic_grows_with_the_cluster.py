"""A permanent node's traffic for each write must not grow with the number of an autoscaler's nodes.

This makes the same writes beside 14 and beside 140 such nodes. CONTROL=1 has the admins add them as permanent nodes.
"""

import base64
import json
import os
import statistics
import time

from rigs.autoscaled import Big, Link
from rigs.cluster import start, until
from rigs.verdict import CONTROL, judge, need

BATCHES, VALUE_BYTES = 100, int(os.environ.get("VALUE_BYTES", "1000"))


def ten_times_the_nodes():
    with Big() as cluster:
        cluster.boot(6)
        permanent, client = list(cluster.nodes), cluster.app("shop")
        issuer = None if CONTROL else cluster.issuer(140)

        def totals():
            received = [
                sum(
                    count
                    for name, count in cluster.metrics(it).items()
                    if name.startswith("kedge_link_received_bytes")
                )
                for it in permanent
            ]
            kept = [
                sum(file.stat().st_size for file in it.data.glob("audit-of-others/*"))
                for it in permanent
            ]
            return received, kept

        def for_each_write(more):
            start(*cluster.new_nodes(more, issuer, leaves=not CONTROL))
            members = f"{len(cluster.nodes)} of {len(cluster.nodes)} members store data"
            need(
                until(lambda: members in cluster.status_text(), 150),
                "not all nodes became members",
            )
            time.sleep(3)
            before, link, done = totals(), Link(client, permanent[0]), 0
            while done < BATCHES:
                value = lambda: base64.b64encode(os.urandom(VALUE_BYTES)).decode()
                writes = [
                    {"name": f"tenants/{it:08}/database/password", "value": value()}
                    for it in range(50)
                ]
                done += (
                    link.call("POST", "/v1/write", json.dumps({"writes": writes}))[0]
                    == 200
                )
            time.sleep(3)
            # The median is neither the sequencer nor the node that took the writes.
            grown = [
                statistics.median(b - a for a, b in zip(*pair))
                for pair in zip(before, totals())
            ]
            return [round(it / BATCHES / 50) for it in grown]

        small, large = for_each_write(14), for_each_write(126)
        need(small[0] > 0, "the metrics show no traffic")
        yield (
            large[0] < 1.6 * small[0],
            "a node's traffic for each write does not grow with the cluster",
            (
                f"for each write of {VALUE_BYTES} bytes a permanent node received {small[0]} bytes among 20 nodes and "
                f"{large[0]} among 146. Its audit-of-others grew by {small[1]} and {large[1]}"
            ),
        )


judge(ten_times_the_nodes)
