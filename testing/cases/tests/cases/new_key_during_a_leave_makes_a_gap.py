"""Nodes that leave in good order while the audit keys change exit with 0, and `audit export` then reports a gap for them.

A stopping node closes its chain and hands its trail to a steward. If a new key reaches it after that, as when the admins
remove an auditor, revoke a release or replace the root, it begins another chain and has the registry anchor that. No
steward ever gets it. Every later export without a cursor, and `audit verify`, says that records were cut off.

CONTROL=1 changes no key.
"""

import threading
import time

from rigs.autoscaled import Big, leave
from rigs.cluster import start, until
from rigs.verdict import CONTROL, judge, need

SPARES, ROUNDS = 20, 3


def nodes_leave():
    with Big() as cluster:
        cluster.boot()
        issuer, client = cluster.issuer(140), cluster.app("shop")
        client.put(cluster.nodes[0], "db", "hunter2")
        for _ in range(ROUNDS):
            spares = cluster.new_nodes(SPARES, issuer, leaves=True)
            start(*spares)
            members = f"{len(cluster.nodes)} of {len(cluster.nodes)} members store data"
            need(
                until(lambda members=members: members in cluster.status_text(), 60),
                "not all nodes became members",
            )
            have_left = threading.Event()

            def change_keys(have_left=have_left):
                while not CONTROL and not have_left.wait(0.1):
                    cluster.must("root", "replace")

            admin = threading.Thread(target=change_keys)
            admin.start()
            try:
                need(
                    not any(leave(cluster, spares, pause=0.1)),
                    "a spare node did not exit with 0",
                )
            finally:
                have_left.set()
                admin.join()
        time.sleep(3)
        code, lines, _ = cluster.export()
        notes = [it for it in lines if it["event"] in ("gap", "unclosed")]
        yield (
            code == 0,
            f"all {SPARES * ROUNDS} nodes exited with 0, so the export does too",
            (
                f"it exits with {code}, and names {len({it.get('node') for it in notes})} nodes: "
                f"{sorted({it['event'] + ': ' + it['detail'] for it in notes})[:3]}"
            ),
        )


judge(nodes_leave)
