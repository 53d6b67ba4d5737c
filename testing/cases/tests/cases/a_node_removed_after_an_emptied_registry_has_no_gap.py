"""A node serves a read, and dies with the replicas' disks. After `recover --accept-empty` it is removed, or revoked.

The export then lacks that read, reports no gap and no kill, and exits with 0. The recovery notes only the nodes that had left before it.
With CONTROL=1 the replicas keep their disks.
"""

import time

from rigs.cluster import kill, said, start, until
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need


def exported_after(order):
    with Cluster() as cluster:
        client, dead = cluster.boot(4).new_app("pay"), cluster.nodes[3]
        client.put(cluster.nodes[0], "db", "value")
        need(client.read(dead, "db")[0] == 200, "the read failed")
        is_read = lambda it: it.get("node") == dead.id and it["event"] == "get"
        need(
            until(lambda: any(map(is_read, cluster.export()[1])), 15),
            "the read has no record",
        )
        time.sleep(3)
        dead.kill()
        if not CONTROL:
            kill(*cluster.registry)
            for replica in cluster.registry:
                replica.replace_data()
            start(*cluster.registry)
            time.sleep(4)
            done = cluster.admin("recover", "--accept-empty", "--accept-loss")
            need(done.returncode == 0, f"recover: {said(done)}")
        need(client.read(cluster.nodes[0], "db", 40)[0] == 200, "nothing is served")
        cluster.must("node", order, dead.id)
        time.sleep(4)
        code, lines = cluster.export()
        events = [it["event"] for it in lines if it.get("node") == dead.id]
        return (
            code != 0 or any(map(is_read, lines)),
            "that node's read, or a gap",
            f"exit {code}, and of that node only {events}",
        )


def removed():
    yield exported_after("remove")


def revoked():
    yield exported_after("revoke")


judge(removed, revoked)
