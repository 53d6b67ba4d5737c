"""What the hosts do. Each fault stays within the trust model, and says which requests it must silence."""

import asyncio
import random
import signal
from asyncio import sleep
from collections.abc import Awaitable, Callable
from math import inf
from time import monotonic

from .cluster import REGIONS, Cluster
from .host import Host
from .load import APPS, Load
from .record import WRITES, Record, Silence, Span

REVOCATION, LEASE = 10, 8
# A node that has seen no anchor for 8 s stops. The rest is for anchors that were under way, on a busy machine.
WITHOUT_ANCHORS = 10

Fault = Callable[["Hosts"], Awaitable[None]]
FAULTS: dict[str, Fault] = {}


def fault(strike: Fault) -> Fault:
    FAULTS[strike.__name__] = strike
    return strike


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
        await cluster.cut([])
        for host in cluster.servers:
            host.mend()
        mended = monotonic()
        await sleep(1)
        await cluster.wait_safe()
        span.end = monotonic()
        print(
            f"{span.start:.1f} {name}: safe {span.end - mended:.1f} s after its end",
            flush=True,
        )
        await asyncio.gather(*map(self.load.sample, cluster.nodes))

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
    await hosts.silent("P2", "every node is rolled back:", nodes, 5)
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
    await asyncio.gather(
        *(each.pause() for each in hosts.rng.sample(cluster.replicas, 3))
    )
    start, why = monotonic(), "the registry has no quorum:"
    await hosts.silent("P4", why, cluster.nodes, LEASE + 2)
    hosts.record.silences.append(Silence("P4", why, start + LEASE, monotonic()))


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
    clients = [f"thief-{len(cluster.revoked)}-{way}" for way in ("plain", "agent")]
    routes = await load.add_client(APPS[0], clients[0], True)
    routes += await load.add_client(APPS[0], clients[1], True, victim.region)
    for route in [*routes, load.route("blue-plain", victim)]:
        load.spawn(load.stay(route), load.requests)
    await sleep(1.5)
    victim.freeze()
    # It keeps its peers or loses them, but never hears from the registry.
    deaf_to = rng.choice((cluster.replicas, cluster.servers))
    await cluster.cut((host, victim) for host in deaf_to)
    await cluster.admin("node", "revoke", victim.id)
    now, why = monotonic(), f"{victim.name} is revoked:"
    silences = [Silence("P3", why, now + REVOCATION, inf, [victim.name], ordered=now)]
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
    # Two pairs of samples: between them the network delivers, late, what it held from before the revocation.
    for _ in range(2):
        await load.sample(victim)
        await sleep(1)
        await load.sample(victim)
        await cluster.cut([])
        victim.mend()
        await sleep(1)
    victim.kill()
    load.forget([victim.name, *clients])
    cluster.agents[-1].terminate()
