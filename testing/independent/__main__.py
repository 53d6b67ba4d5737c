"""Runs a cluster under load and faults, records what its clients see, and checks that against the promises."""

import argparse
import asyncio
import base64
import gc
import random
import shutil
import sys
import tempfile
from pathlib import Path
from time import monotonic

from . import (  # noqa: F401 (they add their faults)
    backups,
    borrowing,
    datagrams,
    decrypts,
    dropping,
    endings,
    logins,
    revocations,
    rights,
    roots,
    rotations,
    shocks,
    together,
    tracing,
    undoing,
)
from .audit import Archive
from .check import EXPIRY_PATIENCE, check
from .cluster import NEWEST_FORMAT, NODE_REGIONS, ROOT, Cluster
from .crowd import grow
from .custody import Custody
from .faults import AT_FORMAT_5, FAULTS, IN_CUSTODY, Hosts
from .kept import Keeper
from .load import LONGEST_TTL, MARK, Load
from .record import Record
from .upgrade import Upgrade


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python3 -m testing.independent", description=__doc__
    )
    add = parser.add_argument
    add(
        "--kedge",
        type=Path,
        default=ROOT / "target/release/kedge",
        help="the executable",
    )
    add(
        "--seconds",
        type=float,
        default=0,
        help="repeat all the faults until this long has passed",
    )
    add(
        "--faults",
        nargs="*",
        choices=FAULTS,
        metavar="NAME",
        help=", ".join(FAULTS),
    )
    add(
        "--part",
        nargs=2,
        type=int,
        default=[1, 1],
        metavar=("N", "OF"),
        help="only this share of the faults, so that several runs can divide them",
    )
    add(
        "--crowd",
        nargs="*",
        type=int,
        default=[15, 50],
        metavar="NODES",
        help="after the faults, grow to each of these sizes (up to 200) at once, and measure the traffic",
    )
    add(
        "--rate",
        type=float,
        default=300,
        help="requests a second, without repeats and read-backs",
    )
    add(
        "--seed",
        type=int,
        default=random.randrange(10**6),
        help="decides the faults' order and targets",
    )
    start = parser.add_mutually_exclusive_group()
    start.add_argument(
        "--custody",
        action="store_true",
        help="three admins, of whom two must sign, and machines with their own keys",
    )
    start.add_argument(
        "--upgrade-from",
        type=Path,
        metavar="KEDGE",
        help="begin with this executable of release 0.6.0 or 0.7.0, and cause the faults first while half upgraded. With no faults: roll forward, back and forward",
    )
    add("--one-region", action="store_true", help="no distance between the servers")
    # Lets a run end on a saturated machine, where `status` is never SAFE. Off, since a fault may then strike a
    # cluster that is still late. Use it beside other heavy work. See journal/an-independent-check.md.
    add(
        "--busy",
        action="store_true",
        help="go on if `status` finds only lateness. The run then fails as late",
    )
    add("--out", type=Path, help="use and keep this new folder")
    add("--recheck", type=Path, metavar="RECORD", help="only check a record.json")
    options = parser.parse_args()
    if options.recheck:
        verdict = check(Record.load(options.recheck))
        print(verdict)
        return verdict.exit_code()
    if not options.kedge.is_file():
        parser.error(
            f"{options.kedge} is missing; run `cargo build --release -p kedge`"
        )
    barred = set() if options.custody else IN_CUSTODY
    if options.faults is None:
        options.faults = [name for name in FAULTS if name not in barred]
    if barred & set(options.faults):
        parser.error(f"{', '.join(barred)} needs --custody")
    part, parts = options.part
    if not 1 <= part <= parts:
        parser.error(
            "--part takes a number from 1 to the count of parts, and that count"
        )
    options.faults = options.faults[part - 1 :: parts]
    sizes = [len(NODE_REGIONS), *options.crowd]
    if sizes != sorted(set(sizes)) or sizes[-1] > 200:
        parser.error(f"--crowd takes rising sizes from {sizes[0] + 1} to 200")
    if options.out and options.out.exists():
        parser.error(f"{options.out} exists; name a new folder")

    folder = (options.out or Path(tempfile.mkdtemp(prefix="independent-"))).absolute()
    folder.mkdir(parents=True, exist_ok=True)
    print(f"seed {options.seed}, in {folder}", flush=True)
    record = Record()
    # A copy, since a build during the run would change the servers' measurement.
    kedge = Path(shutil.copy(options.kedge, folder / "kedge"))
    kind = Custody if options.custody else Cluster
    cluster = kind(kedge, folder, record, options.one_region)
    cluster.is_busy = options.busy
    try:
        asyncio.run(run(cluster, record, options))
        record.leaks += leaks(folder / "cluster", record)
    finally:
        record.save(folder / "record.json")
    verdict = check(record)
    print(verdict)
    if verdict.exit_code() == 0 and not options.out:
        shutil.rmtree(folder)
    return verdict.exit_code()


async def run(cluster: Cluster, record: Record, options: argparse.Namespace) -> None:
    # Full collections of a growing record would stall the clients.
    gc.set_threshold(10_000, 10, 10**9)
    load = Load(cluster, record, random.Random(options.seed + 1), options.rate)
    hosts = Hosts(cluster, load, record, random.Random(options.seed))
    archive = Archive(cluster)
    upgrade = options.upgrade_from and Upgrade(hosts, options.upgrade_from.absolute())

    async def deal(names: list[str]) -> None:
        await hosts.save_disks()
        await asyncio.sleep(2)
        for name in hosts.rng.sample(names, len(names)):
            if cluster.format < NEWEST_FORMAT:
                await upgrade.shuffle()
            await hosts.strike(name)
            calm = asyncio.sleep(hosts.rng.uniform(0.5, 2))
            await asyncio.gather(archive.collect(), calm)

    async with load.running():
        await cluster.start()
        await load.start()
        await datagrams.start(load)
        await Keeper(load).start()
        await rights.start(load)
        audited = monotonic()
        if upgrade and options.faults:
            await upgrade.begin()
            await deal([name for name in options.faults if name not in AT_FORMAT_5])
            await upgrade.finish()
        elif upgrade:
            await upgrade.roll_calmly()
        await together.start(load)
        await asyncio.sleep(2)
        end = monotonic() + options.seconds
        while options.faults:
            await deal(options.faults)
            if monotonic() >= end:
                break
        for size in options.crowd:
            await grow(cluster, load, record, size)
        await load.finish_requests()
        await asyncio.sleep(LONGEST_TTL + EXPIRY_PATIENCE)
        await load.read_back()
        record.trails = await archive.search(audited)


def leaks(folder: Path, record: Record) -> list[str]:
    """The files that show a name, a value or one of some derived keys: disks, their old copies, and logs."""
    answered = (call for call in record.calls if call.keys and call.status == 200)
    keys = [bytes.fromhex(call.keys[0][3])[:15] for call, _ in zip(answered, range(10))]
    # Three offsets, since base64 encodes the same text in three ways.
    plain = [
        *keys,
        *(MARK.encode()[skip : skip + 9] for skip in range(2)),
        MARK.encode()[2:8],
    ]
    needles = [
        form for each in plain for form in (base64.b64encode(each), each.hex().encode())
    ]
    needles += [*keys, MARK.encode()]
    files = (path for path in folder.rglob("*") if path.is_file())
    return [
        str(path)
        for path in files
        for content in [path.read_bytes()]
        if any(needle in content for needle in needles)
    ]


if __name__ == "__main__":
    sys.exit(main())
