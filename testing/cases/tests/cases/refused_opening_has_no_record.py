"""A certificate that a node refuses in an opening leaves no audit record.

docs/operate/audit.md: a `connect` record is made for "a refused certificate", with the client's address and the reason. A node makes
it only on TCP. In UDP it judges the certificate, declines, and counts on the caller to dial and be refused again. So
whoever does not dial can try certificates unseen. Here the unchanged command shows an expired certificate, from a
network that passes only UDP, and from which a good certificate gets its key.

CONTROL=1 lets TCP pass too.
"""

import time

from rigs.cluster import Client, said, until
from rigs.router import Cluster, Network, own_network, with_seeds
from rigs.verdict import CONTROL, judge, need


def refused_opening_has_no_record():
    declines = []

    def route(packet):
        if packet.is_udp and not packet.up and len(packet.body) == 8:
            declines.append(packet)
        return 0 if packet.is_udp or CONTROL else None

    with Network(route) as network, Cluster() as cluster:
        app = cluster.boot(3).new_app("pay")
        seeds = [cluster.address(it) for it in cluster.nodes]
        ending = Client(cluster, "pay", "old", "5s")
        good = network.run(
            with_seeds(app.profile, seeds, "good.toml"), "derive", "db/main"
        )
        need(good.returncode == 0, f"a good certificate got no key: {said(good)}")
        time.sleep(9)
        declines.clear()
        for _ in range(2):
            refused = network.run(
                with_seeds(ending.profile, seeds, "old.toml"), "derive", "db/main"
            )
            need(refused.returncode != 0, "the certificate has not ended")
        need(declines or CONTROL, "no node has judged the certificate")

        def records():
            found = cluster.admin("audit", "find", *[it.data for it in cluster.nodes])
            need(found.stdout, f"audit find: {said(found)}")
            return found.stdout.count(network.address)

        count = until(records, 15)
        yield (
            count > 0,
            "the trail has the refusal, with the caller's address",
            f"{count} records, after {len(declines)} declines",
        )


own_network()
judge(refused_opening_has_no_record)
