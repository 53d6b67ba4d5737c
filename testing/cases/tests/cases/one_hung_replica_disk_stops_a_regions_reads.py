"""The disk of the registry's leader hangs. It hands over, and a little later every read in its region gets 503.

Three regions, each with one replica and one key node. Only that one disk is at fault, and an app writes 20 KB three times a second.
The former leader acknowledges nothing, so its successor sends it only the first MiB of the log, again and again. It goes on
answering quorum checks with the leader's head, so its key nodes stay with it. But it takes their audit trails' anchors from its
own state, which stands still. After 4 s they refuse reads, with "this node's audit trail is stalled", and `/readyz` stays 200.

With CONTROL=1 the disk does not hang.
"""

import time

from rigs.hosts import Plain, Probes, Site, in_own_mount_namespace
from rigs.verdict import CONTROL, judge, need

in_own_mount_namespace()
SECONDS = 60


def reads_beside_one_hung_disk():
    with Site(replicas="abc", nodes="abc", far=True) as site:
        client = site.new_app("app")
        time.sleep(3)
        leader, plain = site.leader(), Plain(client)
        with Probes(client, site.nodes, ["read"], pause=0.1) as probes:
            time.sleep(2)
            began, written = time.monotonic(), 0
            CONTROL or leader.host.set_disk(sync_s=9999)
            while time.monotonic() < began + SECONDS:
                written += (
                    plain.call(site.nodes[1], "PUT", "/v1/secrets/busy", "x" * 20_000)[
                        0
                    ]
                    == 200
                )
                time.sleep(0.1)
            ended, ready = (
                time.monotonic(),
                {it: site.page(it, "/readyz")[0] for it in site.nodes},
            )
        need(written > 100, f"only {written} writes were acknowledged")
        for node in site.nodes:
            seconds, why = probes.outage(node, "read", began, ended)
            where = f"the node in region {node.region}" + " (the hung disk's)" * (
                node.region == leader.region
            )
            yield (
                seconds < 5,
                f"{where} serves reads",
                f"none for {seconds} s of {SECONDS}, beside {written} writes. {why!r}; /readyz {ready[node]}",
            )


judge(reads_beside_one_hung_disk)
