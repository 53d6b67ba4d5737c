#!/usr/bin/env python3
"""Times a backup and a restore of a development cluster, and the requests that run meanwhile.

usage: testing/time_backup.py KEDGE FOLDER SECRETS

The first run fills FOLDER with that many secrets of 1 KB, and later runs use them again. It needs 8 KB of disk for each.
"""

import contextlib
import http.client
import json
import os
import shutil
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

KEDGE, FOLDER, SECRETS = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
EACH_IMPORT = 250_000
# A method, a path, a body, and the seconds after which it is late.
REQUESTS = [
    ("POST", "/v1/derive", '{"path": "a"}', 0.25),
    ("GET", "/v1/secrets/service-0/secret-0", None, 2.0),
    ("PUT", "/v1/secrets/written", "x" * 1000, 2.0),
]


def kedge(profile: str, *arguments: object, given: str = "") -> None:
    command = [KEDGE, "--profile", profile, *map(str, arguments)]
    subprocess.run(command, input=given.encode(), stdout=subprocess.DEVNULL, check=True)


@contextlib.contextmanager
def cluster(folder: Path) -> Iterator[dict[str, Any]]:
    command = [KEDGE, "--json", "dev", "--nodes", "3", "--dir", str(folder)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as dev:
        assert dev.stdout
        try:
            yield json.loads(dev.stdout.readline())
        finally:
            dev.terminate()


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.1f} s", flush=True)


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


@contextlib.contextmanager
def requests(manifest: dict[str, Any]) -> Iterator[None]:
    """Each kind of request at each node, one after another."""
    tls = ssl.create_default_context(cafile=manifest["ca"])
    tls.load_cert_chain(manifest["apps"]["demo"]["pem"])
    over = threading.Event()

    def ask(url: str, method: str, path: str, body: str | None) -> list[float]:
        link, waits = http.client.HTTPSConnection(url.split("/")[2], context=tls), []
        while not over.wait(0.002):
            start = time.monotonic()
            link.request(method, path, body)
            answer = link.getresponse()
            answer.read()
            waits.append(
                time.monotonic() - start if answer.status == 200 else float("inf")
            )
        return waits

    with ThreadPoolExecutor(9) as pool:
        urls = [node["url"] for node in manifest["nodes"]]
        asking = [[pool.submit(ask, url, *it[:3]) for url in urls] for it in REQUESTS]
        try:
            yield
        finally:
            over.set()
    for (method, _, _, due), futures in zip(REQUESTS, asking, strict=True):
        waits = [wait for future in futures for wait in future.result()]
        late = sum(wait > due for wait in waits)
        print(
            f"  {method}: {len(waits)} requests, {late} late, slowest {1000 * max(waits):.0f} ms"
        )


def main() -> None:
    is_new, scratch = not (FOLDER / "dev").exists(), FOLDER / "scratch"
    shutil.rmtree(scratch, ignore_errors=True)
    scratch.mkdir(parents=True)
    full, more = scratch / "full", scratch / "more"
    with cluster(FOLDER / "dev") as manifest:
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
        running.enter_context(cluster(scratch / "restored"))
    shutil.rmtree(scratch)


main()
