"""Faults the size of a region or of a majority, and faults timed against a write's one round trip."""

import asyncio
import signal
from asyncio import sleep
from time import monotonic

from .faults import BIG_VALUE, WITHOUT_ANCHORS, Hosts, at_format_5, fault
from .host import Host
from .load import APPS, MARK
from .record import WRITES, Silence

# The documents' longest waits are under 2 s. The rest is for a busy machine.
NO_LONG_GAP = {"derive": 2.0, "get": 3.0, "put": 3.0}
# More than the 64 MiB of blocks that a node keeps for its peers.
MISSED_WRITES = 1200


def names(hosts: list[Host]) -> list[str]:
    return [host.name for host in hosts]


def chase(hosts: Hosts, seconds: float) -> None:
    load = hosts.load
    for route in load.agents_of(APPS[1]):
        load.spawn(load.chase(route, seconds), load.requests)


@fault
async def change_the_leader_in_mid_write(hosts: Hosts) -> None:
    """A far region has acknowledged writes of whose commit the leader never hears."""
    cluster, rng = hosts.cluster, hosts.rng
    for _ in range(3):
        leader = cluster.leader
        chase(hosts, 3)
        await sleep(rng.uniform(0.5, 1))
        deaf = [each for each in cluster.replicas if each.region == leader.region]
        deaf = rng.choice(([leader], deaf))
        if rng.random() < 0.5:
            for replica in deaf:
                replica.freeze()
        others = [each for each in cluster.replicas if each not in deaf]
        await cluster.cut((a, b) for a in others for b in deaf)
        await sleep(rng.uniform(0.05, 0.4))
        ending = rng.choice(("hears", "killed", "rolled back", "paused", "deaf"))
        if ending in ("killed", "rolled back"):
            leader.kill()
        if ending == "rolled back":
            await leader.restore_disk("old")
        if ending == "paused":
            await leader.pause()
        if ending != "deaf":
            await cluster.cut([])
        await sleep(1.5)
        await cluster.cut([])
        for replica in cluster.replicas:
            replica.mend()
        await sleep(1)
        await cluster.wait_safe()


@fault
async def stutter_between_regions(hosts: Hosts) -> None:
    """Blocks, acks, offers and confirms overtake each other, with no cut long enough for a fail-over."""
    cluster, rng = hosts.cluster, hosts.rng
    chase(hosts, 6)
    end = monotonic() + 6
    while monotonic() < end:
        region, group = rng.randrange(3), rng.choice((cluster.nodes, cluster.replicas))
        inside = [each for each in group if each.region == region]
        pairs = [(a, b) for a in cluster.servers for b in inside if a not in inside]
        await cluster.cut(rng.choice((pairs, [(b, a) for a, b in pairs])))
        await sleep(rng.uniform(0.05, 0.28))


@fault
async def lose_the_writers_region_in_mid_write(hosts: Hosts) -> None:
    """What that region acknowledged must be elsewhere too."""
    cluster = hosts.cluster
    chase(hosts, 4)
    await sleep(hosts.rng.uniform(0.5, 1))
    region = hosts.rng.randrange(3)
    lost = [host for host in cluster.servers if host.region == region]
    others = [host for host in cluster.servers if host not in lost]
    await cluster.cut((a, b) for a in lost for b in others)
    await sleep(hosts.rng.uniform(0, 0.4))
    await asyncio.gather(*(host.pause() for host in lost))
    for host in lost:
        host.wipe()
    await cluster.break_links((a, b) for a in lost for b in others)
    await cluster.cut([])
    await sleep(3)


@fault
async def cut_a_minority_from_its_peers(hosts: Hosts) -> None:
    """Every node still reaches the registry."""
    cluster, rng = hosts.cluster, hosts.rng
    few = rng.choice((hosts.minority_of_nodes(), rng.sample(cluster.nodes, 3)))
    most = [node for node in cluster.nodes if node not in few]
    await cluster.isolate(few, among=cluster.nodes)
    start, why = monotonic(), "a minority is cut from its peers:"
    await sleep(WITHOUT_ANCHORS)
    await hosts.silent("P4", why, few, 5)
    hosts.goes_on(why, start, names(most), NO_LONG_GAP)


