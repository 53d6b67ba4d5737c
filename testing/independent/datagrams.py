"""Agents that ask so little that they use datagrams, and what the network and hosts do to those."""

from asyncio import gather, sleep
from functools import partial
from math import inf
from time import monotonic

from .cluster import AGENTS, REGIONS
from .faults import REVOCATION, Hosts, fault
from .load import APPS, MARK, Load
from .record import Bar, Call, Silence
from .recorder import send
from .rights import withdraw
from .wire import Route

APP = APPS[0]
NAMES = [f"light/{MARK}{number}" for number in range(8)]
# Well under the 50 a second at which an agent keeps its connections.
RATE_EACH = 12
# In one datagram, and in many pieces.
SIZES = (20, 20, 1000, 9000, 18_000)


async def start(load: Load) -> None:
    load.light = [
        await light_agent(load, f"light-{name}", region)
        for region, name in enumerate(REGIONS)
    ]
    rate = RATE_EACH * len(load.light)
    load.add_sideline(partial(load.keep_asking, load.light, partial(ask, load), rate))


async def light_agent(load: Load, client: str, region: int) -> Route:
    load.writers.add(client)
    return await load.new_agent(
        APP, await load.cluster.issue(APP, client, True), region
    )


async def ask(load: Load, route: Route) -> None:
    rng = load.rng
    name, op = rng.choice(NAMES), rng.choice(("derive", "get", "put") * 3 + ("delete",))
    if op == "derive":
        await send(load.record, route, Call(op, APP, keys=[load.key_request()]))
    elif op == "get":
        await load.read(route, op, name)
    else:
        known = load.versions.get((APP, name), 1)
        call = Call(op, APP, name, if_match=rng.choice((0, 0, known)))
        await load.write(route, call, rng.choice(SIZES))


async def refused(hosts: Hosts) -> int:
    return sum(
        await gather(
            *(node.metric("datagrams_refused_total") for node in hosts.cluster.nodes)
        )
    )


@fault
async def lose_replay_and_alter_datagrams(hosts: Hosts) -> None:
    """Then a node restarts, and gets copies from before. Then UDP is blocked."""
    cluster, vias = hosts.cluster, [route.via for route in hosts.load.light]
    # After a fault they may be on TLS for a while.
    first, deadline = await cluster.set_weather(), monotonic() + 40
    while await cluster.set_weather() < first + 50 and monotonic() < deadline:
        await sleep(0.5)
    before, start = await refused(hosts), monotonic()
    first = await cluster.set_weather(replayed=1, altered=0.2)
    await sleep(3)
    last = await cluster.set_weather(replayed=0.5, altered=0.1, lost=0.1, late=0.1)
    hosts.measured("datagrams", "datagrams replayed", last - first, least=1)
    hosts.measured(
        "datagrams", "datagrams refused", await refused(hosts) - before, least=1
    )
    await sleep(3)
    node = hosts.rng.choice(cluster.nodes)
    node.kill()
    node.start()
    await sleep(2)
    await cluster.set_weather(lost=1)
    await sleep(4)
    for via in vias:
        hosts.goes_on(
            "datagrams are harmed:", start, [via], {"derive": 3, "get": 4, "put": 4}
        )


@fault
async def revoke_a_client_and_replay_its_datagrams(hosts: Hosts) -> None:
    cluster, load = hosts.cluster, hosts.load
    route = await light_agent(
        load, f"echo-{next(load.numbers)}", hosts.rng.randrange(3)
    )

    async def write_or_derive(route: Route) -> None:
        if load.rng.random() < 0.3:
            await load.put(route, f"barred/{MARK}{next(load.numbers)}", 20)
        else:
            await send(
                load.record, route, Call("derive", APP, keys=[load.key_request()])
            )

    await load.keep_asking([route], write_or_derive, RATE_EACH, 3)
    await cluster.set_weather(replayed=0.5)
    revoke, restore = (
        partial(cluster.admin, "app", verb, APP, "--instance", route.client)
        for verb in ("revoke", "restore")
    )
    why = f"{route.client} is revoked:"
    silence = await withdraw(hosts, why, [route], write_or_derive, revoke, restore)
    hosts.record.bars.append(Bar(silence.ordered, silence.end, [route.client]))
    load.forget([route.client])


@fault
async def revoke_the_only_node_that_agents_reach(hosts: Hosts) -> None:
    """It has no clock and hears no news, so it answers every datagram. Only the agents' leases can end that."""
    cluster = hosts.cluster
    sessions = {node: await node.metric("sessions") for node in cluster.nodes}
    victim = max(sessions, key=sessions.__getitem__)
    hosts.measured("datagrams", "sessions at the revoked node", sessions[victim])
    victim.freeze()
    await cluster.set_weather(replayed=0.3)
    deaf = [(host, victim) for host in cluster.servers]
    others = [node for node in cluster.nodes if node is not victim]
    await cluster.cut(
        deaf + [(AGENTS, node) for node in others] + [(node, AGENTS) for node in others]
    )
    await cluster.admin("node", "revoke", victim.id)
    ordered, why = monotonic(), f"agents reach only {victim.name}, which is revoked:"
    vias = [f"agent-{name}" for name in cluster.agents]
    silence = Silence("P3", why, ordered + REVOCATION, inf, vias, [], [], ordered)
    hosts.record.silences.append(silence)
    await sleep(REVOCATION + 3)
    silence.end = monotonic()
    await cluster.cut([])
    await cluster.admin("node", "restore", victim.id)
    victim.kill()
