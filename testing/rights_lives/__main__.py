"""Runs seeded sequences of orders against a `kedge` executable, and exits with 1 if any differs from the manual."""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from .draw import draw
from .life import Outcome, live, shrink


def run_seed(kedge: str, shrinks: bool, seed: int) -> Outcome:
    outcome = live(kedge, steps := draw(seed))
    return shrink(kedge, steps, outcome) if shrinks and outcome.kind else outcome


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kedge")
    parser.add_argument(
        "--seeds", nargs=2, type=int, required=True, metavar=("FIRST", "COUNT")
    )
    parser.add_argument("--jobs", type=int, default=6, help="how many run at once")
    parser.add_argument(
        "--shrink", action="store_true", help="shorten those that differ"
    )
    parser.add_argument("--verbose", action="store_true", help="print every sequence")
    asked = parser.parse_args()
    seeds, counts = range(asked.seeds[0], sum(asked.seeds)), Counter[str]()
    found = doubts = 0
    with ProcessPoolExecutor(asked.jobs) as pool:
        outcomes = pool.map(partial(run_seed, asked.kedge, asked.shrink), seeds)
        for seed, it in zip(seeds, outcomes):
            if it.kind or it.is_in_doubt or asked.verbose:
                print("\n    ".join([f"seed {seed}", *it.story]), flush=True)
            found, doubts = found + bool(it.kind), doubts + it.is_in_doubt
            counts += it.counts
    for name, count in sorted(counts.items()):
        print(f"{count:9,} {name}")
    print(f"{found} of {len(seeds)} sequences differ, and {doubts} ended in doubt")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
