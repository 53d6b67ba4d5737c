#!/usr/bin/env python3
"""Times a wiped node's copy from three others, beside a plain TCP copy of its files to the same disk.

usage: testing/time_join.py FOLDER SECRETS KEDGE...

The first run fills FOLDER with that many secrets of 1 KB, through the `kedge-lab` beside the first executable. Later runs
use them again. It needs 7 KB of disk for each. The joiner gets three cores.
"""

import contextlib
import os
import shutil
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER, SECRETS = Path(sys.argv[1]).absolute(), sys.argv[2]
KEDGES = [Path(it).absolute() for it in sys.argv[3:]]
CLUSTER = FOLDER / "cluster"
WORKLOAD = Path(__file__).parent / "workloads/harborline.toml"
COUNTS = {"authority": 1, "registry": 3, "node": 4}
SERVERS = [f"{kind}-{at}" for kind, count in COUNTS.items() for at in range(count)]
JOINER = SERVERS[-1]
CORES = ",".join(map(str, sorted(os.sched_getaffinity(0))[-3:]))


def port(server: str) -> int:
    return 23100 + 10 * SERVERS.index(server)


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), stdout=subprocess.DEVNULL, check=True)


@contextlib.contextmanager
def started(kedge: Path, server: str) -> Iterator[int]:
    kind, folder = server.split("-")[0], CLUSTER / server
    shutil.copytree(CLUSTER / "releases", folder / "releases", dirs_exist_ok=True)
    command = ["taskset", "-c", CORES] if server == JOINER else []
    command += [str(kedge), "serve", kind, str(folder / "server.toml")]
    with (
        open(folder / "server.log", "w") as log,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        try:
            yield process.pid
        finally:
            process.kill()


def await_ready(server: str) -> None:
    for _ in range(6000):
        with contextlib.suppress(OSError):
            urllib.request.urlopen(f"http://127.0.0.1:{port(server) + 1}/readyz")
            return
        time.sleep(0.02)
    sys.exit(f"{server} does not serve; see its server.log")


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def report(what: object, size: int, took: float, source: float, joiner: float) -> None:
    print(
        f"{what}: {size / 1e9:.2f} GB in {took:.2f} s; CPU-seconds a GB:",
        f"sources {source * 1e9 / size:.2f}, joiner {joiner * 1e9 / size:.2f}",
        flush=True,
    )


def copy_plainly(files: list[Path], size: int) -> None:
    def send(address: tuple[str, int]) -> float:
        with socket.create_connection(address) as link:
            for file in files:
                with open(file, "rb") as opened:
                    link.sendfile(opened)
        return time.thread_time()

    start, before, buffer = time.monotonic(), time.thread_time(), bytearray(1 << 20)
    with socket.create_server(("127.0.0.1", 0)) as door, ThreadPoolExecutor() as pool:
        sent = pool.submit(send, door.getsockname())
        with door.accept()[0] as link, open(FOLDER / "plain", "wb", 0) as copy:
            while count := link.recv_into(buffer):
                copy.write(memoryview(buffer)[:count])
            os.fsync(copy.fileno())
    took, spent = time.monotonic() - start, time.thread_time() - before
    report("plain TCP", size, took, sent.result(), spent)
    (FOLDER / "plain").unlink()


def time_join(kedge: Path, is_new: bool) -> None:
    data, admin = CLUSTER / JOINER / "data", CLUSTER / "admin.toml"
    run(kedge, "--profile", admin, "release", "allow", "--offline", kedge)
    shutil.rmtree(data, ignore_errors=True)
    with contextlib.ExitStack() as running:
        sources = [running.enter_context(started(kedge, it)) for it in SERVERS[:-1]][
            -3:
        ]
        for server in SERVERS[-4:-1]:
            await_ready(server)
        if is_new:
            sizes = [
                "--secrets",
                SECRETS,
                "--clients",
                2000,
                "--records",
                FOLDER / "records",
            ]
            run(
                kedge.with_name("kedge-lab"),
                "preload",
                WORKLOAD,
                "--cluster",
                CLUSTER,
                *sizes,
            )
        time.sleep(2)
        start, before = time.monotonic(), sum(map(cpu_seconds, sources))
        joiner = running.enter_context(started(kedge, JOINER))
        await_ready(JOINER)
        took = time.monotonic() - start
        spent = sum(map(cpu_seconds, sources)) - before, cpu_seconds(joiner)
    files = list(data.glob("log-*"))
    size = sum(file.stat().st_size for file in files)
    report(kedge, size, took, *spent)
    copy_plainly(files, size)


def main() -> None:
    is_new = not CLUSTER.exists()
    if is_new:
        FOLDER.mkdir(parents=True, exist_ok=True)
        lines = (f"{it.split('-')[0]} a 127.0.0.1:{port(it)}\n" for it in SERVERS)
        (FOLDER / "hosts").write_text("".join(lines))
        run(
            KEDGES[0].with_name("kedge-lab"),
            "layout",
            FOLDER / "hosts",
            "--out",
            CLUSTER,
        )
    for at, kedge in enumerate(KEDGES):
        time_join(kedge, is_new and at == 0)


main()
