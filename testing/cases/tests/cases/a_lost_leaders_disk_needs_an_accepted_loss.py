"""With witnesses, a power cut that takes the leader's disk can need `recover --accept-loss`, which then reports a loss although no acknowledged write is lost.

docs/operate/witnesses.md: "The same, and the leader's disk is lost too: The witnesses may know of its last entry. That takes a plain `recover`."
The leader tells the witnesses of a write as soon as its own disk has it. Here the other disks are slower, so the power fails before any of them has it.
In the second case the leader never returns, and the admins add `--dead`. Every key node and the other two replicas come back with their own disks. CONTROL=1 gives all servers equally quick disks, and lets the write end first.
"""

import http.client
import json
import time

from rigs.cluster import Cluster, kill, start, until
from rigs.power import Disks, add_witnesses, words
from rigs.verdict import CONTROL, judge, need


def power_cut(is_gone):
    with Cluster() as cluster:
        disks = Disks(cluster)
        nodes, replicas = [cluster.new_node() for _ in range(3)], cluster.registry
        disks.settle(*nodes, *replicas), start(cluster.authority, *replicas, *nodes)
        need(until(lambda: cluster.serving() == 3, 40), "the nodes did not serve")
        client, witnesses = cluster.new_app("pay"), add_witnesses(cluster)
        try:
            link = http.client.HTTPSConnection(
                cluster.host, nodes[0].port, context=client.tls, timeout=5
            )
            put = lambda name, value: link.request(
                "PUT",
                f"/v1/secrets/{name}",
                value,
                {"Kedge-Time": str(int(time.time()))},
            )
            for _ in range(3):
                put("saved", "acknowledged")
                need(
                    (answer := link.getresponse()).read() and answer.status == 200,
                    "a put failed",
                )
            time.sleep(0.5)
            leader = replicas[json.loads(cluster.admin("status").stdout)["leader"]]
            CONTROL or disks.slow(
                0.4, *nodes, *[it for it in replicas if it is not leader]
            )
            put("unanswered", "x"), time.sleep(0.5 if CONTROL else 0.1)
            disks.cut_power(*nodes, *replicas), kill(*witnesses)
            (
                leader.replace_data(),
                [note.unlink() for note in leader.folder.glob("reached-*")],
                disks.settle(leader),
            )
            start(
                *witnesses,
                *[it for it in replicas if not (is_gone and it is leader)],
                *nodes,
            )
            recover = ["recover", *["--dead", str(replicas.index(leader))] * is_gone]

            serves = lambda: client.get(nodes[0], "saved") == (200, "acknowledged")
            plain = None if until(serves, 8) else words(cluster, *recover, seconds=45)
            is_back = until(serves, 10)
            got = (
                "it serves"
                if is_back
                else f"plain `recover` gave {plain}; status: {words(cluster, 'status')[1][:420]!r}; `recover --accept-loss`: {words(cluster, *recover, '--accept-loss')[1][:330]!r}"
            )
            yield (
                is_back,
                "the cluster serves again, by itself or after a plain `recover`",
                got,
            )
        finally:
            kill(*witnesses)


def the_leaders_disk_is_lost():
    yield from power_cut(False)


def the_leaders_machine_is_lost():
    yield from power_cut(True)


judge(the_leaders_disk_is_lost, the_leaders_machine_is_lost)
