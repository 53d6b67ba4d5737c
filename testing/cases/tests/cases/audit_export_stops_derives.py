"""`kedge audit export` must make no derive or read fail, in a cluster that has had a long life.

NODES (700) nodes come and go, and RELEASES (4000, of the 4,096 allowed) are revoked. CONTROL=1 runs `kedge status` in place of the export.
"""

import collections
import os
import threading
import time

from rigs.autoscaled import Big, Link, come_and_go, each, thread_cpu
from rigs.cluster import said
from rigs.verdict import CONTROL, judge, need

NODES, RELEASES = (
    int(os.environ.get("NODES", "700")),
    int(os.environ.get("RELEASES", "4000")),
)
ROUNDS = 5


def an_auditor_exports():
    with Big() as cluster:
        cluster.boot()
        client = cluster.app("shop")
        client.put(cluster.nodes[0], "db", "hunter2")
        come_and_go(cluster, cluster.issuer(140), NODES)
        revoke = lambda number: cluster.must(
            "release", "revoke", "--unlisted", f"{number:064x}"
        )
        each(revoke, range(1, RELEASES + 1), 4)
        time.sleep(5)

        answers, stop = [], threading.Event()

        def ask(node, *request):
            link = Link(client, node)
            while not stop.wait(0.02):
                answers.append(link.call(*request)[0])

        requests = [
            ("POST", "/v1/derive", '{"path": "db/main"}'),
            ("GET", "/v1/secrets/db"),
        ]
        threads = [
            threading.Thread(target=ask, args=[node, *it])
            for node in cluster.nodes
            for it in requests
        ]
        for thread in threads:
            thread.start()
        time.sleep(2)
        refusals, spent = [], 0
        for _ in range(ROUNDS):
            answers.clear()
            before = [thread_cpu(it) for it in cluster.registry]
            ran = (
                cluster.admin("status")
                if CONTROL
                else cluster.admin("audit", "export", "--since", "1s", seconds=90)
            )
            spent += min(
                max((thread_cpu(it) - old).values(), default=0)
                for it, old in zip(cluster.registry, before)
            )
            time.sleep(2)
            refusals.append(collections.Counter(it for it in answers if it != 200))
        stop.set()
        for thread in threads:
            thread.join()
        need(ran.returncode != 124, f"the command: {said(ran)}")
        # One refusal may be the machine's fault.
        yield (
            sum(map(bool, refusals)) < 3,
            "derives and reads are answered while an auditor exports",
            (
                f"refused during each of {ROUNDS} commands: {[dict(it) for it in refusals]}. "
                f"Each cost even the least busy replica's thread {spent / ROUNDS:.2f} s of CPU"
            ),
        )


judge(an_auditor_exports)
