"""Grows the cluster by a crowd under load (P6), and measures each node's traffic at the new size (P7)."""

import asyncio
from time import monotonic

from .cluster import REGIONS, Cluster
from .load import MARK, Load
from .record import WRITES, Crowd, Duty, Record, Traffic

MEASUREMENTS, IDLE_SECONDS, LONE_WRITES = 3, 2, 15


async def grow(cluster: Cluster, load: Load, record: Record, size: int) -> None:
    await _join(cluster, load, record, size)
    async with load.quiet():
        # Lifetimes end, and idle links close.
        await asyncio.sleep(5)
        for _ in range(MEASUREMENTS):
            await _measure(cluster, load, record)


async def _join(cluster: Cluster, load: Load, record: Record, size: int) -> None:
    holders, vias = list(cluster.nodes), sorted({route.via for route in load.routes})
    numbers = range(len(holders), size)
    joiners = [await cluster.add_node(number % len(REGIONS)) for number in numbers]
    before = [await node.metric("secrets_sealed_total") for node in holders]
    before += [0] * len(joiners)
    start = monotonic()
    for node in joiners:
        node.start()
        # Asked from its first moment, when it has nothing right to say.
        load.add_node(node)
        await asyncio.sleep(0)
    await cluster.wait_safe()
    end = monotonic()
    after = [await node.metric("secrets_sealed_total") for node in cluster.nodes]
    seals = [now - then for now, then in zip(after, before)]
    record.crowds.append(Crowd(len(joiners), end - start, seals))
    why = f"{len(joiners)} nodes join {len(holders)}:"
    record.duties += [
        Duty("P6 pace", why, start, end, vias, ops, 2, 0.99)
        for ops in (["derive"], ["get"], list(WRITES))
    ]
    print(f"{start:.1f} {why} safe after {end - start:.1f} s", flush=True)
    await asyncio.gather(*map(load.sample, cluster.nodes))


async def _measure(cluster: Cluster, load: Load, record: Record) -> None:
    async def totals() -> tuple[float, dict[str, list[int]]]:
        stored = [sum(node.stored().values()) for node in cluster.nodes]
        return monotonic(), {"sent": await cluster.bytes_sent(), "stored": stored}

    start, first = await totals()
    await asyncio.sleep(IDLE_SECONDS)
    middle, second = await totals()
    # One at a time, so that each has a block of its own and no batching hides what a block costs.
    route = load.route("red-plain", cluster.sequencer)
    for number in range(LONE_WRITES):
        await load.put(route, f"cold/{MARK}{number}", 1000)
    await asyncio.sleep(0.2)
    end, third = await totals()
    for what in first:
        idle = [(b - a) / (middle - start) for a, b in zip(first[what], second[what])]
        # Less what it would have done anyway, or a slow machine would seem to need more for a write.
        writes = [
            (c - b - rate * (end - middle)) / LONE_WRITES
            for b, c, rate in zip(second[what], third[what], idle)
        ]
        record.traffic += [
            Traffic(f"{what} in an idle second", idle),
            Traffic(f"{what} for a write", writes),
        ]
