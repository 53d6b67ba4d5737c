"""Runs sequences against a `kedge` executable, and exits with 1 if any differs from the model."""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from .cluster import Cluster, started
from .life import run, shrink
from .steps import draw

# A backup holds every app, so a cluster is replaced before it grows large.
PER_CLUSTER = 250


def differs(cluster: Cluster, shrinks: bool, given: str) -> bool:
    find = run(cluster, draw(int(given)) if given.isdigit() else given)
    if find:
        find = shrink(cluster, find) if shrinks else find
        lines = [f"{given} ({find.kind})", find.sequence, *find.differences.split("\n")]
        print("\n    ".join(lines) + "\n", end="", flush=True)
    return bool(find)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kedge")
    parser.add_argument(
        "sequences", nargs="*", help="a seed, or steps such as 'put a; delete a'"
    )
    parser.add_argument(
        "--seeds", nargs=2, type=int, default=[0, 0], metavar=("FIRST", "COUNT")
    )
    parser.add_argument("--jobs", type=int, default=8, help="how many run at once")
    parser.add_argument(
        "--shrink", action="store_true", help="shorten those that differ"
    )
    asked = parser.parse_intermixed_args()
    first, count = asked.seeds
    given = asked.sequences + [str(it) for it in range(first, first + count)]
    if not given:
        parser.error("give sequences, or --seeds")
    found = 0
    for at in range(0, len(given), PER_CLUSTER):
        batch = given[at : at + PER_CLUSTER]
        with started(asked.kedge) as cluster, ThreadPoolExecutor(asked.jobs) as pool:
            found += sum(pool.map(partial(differs, cluster, asked.shrink), batch))
        print(f"{found} of {at + len(batch)} sequences differ", flush=True)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
