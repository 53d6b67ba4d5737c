"""Runs keys' lives against a `kedge` executable, or compares its transit with Vault's. Exits with 1 if any differs."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import groupby

from .run import PER_CLUSTER, events_of, live
from .transit import compare
from .world import Differs, new_world

STEPS_BETWEEN_EVENTS = 4
REQUESTS_A_KEY = 200


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("test", choices=["lives", "transit"])
    parser.add_argument("kedge")
    parser.add_argument(
        "--seeds", nargs=2, type=int, required=True, metavar=("FIRST", "COUNT")
    )
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once")
    asked = parser.parse_args()
    (first, count), found, doubts = asked.seeds, 0, 0
    for _, group in groupby(range(first, first + count), lambda it: it // PER_CLUSTER):
        seeds, ended = [*group], dict[int, Exception]()
        with new_world(asked.kedge) as world, ThreadPoolExecutor(asked.jobs) as pool:
            if asked.test == "lives":
                ended = live(
                    world, seeds, events_of(seeds[0]), STEPS_BETWEEN_EVENTS, asked.jobs
                )
            else:
                compared = zip(
                    seeds, pool.map(partial(compare, world, REQUESTS_A_KEY), seeds)
                )
                ended = {
                    seed: Differs("\n".join(it.differences))
                    for seed, it in compared
                    if it.differences
                }
        for seed, error in sorted(ended.items()):
            print(f"{seed} ({type(error).__name__}):\n{error}")
        found += sum(isinstance(it, Differs) for it in ended.values())
        doubts += sum(not isinstance(it, Differs) for it in ended.values())
        print(
            f"{found} of {seeds[-1] - first + 1} seeds differ, and {doubts} ended in doubt",
            flush=True,
        )
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
