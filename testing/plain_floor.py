#!/usr/bin/env python3
"""How many derives of the lab's plain clients would be late in a workload's cuts of Europe, with faultless servers.

Those refuse from a cut's first moment, and take no time but round trips. See journal/the-floor-of-plain-clients.md.
"""

import argparse
import heapq
import random
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ON_TIME = 0.25
# A quorum check in Europe and in either American region, and the round trips from Europe to those.
HOME_CHECK, FAR_CHECK, TRIPS = 0.080, 0.065, (0.080, 0.140)
# As in testing/lab/src/caller/plain.rs.
STAY_AWAY, RETRY_PAUSE, DIALS = 5.0, 0.020, 2
KINDS = {"simple": "plain_share", "steady": "steady_share", "proxied": "proxied_share"}
TRIALS = 5000


@dataclass
class Refuge:
    since: float
    trip: float
    # When each connection is next idle, and when each turn to dial is next free.
    connections: list[float] = field(default_factory=list)
    dials: list[float] = field(default_factory=lambda: [0.0] * DIALS)

    def is_busy(self, now: float) -> bool:
        return not self.connections or self.connections[0] > now

    def answer(self, now: float) -> float:
        if self.is_busy(now):
            now = max(now, self.dials[0])
        if self.is_busy(now):
            now += 2 * self.trip
            heapq.heapreplace(self.dials, now)
        else:
            heapq.heappop(self.connections)
        heapq.heappush(self.connections, now + self.trip + FAR_CHECK)
        return now + self.trip + FAR_CHECK


def requests(workload: dict[str, Any]) -> Iterator[tuple[float, bool]]:
    """One client's: when each is due, and whether it is a derive."""
    end = 0.0
    for phase in workload["phase"]:
        now, end = end, end + phase["seconds"]
        rate = sum(it for key, it in phase.items() if key.endswith("_per_s"))
        while (now := now + random.expovariate(rate / workload["clients"])) < end:
            yield now, random.random() < phase["derive_per_s"] / rate


def late(workload: dict[str, Any], kind: str) -> int:
    faults = [it for it in workload["fault"] if it["do"] == "partition"]
    cuts = [(it["at_s"], it["at_s"] + it["for_s"]) for it in faults]
    count, refuge = 0, None
    for due, is_derive in requests(workload):
        if refuge and kind == "simple" and due > refuge.since + STAY_AWAY:
            refuge = None
        cut = next((at for at, end in cuts if at - HOME_CHECK < due < end), None)
        if not refuge and cut is not None:
            trip = TRIPS[0] if kind == "steady" else random.choice(TRIPS)
            refuge = Refuge(max(due, cut) + RETRY_PAUSE, trip)
        if refuge:
            answered = refuge.answer(max(due, refuge.since))
            count += is_derive and answered - due > ON_TIME
    return count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    workload = tomllib.loads(parser.parse_args().workload.read_text())
    random.seed(1)
    for kind, share in KINDS.items():
        each = sum(late(workload, kind) for _ in range(TRIALS)) / TRIALS
        clients = workload["clients"] * workload.get(share, 0) / 3
        print(
            f"{kind}: {each:.2f} for each client that is cut off, {each * clients:.0f} in all"
        )


if __name__ == "__main__":
    main()
