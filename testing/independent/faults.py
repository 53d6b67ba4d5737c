"""What the hosts do. Each fault stays within the trust model, and says which requests it must silence."""

import asyncio
import random
import signal
from asyncio import sleep
from collections.abc import Awaitable, Callable, Coroutine
from math import inf
from time import monotonic

from .cluster import REGIONS, Cluster
from .host import Host
from .load import APPS, MARK, Load
from .record import LEASE, WRITES, Duty, Figure, Record, Silence, Span

REVOCATION = 10
# A node that has seen no anchor for 8 s stops. The rest is for anchors that were under way, on a busy machine.
WITHOUT_ANCHORS = 10
BIG_VALUE = 60_000
FRAIL = [f"frail/{MARK}{number}" for number in range(6)]

Fault = Callable[["Hosts"], Awaitable[None]]
FAULTS: dict[str, Fault] = {}
# Those that need several admins.
IN_CUSTODY: set[str] = set()
AT_FORMAT_5: set[str] = set()


def fault(strike: Fault) -> Fault:
    FAULTS[strike.__name__] = strike
    return strike


def in_custody(strike: Fault) -> Fault:
    IN_CUSTODY.add(strike.__name__)
    return fault(strike)


def at_format_5(strike: Fault) -> Fault:
    AT_FORMAT_5.add(strike.__name__)
    return fault(strike)


