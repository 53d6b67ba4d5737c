"""A leaver must hand 400 MB of audit trail to a steward 140 ms away, and leave, in the time that the systemd unit gives it.

It needs 1.5 GB of disk. With CONTROL=1 the former steward stays up.
"""

import http.client
import json
import re
import subprocess
import time
from pathlib import Path

from rigs.cluster import start, until
from rigs.keeper import FarWay, PortedCluster
from rigs.verdict import CONTROL, judge, need

TRAIL_BYTES, ROUND_TRIP = 400e6, 0.14


def size(folder):
    return sum(it.stat().st_size for it in folder.glob("*.audit"))


def scale_in():
    limit = re.search(
        r"^TimeoutStopSec=(\w+)",
        Path("deploy/kedge@.service").read_text(),
        re.MULTILINE,
    )[1]
    limit = int(limit) if limit.isdigit() else 240
    with PortedCluster() as cluster:
        start(cluster.authority, *cluster.registry)
        nodes = [
            cluster.new_node(options=["--leave-on-stop"] * (index == 3))
            for index in range(6)
        ]
        steward, leaver = nodes[0], nodes[3]
        for node in set(nodes) - {steward, leaver}:
            config, peer = (
                node.folder / "server.toml",
                f'advertise = "{cluster.host}:{node.port + 2}"',
            )
            need(peer in config.read_text(), "the node's configuration has changed")
            config.write_text(
                config.read_text().replace(
                    peer, f'advertise = "{cluster.host}:{node.port + 8}"'
                )
            )
            FarWay(cluster.host, node.port + 8, node.port + 2, ROUND_TRIP)
        # The leaver boots last, so that it is the one to dial.
        start(*set(nodes) - {leaver})
        need(until(lambda: cluster.serving() == 5, 60), "the nodes did not serve")
        leaver.start()
        need(until(lambda: cluster.serving() == 6, 60), "the leaver did not serve")
        client = cluster.new_app("shop")

        link = http.client.HTTPSConnection(
            cluster.host, leaver.port, context=client.tls, timeout=20
        )
        names = [f"tenants/{index:04}/" + "x" * 480 for index in range(500)]
        end = time.monotonic() + 150
        while size(leaver.data / "audit") < TRAIL_BYTES:
            need(
                time.monotonic() < end,
                f"the trail grew only to {size(leaver.data / 'audit')} bytes",
            )
            for _ in range(8):
                link.request("POST", "/v1/read", json.dumps({"names": names}))
                link.getresponse().read()
            time.sleep(0.05)
        link.close()
        need(
            until(lambda: size(steward.data / "audit-of-others") >= TRAIL_BYTES, 60),
            "the steward did not get the trail",
        )
        if not CONTROL:
            steward.kill()
        time.sleep(10)

        began = time.monotonic()
        leaver.process.terminate()
        try:
            code = leaver.process.wait(limit)
        except subprocess.TimeoutExpired:
            code = "SIGKILL"
        took = time.monotonic() - began
        leaver.kill()
        time.sleep(2)
        is_member = leaver.id[:8] in cluster.admin("node", "list").stdout
        abroad = max(
            size(it.data / "audit-of-others")
            for it in nodes
            if it not in (steward, leaver)
        )
        got = f"{code} after {took:.0f} s, {abroad / 1e6:.0f} MB at a far steward, and it is {'still a' if is_member else 'no'} member"
        yield (
            code != "SIGKILL" and not is_member,
            f"it leaves and exits within the unit's {limit} s",
            got,
        )


judge(scale_in)