@fault
async def roll_back_most_nodes(hosts: Hosts) -> None:
    """The current nodes go on, and the others are asked while they copy."""
    nodes, rng = hosts.cluster.nodes, hosts.rng
    most = rng.sample(nodes, len(nodes) // 2 + 1)
    current = [node for node in nodes if node not in most]
    for node in most:
        node.kill()
    await asyncio.gather(*(node.restore_disk("old") for node in most))
    start, why = monotonic(), "most nodes are rolled back:"
    for node in most:
        node.start()
    hosts.load.spawn(hosts.load.press(hosts.load.at(nodes), 4), hosts.load.requests)
    await sleep(6)
    hosts.goes_on(why, start, names(current), {"derive": 2, "get": 5})


@fault
async def fill_most_disks(hosts: Hosts) -> None:
    """For longer than a node serves without proof of a majority."""
    nodes = hosts.cluster.nodes
    for node in hosts.rng.sample(nodes, len(nodes) // 2 + 1):
        node.fill_disk()
    start, why = monotonic(), "most disks are full:"
    await sleep(WITHOUT_ANCHORS + 2)
    silence = Silence("P2", why, start, monotonic(), ops=list(WRITES))
    hosts.record.silences.append(silence)
    hosts.goes_on(why, start, names(nodes), {"derive": 2})


@fault
async def leave_a_region_far_behind(hosts: Hosts) -> None:
    """Its nodes catch up under load, with overwrites and deletes to miss, while they or their sources die."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    region = rng.randrange(1, 3)
    behind = [node for node in cluster.nodes if node.region == region]
    sources = [node for node in cluster.nodes if node not in behind]
    route = load.route("red-plain", sources[0])
    bulk = [f"bulk/{MARK}{number}" for number in range(60)]
    await asyncio.gather(*(load.put(route, name, 20) for name in bulk))
    await cluster.isolate(behind)
    for _ in range(MISSED_WRITES // len(bulk)):
        await asyncio.gather(*(load.put(route, name, BIG_VALUE) for name in bulk))
    await asyncio.gather(*(load.delete(route, name) for name in bulk[::2]))
    await cluster.break_links((a, b) for a in cluster.servers for b in behind)
    await cluster.break_links((b, a) for a in cluster.servers for b in behind)
    await cluster.cut([])
    load.spawn(load.press(load.at(behind), 5), load.requests)
    for _ in range(3):
        await sleep(rng.uniform(0.2, 1.2))
        victim = rng.choice([*behind, rng.choice(sources)])
        victim.kill()
        victim.start()
    await cluster.wait_safe()
    for node in behind:
        await load.list(load.route("red-plain", node), "", 1000)
        for op in ("get", "previous"):
            own = load.route("red-plain", node)
            await asyncio.gather(*(load.read(own, op, name) for name in bulk))
    await asyncio.gather(*(load.delete(route, name) for name in bulk[1::2]))


@fault
async def cut_all_power_in_mid_write(hosts: Hosts) -> None:
    servers = hosts.cluster.servers
    chase(hosts, 3)
    await sleep(hosts.rng.uniform(0.5, 1))
    await hosts.load.burst()
    await sleep(hosts.rng.uniform(0.1, 0.4))
    for host in servers:
        host.signal(signal.SIGSTOP)
    lost = await asyncio.gather(*(host.lose_power() for host in servers))
    hosts.measured("P2", "unsynced writes that a power loss undid", sum(lost))


@fault
async def stall_most_disks_and_cut_their_power(hosts: Hosts) -> None:
    nodes = hosts.cluster.nodes
    most = hosts.rng.sample(nodes, len(nodes) // 2 + 1)
    for node in most:
        node.stall_disk()
    start, why = monotonic(), "most disks don't sync:"
    await sleep(3)
    lost = await asyncio.gather(*(node.lose_power() for node in most))
    hosts.record.silences.append(
        Silence("P2", why, start, monotonic(), ops=list(WRITES))
    )
    hosts.measured("P2", f"{why} writes that a power loss undid", sum(lost))


@fault
async def clone_nodes(hosts: Hosts) -> None:
    """Both boots of each are asked. The first may have no clock, and hear nothing of the second."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    originals = hosts.some(cluster.nodes, cluster.sequencer, 2)
    twins = [await cluster.clone(node) for node in originals]
    chase(hosts, 7)
    await sleep(1)
    for twin in twins:
        twin.start()
        load.add_node(twin)
    deaf = rng.sample(originals, rng.randrange(3))
    for node in deaf:
        node.freeze()
    await cluster.cut((a, b) for a in cluster.replicas for b in deaf)
    start = monotonic()
    await load.press(load.at(originals + twins), 8)
    hosts.goes_on("nodes are cloned:", start, names(twins), {"get": 7})
    load.forget(names(twins))
    for host in originals + twins:
        host.kill()


async def lose_two_replicas(hosts: Hosts) -> tuple[list[Host], list[Host]]:
    """With their region's nodes. Returns those replicas and the others, once the first have lost their votes."""
    cluster, region = hosts.cluster, hosts.rng.randrange(2)
    side = [host for host in cluster.servers if host.region == region]
    lost = [each for each in cluster.replicas if each in side]
    harm = hosts.rng.choice(("cut", "frozen", "killed"))
    if harm == "frozen":
        for host in side:
            host.freeze()
    if harm == "killed":
        for replica in lost:
            replica.kill()
        # Until their links have closed.
        await sleep(0.2)
    await cluster.isolate(side)
    # They are demoted after 1 s if they were killed, and after 10 s of silence.
    await sleep(4 if harm == "killed" else 13)
    return lost, [each for each in cluster.replicas if each not in side]


@fault
async def lose_a_region_and_then_restart_replicas(hosts: Hosts) -> None:
    cluster, rng = hosts.cluster, hosts.rng
    lost, left = await lose_two_replicas(hosts)
    start, why = monotonic(), "a region is lost, and replicas restart:"
    chase(hosts, 8)
    for victim, rolls_back in zip(rng.sample(left, 2), (True, False)):
        victim.kill()
        if rolls_back:
            await victim.restore_disk("old")
        victim.start()
        await sleep(5)
    region = lost[0].region
    far = [node for node in cluster.nodes if node.region != region]
    hosts.goes_on(why, start, names(far), {"get": 4, "put": 4})
    near = [node.name for node in cluster.nodes if node.region == region]
    hosts.record.silences.append(Silence("P4", why, start, monotonic(), near))
    if rng.random() < 0.5:
        lost[0].kill()
        await lost[0].restore_disk("old")


@fault
async def roll_back_the_last_voters(hosts: Hosts) -> None:
    """After a region's loss, the power fails and two of the three voters go back. One disk has the last commits."""
    cluster, rng = hosts.cluster, hosts.rng
    _, left = await lose_two_replicas(hosts)
    chase(hosts, 3)
    await sleep(rng.uniform(0.5, 1.5))
    victims = rng.sample(left, 2)
    if rng.random() < 0.5:
        # Two voters alone must commit nothing, since both may be rolled back.
        await next(each for each in left if each not in victims).pause()
        await sleep(1)
    dead = rng.choice((victims, cluster.replicas, cluster.servers))
    for host in dead:
        host.signal(signal.SIGSTOP)
    for host in dead:
        host.kill()
    await asyncio.gather(*(host.restore_disk("old") for host in victims))


@fault
async def set_every_clock_a_month_ahead(hosts: Hosts) -> None:
    await hosts.load.begin_lifetimes()
    await sleep(0.5)
    for host in hosts.cluster.servers:
        host.set_clocks(wall_offset=31 * 86_400)
    start = monotonic()
    await sleep(5)
    vias = names(hosts.cluster.nodes)
    hosts.goes_on("every clock is ahead:", start, vias, NO_LONG_GAP)


@fault
async def do_everything_at_once(hosts: Hosts) -> None:
    """Each harm strikes while the cluster is still healing from the last. Only one minority of disks goes back."""
    cluster, rng = hosts.cluster, hosts.rng
    frail = rng.sample(cluster.nodes, 3) + rng.sample(cluster.replicas, 2)
    chase(hosts, 20)
    end = monotonic() + 20
    while monotonic() < end:
        host = rng.choice(rng.choice((cluster.nodes, cluster.replicas)))
        region = [each for each in cluster.servers if each.region == host.region]
        harm = rng.choice(
            ("restart", "roll back", "pause", "freeze", "region", "deaf", "mend") * 2
            + ("mend",) * 3
        )
        if harm == "roll back":
            host = rng.choice(frail)
            host.kill()
            await host.restore_disk("old")
        if harm in ("restart", "roll back"):
            host.kill()
            host.mend()
        elif harm == "pause":
            await host.pause()
        elif harm == "freeze":
            host.freeze()
        elif harm == "region":
            await cluster.isolate(region)
        elif harm == "deaf":
            await cluster.cut((a, host) for a in cluster.servers)
        else:
            await cluster.cut([])
            for each in cluster.servers:
                each.mend()
        await sleep(rng.choice((0.05, 0.3, 0.6, 1.5)))


@fault
async def roll_back_the_registry_and_recover(hosts: Hosts) -> None:
    """In mid-write, so that some writes are acknowledged whose blocks only the key nodes still have."""
    cluster, rng = hosts.cluster, hosts.rng
    chase(hosts, 3)
    await sleep(rng.uniform(0.5, 1.5))
    for replica in cluster.replicas:
        replica.signal(signal.SIGSTOP)
    for host in cluster.replicas + rng.choice(([], hosts.minority_of_nodes())):
        host.kill()
        await host.restore_disk("old")
    for replica in cluster.replicas:
        replica.start()
    await sleep(3)
    await cluster.admin("recover")


@at_format_5
async def mount_old_copies_everywhere(hosts: Hosts) -> None:
    """Only the replicas' notes can tell. With the true folders back, no admin is needed."""
    cluster = hosts.cluster
    for host in cluster.servers:
        host.signal(signal.SIGSTOP)
    for host in cluster.servers:
        host.kill()
        await host.save_disk("good")
        await host.mount_disk("old")
    for host in cluster.servers:
        host.mend()
    await hosts.silent("P2", "every folder is an old copy:", cluster.nodes, 6)
    for host in cluster.servers:
        host.kill()
    await asyncio.gather(*(host.mount_disk("good") for host in cluster.servers))