class Hosts:
    def __init__(
        self, cluster: Cluster, load: Load, record: Record, rng: random.Random
    ) -> None:
        self.cluster, self.load, self.record, self.rng = cluster, load, record, rng

    async def strike(self, name: str) -> None:
        """Causes a fault, ends it, and waits until the cluster is whole again."""
        cluster, span = self.cluster, Span(name, monotonic(), inf)
        self.record.faults.append(span)
        if self.rng.random() < 0.3:
            await self.load.burst()
            await sleep(self.rng.uniform(0, 0.3))
        await FAULTS[name](self)
        await self.mend()
        mended = monotonic()
        await sleep(1)
        await cluster.wait_safe()
        span.end = monotonic()
        print(
            f"{span.start:.1f} {name}: safe {span.end - mended:.1f} s after its end",
            flush=True,
        )
        await asyncio.gather(*map(self.load.sample, cluster.nodes))

    async def mend(self) -> None:
        await self.cluster.cut([])
        await self.cluster.set_weather()
        for host in self.cluster.servers:
            host.mend()

    async def save_disks(self) -> None:
        for host in self.cluster.servers:
            await host.save_disk("old")

    def a_while(self) -> float:
        return self.rng.uniform(0.3, 4)

    def some(self, hosts: list[Host], first: Host, count: int) -> list[Host]:
        others = [host for host in hosts if host is not first]
        return [first, *self.rng.sample(others, count - 1)]

    def minority_of_nodes(self) -> list[Host]:
        nodes = self.cluster.nodes
        return self.some(nodes, self.cluster.sequencer, (len(nodes) - 1) // 2)

    def minority_of_replicas(self) -> list[Host]:
        return self.some(self.cluster.replicas, self.cluster.leader, 2)

    async def silent(
        self, promise: str, why: str, hosts: list[Host], seconds: float
    ) -> None:
        start = monotonic()
        await sleep(seconds)
        vias = [host.name for host in hosts]
        self.record.silences.append(Silence(promise, why, start, monotonic(), vias))

    def goes_on(
        self, why: str, start: float, vias: list[str], gaps: dict[str, float]
    ) -> None:
        """From `start` until now, each kind of request had at most this gap on these routes."""
        self.record.duties += [
            Duty("goes on", why, start, monotonic(), vias, [op], gap)
            for op, gap in gaps.items()
        ]

    def measured(
        self, promise: str, what: str, value: float, least: float = 0, most: float = inf
    ) -> None:
        self.record.figures.append(Figure(promise, what, value, least, most))

    async def damage_fresh_values(self, victims: list[Host]) -> None:
        """Each has a previous value, which a node could give out in its place."""
        load, route = self.load, self.load.route("red-plain", self.cluster.sequencer)
        for _ in range(2):
            before = [node.stored() for node in victims]
            await asyncio.gather(*(load.put(route, name, BIG_VALUE) for name in FRAIL))
            everywhere = (load.route("red-plain", node) for node in self.cluster.nodes)
            await asyncio.gather(
                *(load.read(each, "get", FRAIL[0]) for each in everywhere)
            )
            # A node may apply a block a moment before it has written it.
            await sleep(0.3)
        for node, since in zip(victims, before):
            node.damage(since, BIG_VALUE)

    async def read_frail(self, nodes: list[Host]) -> int:
        """Returns how many reads failed."""
        routes = [self.load.route("red-plain", node) for node in nodes]
        reads = (
            self.load.read(route, op, name)
            for route in routes
            for name in FRAIL
            for op in ("get", "previous")
        )
        return sum(call.status != 200 for call in await asyncio.gather(*reads))


@fault
async def kill_sequencer_and_leader(hosts: Hosts) -> None:
    both = [hosts.cluster.sequencer, hosts.cluster.leader]
    for host in hosts.rng.sample(both, 2):
        host.kill()
        await sleep(hosts.rng.choice((0, hosts.a_while())))


@fault
async def pause_sequencer(hosts: Hosts) -> None:
    await hosts.cluster.sequencer.pause()
    await sleep(hosts.a_while())


@fault
async def pause_leader(hosts: Hosts) -> None:
    await hosts.cluster.leader.pause()
    await sleep(hosts.a_while())


@fault
async def stop_sequencer_and_leader(hosts: Hosts) -> None:
    for host in (hosts.cluster.sequencer, hosts.cluster.leader):
        host.signal(signal.SIGTERM)
    await sleep(4)


@fault
async def cut_off_and_freeze_the_old_leaders(hosts: Hosts) -> None:
    """They keep each other, and no time passes for them: only a quorum round tells them that they are deposed."""
    side = hosts.minority_of_nodes() + hosts.minority_of_replicas()
    for host in side:
        host.freeze()
    await hosts.cluster.isolate(side)
    await hosts.silent("P4", "cut off and frozen:", side, 5)


@fault
async def cut_off_a_region(hosts: Hosts) -> None:
    region = hosts.rng.choice([hosts.cluster.leader.region, *range(len(REGIONS))])
    side = [host for host in hosts.cluster.servers if host.region == region]
    await hosts.cluster.isolate(side)
    await hosts.silent("P4", "its region is cut off:", side, 6)


@fault
async def cut_links_at_random(hosts: Hosts) -> None:
    servers = hosts.cluster.servers
    for _ in range(4):
        pairs = [(a, b) for a in servers for b in servers]
        await hosts.cluster.cut(hosts.rng.sample(pairs, len(pairs) // 6))
        await sleep(hosts.rng.uniform(0.3, 2))


@fault
async def roll_back_minorities(hosts: Hosts) -> None:
    victims = hosts.minority_of_nodes() + hosts.minority_of_replicas()
    for host in victims:
        host.kill()
    await asyncio.gather(*(host.restore_disk("old") for host in victims))


@fault
async def roll_back_under_running_nodes(hosts: Hosts) -> None:
    victims = hosts.minority_of_nodes()
    await asyncio.gather(*(host.restore_disk("old") for host in victims))
    await sleep(4)
    for host in victims:
        host.kill()


@fault
async def roll_back_every_node(hosts: Hosts) -> None:
    """The good disks of a majority come back afterwards."""
    nodes = hosts.cluster.nodes
    for node in nodes:
        node.kill()
    for node in nodes:
        await node.save_disk("good")
        await node.restore_disk("old")
    for node in nodes:
        node.mend()
    # Keys need no data, so a node derives until it finds the data missing.
    start, why = monotonic(), "every node is rolled back:"
    await sleep(LEASE + 3)
    vias = [node.name for node in nodes]
    hosts.record.silences += [
        Silence("P4", why, start + LEASE, monotonic(), vias, spares_leases=False),
        Silence("P2", why, start, monotonic(), vias, spared_ops=["derive"]),
    ]
    for node in hosts.rng.sample(nodes, len(nodes) // 2 + 1):
        node.kill()
        await node.restore_disk("good")


@fault
async def kill_everything_and_wipe_minorities(hosts: Hosts) -> None:
    for host in hosts.cluster.servers:
        host.signal(signal.SIGSTOP)
    for host in hosts.cluster.servers:
        host.kill()
    for host in hosts.minority_of_nodes() + hosts.minority_of_replicas():
        host.wipe()


@fault
async def strand_writes_on_a_minority(hosts: Hosts) -> None:
    """The registry may carry these writes, and the only nodes that stored them are then wiped."""
    few = hosts.minority_of_nodes()
    most = [node for node in hosts.cluster.nodes if node not in few]
    await asyncio.gather(*(node.pause() for node in most))
    start = monotonic()
    await sleep(hosts.rng.choice((0.5, 2, WITHOUT_ANCHORS + 2)))
    for node in few:
        node.wipe()
    why = "a majority of nodes is paused:"
    hosts.record.silences += [
        Silence("P2", why, start, monotonic(), ops=list(WRITES)),
        Silence("P4", why, start + WITHOUT_ANCHORS, monotonic()),
    ]
    if hosts.rng.random() < 0.5:
        for node in most:
            node.kill()


@fault
async def pause_the_registry(hosts: Hosts) -> None:
    """With frozen nodes among the rest, only the clients' leases can end the derives."""
    cluster = hosts.cluster
    for node in hosts.minority_of_nodes():
        node.freeze()
    profile = await hosts.load.enrol()
    await asyncio.gather(
        *(each.pause() for each in hosts.rng.sample(cluster.replicas, 3))
    )
    start, why = monotonic(), "the registry has no quorum:"
    seed = hosts.rng.choice(cluster.nodes)
    new = await hosts.load.newcomer(seed, cluster.replicas, profile)
    await hosts.silent("P4", why, cluster.nodes, LEASE + 2)
    hosts.record.silences += [
        Silence("P4", why, start + LEASE, monotonic()),
        Silence(
            "P4", "no first lease without a quorum:", start, monotonic(), [new.via]
        ),
    ]
    hosts.load.forget([new.client])


@fault
async def hold_up_cluster_time(hosts: Hosts) -> None:
    """Lifetimes begin while cluster time stands still, and it then leaps to catch up."""
    cluster = hosts.cluster
    for _ in range(2):
        await asyncio.gather(*(replica.pause() for replica in cluster.replicas))
        await sleep(hosts.rng.uniform(2, 3.5))
        await hosts.load.begin_lifetimes()
        await sleep(0.2)
        for replica in cluster.replicas:
            replica.mend()
        await sleep(2)


@fault
async def set_clocks_ahead(hosts: Hosts) -> None:
    for host in hosts.cluster.nodes + hosts.minority_of_replicas():
        host.set_clocks(wall_offset=3600)
    await sleep(5)


@fault
async def revoke_a_frozen_node_and_its_clients(hosts: Hosts) -> None:
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    victim = rng.choice([cluster.sequencer, rng.choice(cluster.nodes)])
    clients = [
        f"thief-{len(cluster.revoked)}-{way}" for way in ("plain", "agent", "late")
    ]
    routes = await load.add_client(APPS[0], clients[0], True)
    routes += await load.add_client(APPS[0], clients[1], True, victim.region)
    unused = await cluster.issue(APPS[0], clients[2], True)
    for route in [*routes, load.route("blue-plain", victim)]:
        load.spawn(load.stay(route), load.requests)
    await sleep(1.5)
    victim.freeze()
    # It keeps its peers or loses them, but never hears from the registry.
    deaf_to = rng.choice((cluster.replicas, cluster.servers))
    deaf_since = monotonic()
    await cluster.cut((host, victim) for host in deaf_to)
    await cluster.admin("node", "revoke", victim.id)
    now, why = monotonic(), f"{victim.name} is revoked:"
    silences = [Silence("P3", why, now + REVOCATION, inf, [victim.name], ordered=now)]
    silences[0].deaf_since = deaf_since
    for client in clients:
        await cluster.admin("app", "revoke", APPS[0], "--instance", client)
        now, why = monotonic(), f"{client} is revoked:"
        silences.append(
            Silence("P3", why, now + REVOCATION, inf, clients=[client], ordered=now)
        )
    hosts.record.silences += silences
    cluster.nodes.remove(victim)
    cluster.revoked.append(victim)
    joiner = await cluster.add_node(victim.region)
    joiner.start()
    load.add_node(joiner)
    await sleep(now + REVOCATION - monotonic())
    await asyncio.gather(*map(load.sample, cluster.nodes))
    # First leases: for an honest client that knows only the revoked node, and for a revoked one that starts only now.
    new = await load.newcomer(victim)
    seeds = cluster.seeds(victim, rng.choice(([], cluster.replicas)))
    late = await load.add_client(
        APPS[0], clients[2], True, victim.region, seeds, unused
    )
    load.spawn(load.press([new, *late], 4), load.requests)
    # Two pairs of samples: between them the network delivers, late, what it held from before the revocation.
    for _ in range(2):
        await load.sample(victim)
        await sleep(1)
        await load.sample(victim)
        await cluster.cut([])
        victim.mend()
        await sleep(1)
    victim.kill()
    load.forget([victim.name, *clients, new.client])


@fault
async def deliver_old_confirms(hosts: Hosts) -> None:
    """Busy nodes get the answers to earlier rounds, but can start no new one. Those answers must serve no new request."""
    cluster, load = hosts.cluster, hosts.load
    for _ in range(3):
        victims = hosts.rng.sample(cluster.nodes, 2)
        for node in victims * 2:
            load.spawn(load.volleys(load.route("blue-plain", node), 1.5), load.requests)
        load.spawn(load.press(load.at(victims), 2), load.requests)
        await sleep(0.5)
        inward = [(a, b) for a in cluster.servers for b in victims]
        outward = [(a, b) for a in victims for b in cluster.replicas]
        await cluster.cut(inward)
        await sleep(hosts.rng.uniform(0, 0.3))
        await cluster.cut(inward + outward)
        why = "it hears only old confirms:"
        silent = load.spawn(hosts.silent("P4", why, victims, 1.2), load.requests)
        for route in load.at(victims):
            load.spawn(load.act(route), load.requests)
        # The new requests are waiting by the time that the old answers arrive.
        await sleep(0.2)
        await cluster.cut(outward)
        await silent
        await cluster.cut([])
        await sleep(1)


@fault
async def break_links_at_random(hosts: Hosts) -> None:
    """Forwards, acks and confirms are lost under way and sent again, and new clients start meanwhile."""
    cluster, load = hosts.cluster, hosts.load
    pairs = [(a, b) for a in cluster.nodes for b in cluster.servers]
    for _ in range(4):
        new = await load.newcomer(hosts.rng.choice(cluster.nodes))
        load.spawn(load.press([new], 1), load.requests)
        for _ in range(4):
            await cluster.break_links(hosts.rng.sample(pairs, len(pairs) // 4))
            await sleep(hosts.rng.uniform(0.1, 0.6))
        load.forget([new.client])


@fault
async def keep_breaking_the_leaders_links(hosts: Hosts) -> None:
    cluster, leader = hosts.cluster, hosts.cluster.leader
    start, gave_way = monotonic(), inf
    while monotonic() < start + 8:
        await cluster.break_links((leader, other) for other in cluster.servers)
        await sleep(hosts.rng.uniform(0.2, 0.6))
        for replica in cluster.replicas:
            if replica is not leader and await replica.metric("registry_leading"):
                gave_way = min(gave_way, monotonic() - start)
    why = "the leader's links keep breaking:"
    hosts.measured("fail-over", f"{why} seconds until another led", gave_way, most=4)
    vias = [node.name for node in cluster.nodes]
    hosts.record.duties += [
        Duty("fail-over", why, start, monotonic(), vias, ops, 2)
        for ops in (["get"], list(WRITES))
    ]


@fault
async def damage_a_few_values(hosts: Hosts) -> None:
    load, victims = hosts.load, hosts.minority_of_nodes()
    before = [await node.metric("disk_damage_total") for node in victims]
    await hosts.damage_fresh_values(victims)
    start, why = monotonic(), "a few values are damaged:"
    load.spawn(load.press(load.at(victims), 3), load.requests)
    for _ in range(6):
        failed = await hosts.read_frail(victims)
        await sleep(0.4)
    hosts.measured("damage", f"{why} reads that still fail", failed, most=0)
    found = [await n.metric("disk_damage_total") - b for n, b in zip(victims, before)]
    hosts.measured("damage", f"{why} the least count at a node", min(found), least=1)
    vias = [node.name for node in victims]
    duty = Duty("damage", why, start, monotonic(), vias, ["derive"], 2, 1)
    hosts.record.duties.append(duty)


@fault
async def damage_every_running_copy(hosts: Hosts) -> None:
    """No repair can succeed until the nodes with the good copies are back."""
    nodes = hosts.cluster.nodes
    good = hosts.rng.sample(nodes, 2)
    victims = [node for node in nodes if node not in good]
    await hosts.damage_fresh_values(victims)
    for node in good:
        node.kill()
    route = hosts.load.route("red-plain", victims[0])
    for name in FRAIL[:4]:
        await hosts.read_frail(victims)
        hosts.load.spawn(hosts.load.put(route, name, 20), hosts.load.requests)
        await sleep(1)


async def flood(hosts: Hosts, beside: Coroutine[None, None, None]) -> None:
    """Each write has a name of its own, so that no other can explain one that was refused and applied."""
    load = hosts.load
    routes = [r for r in load.routes if r.client in ("red-east", "blue-eu")]
    routes.append(load.route("red-plain", hosts.rng.choice(hosts.cluster.nodes)))
    start, puts = monotonic(), []
    harm = load.spawn(beside, load.requests)
    for wave in range(12):
        for route in routes * (120 if wave == 0 else 10):
            name = f"flood/{MARK}{next(load.numbers)}"
            puts.append(
                (
                    route,
                    name,
                    load.spawn(load.put(route, name, BIG_VALUE), load.requests),
                )
            )
        await sleep(0.25)
    await asyncio.wait([harm, *(task for _, _, task in puts)])
    refused = sum(c.status == 429 for c in hosts.record.calls if c.sent >= start)
    hosts.measured("errors", "requests refused in a flood", refused)
    # What stays would only slow the later faults.
    await asyncio.gather(*(load.delete(route, name) for route, name, _ in puts))


@fault
async def flood_with_writes(hosts: Hosts) -> None:
    async def stall() -> None:
        await sleep(0.75)
        hosts.cluster.sequencer.mend()

    await hosts.cluster.sequencer.pause()
    await flood(hosts, stall())


@fault
async def flood_while_sequencers_fail(hosts: Hosts) -> None:
    """Writes that wait for room, or are under way, meet a new term and broken links."""
    cluster, rng = hosts.cluster, hosts.rng
    pairs = [(a, b) for a in cluster.nodes for b in cluster.nodes]

    async def harm() -> None:
        await sleep(rng.uniform(0.2, 1))
        await cluster.sequencer.lose_power()
        for _ in range(4):
            await sleep(rng.uniform(0.2, 0.8))
            await cluster.break_links(rng.sample(pairs, len(pairs) // 4))

    await flood(hosts, harm())


@fault
async def kill_the_authority(hosts: Hosts) -> None:
    cluster = hosts.cluster
    cluster.authority.kill()
    await sleep(5)
    safe = [(await cluster.status()).get("health") == "safe" for _ in range(5)]
    hosts.measured("status", "SAFE verdicts without an authority", sum(safe), most=0)
    cluster.authority.start()
