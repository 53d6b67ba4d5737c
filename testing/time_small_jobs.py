#!/usr/bin/env python3
"""Times small jobs beside more and more data, on a development cluster of one node.

usage: testing/time_small_jobs.py KEDGE SECRETS:VERSIONS...

For each pair it fills the cluster to that many small secrets, and a signing key to that many versions.
"""

import http.client
import json
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

KEDGE = sys.argv[1]
EACH_IMPORT = 100_000


class Bench:
    def __init__(self, folder: Path, manifest: dict[str, Any]) -> None:
        self.folder, self.secrets, self.versions = folder, 0, 1
        self.admin, self.app = manifest["admin"], manifest["apps"]["demo"]["profile"]

    def vault(self, route: str, body: dict[str, str]) -> Any:
        link = http.client.HTTPConnection("localhost")
        with socket.socket(socket.AF_UNIX) as link.sock:
            link.sock.connect(str(self.folder / "agent"))
            link.request("POST", f"/v1/transit/{route}", json.dumps(body))
            answer = link.getresponse()
            said = answer.read()
        assert answer.status in (200, 204), said
        return json.loads(said or "{}").get("data")

    def fill(self, secrets: int, versions: int) -> None:
        def load(first: int) -> None:
            numbers = range(first, min(first + EACH_IMPORT, secrets))
            values = json.dumps({f"many/{it}": "old" for it in numbers})
            kedge(self.app, "import", "--as-is", "-", given=values)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(load, range(self.secrets, secrets, EACH_IMPORT)))
        for _ in range(self.versions, versions):
            self.vault("keys/k/rotate", {})
        self.secrets, self.versions = secrets, versions

    def report(self) -> None:
        full, more = (self.folder / f"{it}-{self.secrets}" for it in ("full", "more"))
        kedge(self.admin, "backup", "--out", full)
        time.sleep(5)
        moment = int(time.time())
        time.sleep(3)
        kedge(self.app, "put", "many/7", given=str(moment))

        def plan() -> None:
            line = ["--json", "rollback", "many/", "--to", moment, "--dry-run"]
            planned = json.loads(kedge(self.app, *line))["secrets"]
            assert [it["name"] for it in planned] == ["many/7"]

        def export() -> None:
            since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(moment))
            lines = kedge(self.admin, "audit", "export", "--since", since)
            assert lines.count(b'"event":"put"') == 1

        message = {"input": "AAAA"}
        signed = {"signature": self.vault("sign/k", message)["signature"], **message}

        def verify() -> None:
            assert self.vault("verify/k", signed)["valid"]

        time.sleep(2)
        increment = ["backup", "--out", more, "--after", full]
        print(
            f"{self.secrets} secrets, {self.versions} versions, in ms:",
            f"export {median_ms(export, 3):.0f},",
            f"sign {median_ms(lambda: self.vault('sign/k', message), 51):.2f},",
            f"verify {median_ms(verify, 51):.2f},",
            f"plan {median_ms(plan, 1):.0f},",
            f"increment {median_ms(lambda: kedge(self.admin, *increment), 1):.0f}",
            f"({more.stat().st_size} bytes after {full.stat().st_size})",
            flush=True,
        )
        full.unlink()


def kedge(profile: str, *arguments: object, given: str = "") -> bytes:
    command = [KEDGE, "--profile", profile, *map(str, arguments)]
    return subprocess.check_output(command, input=given.encode())


def median_ms(job: Callable[[], object], times: int) -> float:
    def once() -> float:
        start = time.monotonic()
        job()
        return 1000 * (time.monotonic() - start)

    return statistics.median(once() for _ in range(times))


def main() -> None:
    with ExitStack() as running:

        def start(*arguments: object) -> subprocess.Popen[bytes]:
            command = [KEDGE, *map(str, arguments)]
            process = subprocess.Popen(command, stdout=subprocess.PIPE)
            running.enter_context(process)
            running.callback(process.terminate)
            return process

        folder = Path(running.enter_context(tempfile.TemporaryDirectory()))
        dev = start("--json", "dev", "--nodes", 1, "--dir", folder / "dev")
        assert dev.stdout
        bench = Bench(folder, json.loads(dev.stdout.readline()))
        kedge(bench.admin, "app", "quota", "demo", "--max-secrets", 10**8)
        start("--profile", bench.app, "agent", "--socket", folder / "agent")
        while not (folder / "agent").exists():
            time.sleep(0.1)
        bench.vault("keys/k", {"type": "ecdsa-p256"})
        for size in sys.argv[2:]:
            bench.fill(*map(int, size.split(":")))
            bench.report()


main()
