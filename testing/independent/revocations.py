"""Revocations: in bulk and without a new term, undone, and against the beacon."""

from asyncio import gather, sleep
from math import inf
from time import monotonic

from .faults import REVOCATION, Hosts, fault
from .host import Host
from .load import APPS, MARK
from .record import Bar, Silence
from .wire import Route

STRANGERS = 20_000


async def write_on(hosts: Hosts, routes: list[Route], seconds: float) -> None:
    """Each write has a name of its own, which is read at the end, so one that applies always shows."""
    load, end = hosts.load, monotonic() + seconds
    while monotonic() < end:
        for route in routes:
            name = f"barred/{MARK}{next(load.numbers)}"
            load.spawn(load.put(route, name, 20), load.requests)
        await sleep(0.05 if end - monotonic() > seconds - 1 else 0.5)


async def revoke_and_restore(
    hosts: Hosts, clients: list[str], which: list[str]
) -> None:
    """Some nodes, and perhaps the sequencer, hear nothing of it and have no clock."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    routes = [route for route in load.routes if route.client in clients]
    for route in rng.sample(routes, 3):
        load.spawn(load.stay(route), load.requests)
    await sleep(1)
    deaf = rng.choice(([], hosts.minority_of_nodes(), rng.sample(cluster.nodes, 2)))
    for node in deaf:
        node.freeze()
    await cluster.cut((a, b) for a in cluster.replicas for b in deaf)
    # A long list has names that nobody was issued.
    waiver = ["--issued-elsewhere"] * ("--from-file" in which)
    await cluster.admin("app", "revoke", *which, *waiver)
    ordered, why = monotonic(), f"{clients[0]} and others are revoked:"
    silence = Silence("P3", why, ordered + REVOCATION, inf, [], clients, [], ordered)
    hosts.record.silences.append(silence)
    await write_on(hosts, routes, 4)
    await sleep(REVOCATION - 4)
    await load.press(routes, 2)
    await cluster.cut([])
    for node in deaf:
        node.mend()
    await sleep(1)
    silence.end = monotonic()
    hosts.record.bars.append(Bar(ordered, silence.end, clients))
    await cluster.admin("app", "restore", *which)
    start = monotonic()
    await sleep(1)
    await load.press(routes, 3)
    again = [
        c for c in hosts.record.calls[-5000:] if c.sent > start and c.client in clients
    ]
    served = {call.client for call in again if call.status == 200}
    hosts.measured(
        "goes on", "restored clients still refused", len(set(clients) - served), most=0
    )


@fault
async def revoke_clients_in_bulk_and_restore_them(hosts: Hosts) -> None:
    cluster, load = hosts.cluster, hosts.load
    round_ = next(load.numbers)
    clients = [f"suspect-{round_}-{way}" for way in ("plain", "agent")]
    await load.add_client(APPS[0], clients[0], True)
    await load.add_client(APPS[0], clients[1], True, hosts.rng.randrange(3))
    listed = [*clients, *(f"stranger-{round_}-{n}" for n in range(STRANGERS))]
    path = cluster.folder / "suspects.txt"
    path.write_text("\n".join(hosts.rng.sample(listed, len(listed))))
    await revoke_and_restore(hosts, clients, [APPS[0], "--from-file", str(path)])
    load.forget(clients)


@fault
async def revoke_an_app_and_restore_it(hosts: Hosts) -> None:
    clients = {route.client for route in hosts.load.routes if route.app == APPS[1]}
    await revoke_and_restore(hosts, sorted(clients), [APPS[1]])


@fault
async def revoke_a_node_behind_old_replicas_and_restore_it(hosts: Hosts) -> None:
    """Two replicas still vouch for it, and it is all that some new agents know. The beacon must lead them elsewhere."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    victim = rng.choice([cluster.sequencer, rng.choice(cluster.nodes)])
    side = [victim, *rng.choice((hosts.minority_of_replicas(), cluster.replicas[2:4]))]
    # The replicas keep their clocks, without which their beacons would fall silent.
    victim.freeze()
    await cluster.isolate(side)
    await sleep(2)
    await cluster.admin("node", "revoke", victim.id)
    ordered, why = monotonic(), f"{victim.name} is revoked behind old replicas:"
    silence = Silence(
        "P3", why, ordered + REVOCATION, inf, [victim.name], [], [], ordered
    )
    hosts.record.silences.append(silence)
    await sleep(REVOCATION)
    await load.sample(victim)
    # While the other nodes are paused, any key comes from this one. Only the old replicas answer the first agent.
    others = [node for node in cluster.nodes if node is not victim]
    await gather(*(node.pause() for node in others))
    start = monotonic()
    new = [await load.newcomer(victim, some) for some in (side[1:], cluster.replicas)]
    await load.press(new, 1)
    vias = [route.via for route in new]
    hosts.record.silences.append(Silence("P3", why, start, monotonic(), vias))
    for node in others:
        node.mend()
    gone = Host("node", cluster.folder / "gone", f"{cluster.subnet}.253", 0)
    new.append(await load.newcomer(gone, cluster.replicas))
    start = monotonic()
    await load.press(new, 5)
    await load.sample(victim)
    for route in new:
        hosts.goes_on(
            "its only seed is revoked or dead:", start, [route.via], {"derive": 4}
        )
    load.forget([route.client for route in new])
    await cluster.cut([])
    for host in side:
        host.mend()
    await sleep(2)
    silence.end = monotonic()
    await cluster.admin("node", "restore", victim.id)
    victim.kill()
