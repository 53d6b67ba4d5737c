"""Members that the registry drops for their silence."""

from asyncio import gather, sleep
from time import monotonic

from .cluster import REGIONS
from .faults import Hosts, at_format_5
from .host import Host
from .record import Silence
from .shocks import chase, names

FLOOR = "node", "minimum", "3"


async def drop_in_waves(hosts: Hosts, sizes: tuple[int, ...]) -> list[Host]:
    """Leaves one node in each region, and returns those. Others that still run are asked throughout."""
    cluster, rng = hosts.cluster, hosts.rng
    rest = [
        rng.choice([node for node in cluster.nodes if node.region == region])
        for region in range(len(REGIONS))
    ]
    doomed = [node for node in cluster.nodes if node not in rest]
    rng.shuffle(doomed)
    harm = rng.choice(("killed", "paused", "cut off", "frozen"))
    for size in sizes:
        chase(hosts, 8)
        await sleep(rng.uniform(0.5, 1))
        lost = doomed[:size]
        if harm == "killed":
            await gather(*(node.lose_power() for node in lost))
        elif harm == "paused":
            await gather(*(node.pause() for node in lost))
        else:
            for node in lost * (harm == "frozen"):
                node.freeze()
            await cluster.isolate(lost)
        start = monotonic()
        await sleep(9)
        why = f"{size} members are {harm}:"
        hosts.record.silences.append(
            Silence("P4", why, start, monotonic(), names(lost))
        )
    listed = (await cluster.status()).get("nodes")
    members = {node["id"] for node in listed or [] if node["state"] != "waiting"}
    dropped = [node for node in doomed if listed and node.id not in members]
    hosts.measured("P2", f"{why} dropped", len(dropped))
    # So the rest alone must have every write.
    for node in rng.choice(([], dropped)):
        node.wipe()
    return rest


async def keep_silent_members(hosts: Hosts) -> None:
    await hosts.mend()
    await hosts.cluster.wait_safe()
    await hosts.cluster.admin(*FLOOR)


@at_format_5
async def drop_most_nodes_at_once(hosts: Hosts) -> None:
    """The drop must wait if they alone have a write."""
    await hosts.cluster.admin(*FLOOR, "--drop-silent")
    await drop_in_waves(hosts, (4,))
    await keep_silent_members(hosts)


@at_format_5
async def drop_most_nodes_in_two_waves(hosts: Hosts) -> None:
    await hosts.cluster.admin(*FLOOR, "--drop-silent")
    start = monotonic()
    rest = await drop_in_waves(hosts, (3, 4))
    gaps = {"derive": 2.0, "get": 4.0, "put": 4.0}
    hosts.goes_on("most nodes go in two waves:", start, names(rest), gaps)
    await keep_silent_members(hosts)
