"""Causes random disasters on a real cluster under load, and looks for a wrong answer that the trust model does not allow."""

import argparse
import asyncio
import json
import random
import shutil
import sys
import tempfile
from dataclasses import asdict
from pathlib import Path

from ..cluster import ROOT, Cluster
from ..record import Record
from .clients import Clients
from .hosts import Hosts
from .judge import judge

RATE = 80


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m testing.independent.disasters", description=__doc__
    )
    parser.add_argument("--kedge", type=Path, default=ROOT / "target/release/kedge")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--count", type=int, default=8, help="disasters in a row")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="disasters-"))
    print(f"seed {options.seed}, in {folder}", flush=True)
    record, rng = Record(), random.Random(options.seed)
    kedge = Path(shutil.copy(options.kedge, folder / "kedge"))
    cluster = Cluster(kedge, folder, record, one_region=rng.random() < 0.3)
    clients = Clients(cluster, record, random.Random(options.seed + 1), RATE)
    hosts = Hosts(cluster, clients, rng)
    asyncio.run(run(hosts, options.count))
    record.save(folder / "record.json")
    story = [asdict(disaster) for disaster in hosts.disasters]
    (folder / "disasters.json").write_text(json.dumps(story))
    verdict = judge(record, hosts.disasters)
    print(
        *(line for line in str(verdict).split("\n") if "untested" not in line), sep="\n"
    )
    if verdict.exit_code() == 0:
        shutil.rmtree(folder)
    return verdict.exit_code()


async def run(hosts: Hosts, count: int) -> None:
    async with hosts.clients.running():
        await hosts.start()
        for _ in range(count):
            await hosts.cause_one()


if __name__ == "__main__":
    sys.exit(main())
