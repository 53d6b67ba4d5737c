"""A client that logs in, and does not accept its nodes' certificates, makes hundreds of handshakes a second.

docs/use/login.md: "Each node spends credit, so a client whose logins get no ruling soon taps only once in 2 to 4 s, and dials
ever more rarely." Here an agent has the profile of a former cluster at the same addresses, as after a restore and
before `kedge repoint`. Each welcome fails its check, so the login decides to dial that node. But it taps the next seed
beside the dial, and that tap's answer calls the dial off and refunds its credit. So it opens again at once, for free.

The network is sound. SYN_LAG_MS=1 delays each SYN, so that the tap always wins. CONTROL=1 blocks UDP, so that there are no openings.
"""

import os
import shutil
import tempfile
import time
from pathlib import Path

from rigs.router import Agent, Cluster, Network, login_profile, own_network, with_seeds
from rigs.verdict import CONTROL, judge, need

SECONDS, MOST = 30, 60
LAG = float(os.environ.get("SYN_LAG_MS", "0")) / 1000


def route(packet):
    return None if CONTROL and packet.is_udp else 0.0005 + LAG * packet.is_syn


def failed_logins_storm_the_nodes():
    handshakes = []

    def count(packet):
        is_welcome = (
            packet.is_udp
            and not packet.up
            and packet.body[8:14] == b"\xff\xff\xff\xff\x01\x00"
        )
        if is_welcome or (
            packet.up
            and not packet.is_udp
            and b"\x16\x03\x01" == packet.data[20 + 4 * (packet.data[32] >> 4) :][:3]
        ):
            handshakes.append(packet)
        return route(packet)

    with Network(count) as network, tempfile.TemporaryDirectory() as folder:
        with Cluster() as former:
            former.boot(3).new_app("pay")
            made = with_seeds(
                login_profile(former, "pay"),
                [former.address(it) for it in former.nodes],
                "jobs-2.toml",
            )
            shutil.copy(former.dir / "token", folder)
            profile = Path(folder, "former.toml")
            profile.write_text(made.read_text().replace(str(former.dir), folder))
        with Cluster() as cluster:
            cluster.boot(3)
            with Agent(network, profile) as agent:
                time.sleep(SECONDS)
                made = len(handshakes)
                need(
                    agent.process.poll() is None and made,
                    f"the agent did not try: {agent.log.read_text()}",
                )
        yield (
            made <= MOST,
            f"one idle agent makes at most {MOST} handshakes in {SECONDS} s",
            f"it made {made}",
        )


own_network()
judge(failed_logins_storm_the_nodes)
