"""One key node's disk hangs. Once 128 MiB wait for it, every write there gets 504 after 4 s, and the node still passes its probes.

It takes no more blocks then, so it never sees a receipt. Yet it goes on forwarding writes, which apply, and it never refuses them.
`/servingz` and `/readyz` give 200, so a balancer keeps it, and a rolling restart would stop a node that the majority needs.
It is its region's only node. Beside sound neighbours its `/servingz` fails, and its `/readyz` still passes.

With CONTROL=1 the disk does not hang.
"""

import base64
import collections
import json
import os
import time

from rigs.hosts import Plain, Site, brief, in_own_mount_namespace
from rigs.verdict import CONTROL, judge, need

in_own_mount_namespace()
SECONDS = 40


def writes_at_a_node_with_a_hung_disk():
    with Site(replicas="abc", nodes="abc") as site:
        client = site.new_app("app")
        (sound, _, hung), plain = site.nodes, Plain(client)
        time.sleep(2)
        CONTROL or hung.host.set_disk(sync_s=9999)
        body = json.dumps(
            {
                "writes": [
                    {
                        "name": f"bulk/{it}",
                        "value": base64.b64encode(os.urandom(50_000)).decode(),
                    }
                    for it in range(20)
                ]
            }
        )
        written = sum(
            time.sleep(0.05) or plain.call(sound, "POST", "/v1/write", body)[0] == 200
            for _ in range(170)
        )
        need(written > 150, f"only {written} MB were written")
        time.sleep(20)
        seen, end = [], time.monotonic() + SECONDS
        while time.monotonic() < end:
            probes = {
                path: site.page(hung, path)[0]
                for path in ("/servingz", "/servingz?stopping=404", "/readyz")
            }
            seen.append(
                (brief(*plain.call(hung, "PUT", "/v1/secrets/small", "x")[:2]), probes)
            )
            time.sleep(0.5)
        need(
            plain.call(sound, "PUT", "/v1/secrets/small", "x")[0] == 200,
            "the other nodes take no writes",
        )
        failed = [it for it in seen if not it[0].startswith("200")]
        hidden = [it for it in failed if 200 in it[1].values()]
        got = f"{len(failed)} of {len(seen)} writes failed there: {dict(collections.Counter(it[0] for it in failed))}; its probes: {seen[-1][1]}"
        yield (
            len(hidden) <= len(seen) / 2,
            "the node answers writes, or fails its probes",
            got,
        )


judge(writes_at_a_node_with_a_hung_disk)
