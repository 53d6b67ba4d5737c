"""The disk of the registry's leader hangs, and `kedge status` says "DOWN: the cluster refuses requests" while every request is answered.

The former leader stops following the log after one MiB, and still passes quorum checks. `status` goes by its state, in which
no block has been anchored since. It advises checking the key nodes' network and disks, which are sound.

With CONTROL=1 the disk does not hang.
"""

import time

from rigs.hosts import Plain, Probes, Site, in_own_mount_namespace
from rigs.verdict import CONTROL, judge, need

in_own_mount_namespace()


def status_beside_one_hung_disk():
    with Site(replicas="abc", nodes="abc", far=True) as site:
        client = site.new_app("app")
        time.sleep(3)
        plain = Plain(client)
        CONTROL or site.leader().host.set_disk(sync_s=9999)
        time.sleep(3)
        written = sum(
            plain.call(site.nodes[1], "PUT", "/v1/secrets/large", "x" * 60_000)[0]
            == 200
            for _ in range(30)
        )
        need(written > 25, f"only {written} writes were acknowledged")
        with Probes(client, site.nodes[1:]) as probes:
            time.sleep(6)
            began, verdicts = time.monotonic(), []
            for _ in range(30):
                (
                    verdicts.append(" ".join(site.words("status").split())[:140]),
                    time.sleep(0.1),
                )
            ended = time.monotonic()
        longest = max(
            probes.outage(node, kind, began, ended)[0]
            for node in site.nodes[1:]
            for kind in ("derive", "read", "write")
        )
        need(longest < 2, f"the other regions did not serve for {longest} s")
        down = [it for it in verdicts if it.startswith("DOWN")]
        yield (
            not down,
            "`status` does not call a serving cluster down",
            f"{len(down)} of 30 did, with no gap over {longest} s in service: {(down or verdicts)[0]!r}",
        )


judge(status_beside_one_hung_disk)
