"""Times a backup and a restore of a development cluster, and the requests that run meanwhile.

usage: python3 -m testing.time_backup KEDGE FOLDER SECRETS

The first run fills FOLDER with that many secrets of 1 KB, and later runs use them again. It needs 8 KB of disk for each.
"""

import contextlib
import json
import os
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from testing.stopwatch import cluster, requests, timed

KEDGE, FOLDER, SECRETS = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
EACH_IMPORT = 250_000


def kedge(profile: str, *arguments: object, given: str = "") -> None:
    command = [KEDGE, "--profile", profile, *map(str, arguments)]
    subprocess.run(command, input=given.encode(), stdout=subprocess.DEVNULL, check=True)


def fill(manifest: dict[str, Any]) -> None:
    limits = ["--max-secrets", 2 * SECRETS, "--max-bytes", 4000 * SECRETS]
    kedge(manifest["admin"], "app", "quota", "demo", *limits)

    def load(first: int) -> None:
        numbers = range(first, min(first + EACH_IMPORT, SECRETS))
        names = (f"service-{it // 40}/secret-{it % 40}" for it in numbers)
        values = json.dumps({name: os.urandom(500).hex() for name in names})
        kedge(
            manifest["apps"]["demo"]["profile"], "import", "--as-is", "-", given=values
        )

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(load, range(0, SECRETS, EACH_IMPORT)))


def main() -> None:
    is_new, scratch = not (FOLDER / "dev").exists(), FOLDER / "scratch"
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(parents=True)
    full, more = scratch / "full", scratch / "more"
    with cluster(KEDGE, FOLDER / "dev") as manifest:
        admin = manifest["admin"]
        if is_new:
            with timed("filling"):
                fill(manifest)
        with requests(manifest), timed("backup"):
            kedge(admin, "backup", "--out", full)
        with timed("increment"):
            kedge(admin, "backup", "--out", more, "--after", full)
    print(f"  {full.stat().st_size} and {more.stat().st_size} bytes")
    with timed("verify"):
        kedge(admin, "backup", "verify", full, more)
    with timed("restore to three nodes"):
        kedge(admin, "restore", full, more, "--dev", scratch / "restored")
    with contextlib.ExitStack() as running, timed("until all three serve"):
        running.enter_context(cluster(KEDGE, scratch / "restored"))
    shutil.rmtree(scratch)


main()
