"""Where UDP passes inside a region and not between regions, a crowded node's clients never reach another region.

docs/internals/datagrams.md: a client that has no word in UDP 1.6 s after a later opening uses TLS over TCP, and where UDP is blocked
all works as before. But in a crowd a spare's opening is never followed by a dial, so the client has no spare abroad.
When its two nodes at home then freeze, its search only taps, and hangs up before TCP's turn. It gets no key, although
four nodes serve and their TCP ports are open.

The crowd is 300 idle connections at each node at home. CONTROL=1 lets UDP pass between the regions.
"""

import contextlib
import http.client
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cluster import until
from rigs.router import Agent, Cluster, Network, own_network, with_seeds
from rigs.verdict import CONTROL, judge, need

HOME = {17010, 17100, 17130}
AGENTS, ALLOWED = 16, 45


def route(packet):
    if packet.port in HOME:
        return 0
    return None if packet.is_udp and not CONTROL else 0.0325


def idle_connection(cluster, app, node):
    link = http.client.HTTPSConnection(
        cluster.host, node.port, context=app.tls, timeout=10
    )
    link.request("POST", "/v1/derive", '{"path": "db/main"}')
    link.getresponse().read()
    return link


def crowd_never_dials_abroad():
    with (
        Network(route) as network,
        Cluster() as cluster,
        contextlib.ExitStack() as stack,
    ):
        app = cluster.boot(6).new_app("pay")
        home = [node for node in cluster.nodes if node.port in HOME]
        for node in home * 300:
            stack.callback(idle_connection(cluster, app, node).close)
        profile = with_seeds(
            app.profile, [cluster.address(node) for node in home], "home.toml", "a"
        )
        agents = []
        for _ in range(AGENTS):
            agents.append(stack.enter_context(Agent(network, profile)))
            need(
                until(lambda: agents[-1].derive()[0] == 200, 10),
                "an agent got no key at home",
            )
        time.sleep(25)
        need(
            all(agent.derive()[0] == 200 for agent in agents),
            "an agent got no key before the fault",
        )
        for node in home:
            node.process.send_signal(signal.SIGSTOP)
        began = time.monotonic()

        def first_key(agent):
            return until(lambda: agent.derive()[0] == 200, ALLOWED) and round(
                time.monotonic() - began, 1
            )

        with ThreadPoolExecutor(AGENTS) as pool:
            waits = list(pool.map(first_key, agents))
        need(
            all(app.derive(node) for node in cluster.nodes if node not in home),
            "the other nodes do not serve",
        )
        served = sorted(it for it in waits if it is not False)
        yield (
            len(served) == AGENTS,
            f"each of {AGENTS} agents has a key from another region within {ALLOWED} s",
            f"{AGENTS - len(served)} had none; the others after {served} s",
        )


own_network()
judge(crowd_never_dials_abroad)
