"""Nodes that read through others, since they are new or behind."""

import json
from asyncio import gather, sleep
from contextlib import suppress
from email.utils import formatdate
from time import monotonic, time

from .faults import BIG_VALUE, Hosts, at_format_5
from .load import MARK
from .shocks import chase
from .wire import BROKEN, Route

# The lasting secrets have ended by then.
TWO_DAYS = 2 * 86_400


async def read_by_a_fast_clock(routes: list[Route], seconds: float) -> list[str]:
    """Each answer's reason, or else its code. Empty if it gave the secret."""
    answers, end = [], monotonic() + seconds
    while monotonic() < end:
        date = {"Date": formatdate(time() + TWO_DAYS, usegmt=True)}
        for route in routes:
            with suppress(*BROKEN):
                body = await route.fetch(f"/v1/secrets/lasting/{MARK}0", date)
                error = {} if body.startswith(MARK.encode()) else json.loads(body)
                answers.append(error.get("reason") or error.get("code", ""))
        await sleep(0.1)
    return answers


@at_format_5
async def borrow_reads_beside_a_stale_lender(hosts: Hosts) -> None:
    """The nearest member has no clock, and hears only the borrower."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    region, borrowed = rng.randrange(1, 3), 0
    borrower, lender = rng.sample([n for n in cluster.nodes if n.region == region], 2)
    routes = [load.route("red-plain", node) for node in (borrower, cluster.sequencer)]
    bulk = [f"copied/{MARK}{number}" for number in range(300)]
    for start in range(0, len(bulk), 50):
        await gather(*(load.put(routes[1], n, BIG_VALUE) for n in bulk[start:][:50]))
    answers = []
    for deaf in ([], [lender]):
        chase(hosts, 6)
        for node in deaf:
            node.freeze()
        await cluster.cut(
            (a, b) for a in cluster.servers for b in deaf if a is not borrower
        )
        borrower.wipe()
        borrower.start()
        load.spawn(load.press(load.at([borrower]), 6), load.requests)
        answers += await read_by_a_fast_clock(routes, 6)
        borrowed += await borrower.metric("reads_borrowed_total")
    hosts.measured("goes on", "reads that an emptied node borrowed", borrowed, least=1)
    refusals = "clocks_disagree", "unavailable", "overloaded"
    given = sum(answer not in refusals for answer in answers)
    hosts.measured("veto", "answers to a clock past the lifetime", given, most=0)
    hosts.measured("veto", "vetoes", answers.count("clocks_disagree"), least=1)
    await hosts.mend()
    await gather(*(load.delete(routes[1], name) for name in bulk))
