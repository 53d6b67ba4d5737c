"""With no fault, a far command can't write a value that near programs keep writing and changing.

Near programs switch `flag` on and straight off again, and delete and refill `job`, about ten times a second. A command
that is 140 ms away puts one of those values, and deletes `job`. Each try is taken for a first attempt whose repeat
has overtaken it, until the command runs out of time. With release 0.7.0 each succeeds at once.

With CONTROL=1 the near programs write only other values, and delete nothing.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from rigs.router import Agent, Cluster, Network, own_network
from rigs.verdict import CONTROL, judge

own_network()
HERE = SimpleNamespace(inside=())


def switch(stop, agent, name, values):
    for turn, value in enumerate(itertools.cycle(values)):
        if stop.wait(0 if turn % 2 else 0.08):
            return
        agent.call("PUT" if value else "DELETE", f"/v1/secrets/{name}", value)


def far_commands():
    with Cluster() as cluster, Network(lambda _: 0.07) as far:
        profile, stop = cluster.boot().new_app("pay").profile, threading.Event()
        with Agent(HERE, profile) as near, ThreadPoolExecutor(2) as pool:
            pool.submit(switch, stop, near, "flag", ["x" if CONTROL else "on", "off"])
            pool.submit(switch, stop, near, "job", ["x" if CONTROL else None, "next"])
            try:
                puts = [far.run(profile, "put", "flag", feed="on") for _ in range(6)]
                deletes = [far.run(profile, "delete", "job") for _ in range(6)]
            finally:
                stop.set()
        puts, deletes = ([it.returncode for it in runs] for runs in (puts, deletes))
        yield set(puts) == {0}, "each put exits with 0", puts
        yield set(deletes) <= {0, 3}, "each delete exits with 0 or 3", deletes


judge(far_commands)
