"""A repeat that adds a condition does not stop its held first attempt, which then undoes a later write.

`kedge put` exits with 6, and the user repeats it with `--if-version`. The sequencer knows a repeat by a hash that
covers the condition, so it takes this for another write. Python's `if_version` has the same effect.

With CONTROL=1 the user runs the same command again.
"""

import json
import time

from rigs.router import Cluster, Network, own_network
from rigs.verdict import CONTROL, judge, need

own_network()
HOLD, OLD = 15, "old" + "." * 400


def held_first_attempt():
    with Cluster() as cluster, Network() as network:
        app, node, held = cluster.boot().new_app("pay"), cluster.nodes[0], []
        stored = json.loads(app.call(node, "PUT", "/v1/secrets/password", "first")[1])

        def hold(packet):
            """The write is the only packet of its size. After it the network is out."""
            if packet.up and packet.is_udp and 440 < len(packet.body) < 600:
                held.append(time.monotonic())
                return HOLD
            return None if held else 0

        network.rule = hold
        first = network.run(app.profile, "put", "password", feed=OLD)
        need(first.returncode == 6, f"the first attempt: {first}")
        network.rule = lambda _: 0
        condition = [] if CONTROL else ["--if-version", stored["version"]]
        again = network.run(app.profile, "put", "password", *condition, feed=OLD)
        later = network.run(app.profile, "put", "password", feed="new")
        need((again.returncode, later.returncode) == (0, 0), f"{again}, {later}")
        need(time.monotonic() < held[0] + HOLD, "the machine was too slow")
        time.sleep(held[-1] + HOLD + 2 - time.monotonic())
        got = app.read(node, "password")
        yield got == (200, "new"), "the last acknowledged value, `new`", got[1][:8]


judge(held_first_attempt)
