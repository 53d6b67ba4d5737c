#!/usr/bin/env python3
"""Times one caller through each interface, on small and large inputs, and checks every answer.

python/interfaces.py [KEDGE]      # prints the median and the worst wait of each, in ms
"""

import base64
import importlib
import json
import os
import queue
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
SIZES = {"16 B": 16, "64 KiB": 1 << 16}
FOLDERS = {"40": 40, "50,000": 50_000}
SECONDS_EACH = 0.7
CURL_REQUESTS = 200


def show(name: str, waits: list[float]) -> None:
    median, worst = statistics.median(waits) * 1000, max(waits) * 1000
    print(f"{name:34}{median:10.2f}{worst:10.2f}", flush=True)


def measure(name: str, call: Callable[[], bool], least: int = 3) -> None:
    waits: list[float] = []
    while len(waits) < least or sum(waits) < SECONDS_EACH:
        began = time.perf_counter()
        is_right = call()
        waits.append(time.perf_counter() - began)
        if not is_right:
            sys.exit(f"{name}: a wrong answer")
    show(name, waits)


@contextmanager
def running(*command: str | Path) -> Iterator["subprocess.Popen[bytes]"]:
    quiet = subprocess.DEVNULL
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=quiet) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_for(path: Path) -> None:
    deadline = time.monotonic() + 60
    while not path.exists():
        if time.monotonic() > deadline:
            sys.exit(f"{path} did not appear")
        time.sleep(0.05)


class Bench:
    def __init__(self, kedge: str, folder: Path, stack: ExitStack) -> None:
        self.kedge, self.folder, self.stack = kedge, folder, stack
        stack.enter_context(running(kedge, "dev", "--dir", folder, "--nodes", "3"))
        wait_for(folder / "cluster.json")
        self.cluster = json.loads((folder / "cluster.json").read_text())
        self.app, self.url = (
            self.cluster["apps"]["demo"],
            self.cluster["nodes"][0]["url"],
        )
        self.command = [kedge, "--profile", self.app["profile"]]
        self.socket = folder / "agent.sock"
        stack.enter_context(running(*self.command, "agent", "--socket", self.socket))
        wait_for(self.socket)
        self.key = base64.b64decode(self.cli("derive", "k"))
        self.short_key = self.cli("derive", "k", "--length", "16").strip()
        self.values = {size: os.urandom(length) for size, length in SIZES.items()}

    def cli(self, *arguments: str, feed: bytes = b"") -> bytes:
        command = [*self.command, *arguments]
        return subprocess.run(
            command, input=feed, capture_output=True, check=True
        ).stdout

    def imports(self) -> None:
        for label, count in FOLDERS.items():
            source = json.dumps(
                {f"n{it}": f"{it:0200}" for it in range(count)}
            ).encode()
            for kind, outcome in [("import", "created"), ("import again", "unchanged")]:
                began = time.perf_counter()
                said = self.cli(
                    "import", "-", "--json", "--prefix", f"f{count}", feed=source
                )
                show(f"cli {kind}, {label}", [time.perf_counter() - began])
                if json.loads(said)[outcome] != count:
                    sys.exit(f"{kind}: {said!r}")

    def commands(self) -> None:
        cli = self.cli
        measure("cli derive", lambda: base64.b64decode(cli("derive", "k")) == self.key)
        self.secrets(
            "cli",
            put=lambda value: cli("put", "c", feed=value),
            get=lambda: cli("get", "c"),
            count=lambda prefix: cli("list", prefix).count(b"\n"),
            read=lambda prefix: cli("read", "--prefix", prefix).count(b"\n"),
        )
        measure(
            "cli exec, 40",
            lambda: cli("exec", "--prefix", "f40", "--", "env").count(b"=0000") == 40,
        )
        watch = self.stack.enter_context(running(*self.command, "watch", "w/cli"))
        self.watch("cli watch", "w/cli", iter(watch.stdout or []))

    def python(self, label: str, client: Any) -> None:
        batch = [importlib.import_module("kedge").Derivation("k")] * 1000
        measure(f"{label} derive", lambda: bool(client.derive("k") == self.key))
        measure(
            f"{label} derive, 1,000",
            lambda: bool(client.derive_many(batch) == [self.key] * 1000),
        )
        self.secrets(
            label,
            put=lambda value: client.put("p", value),
            get=lambda: client.get("p").value,
            count=lambda prefix: len(client.list(prefix).secrets),
            read=lambda prefix: len(client.read(prefix=prefix).secrets),
        )
        self.watch(f"{label} watch", f"w/{label}", client.watch(f"w/{label}"))

    def secrets(
        self,
        label: str,
        put: Callable[[bytes], object],
        get: Callable[[], bytes],
        count: Callable[[str], int],
        read: Callable[[str], int],
    ) -> None:
        def store(size: str, value: bytes) -> None:
            measure(f"{label} put, {size}", lambda: bool(put(value)))
            measure(f"{label} get, {size}", lambda: get() == value)

        def names(size: str, expected: int) -> None:
            measure(f"{label} list, {size}", lambda: count(f"f{expected}/") == expected)
            measure(f"{label} read, {size}", lambda: read(f"f{expected}/") == expected)

        for size, value in self.values.items():
            store(size, value)
        for size, expected in FOLDERS.items():
            names(size, expected)

    def watch(self, label: str, name: str, changes: Iterator[object]) -> None:
        """From the start of a write until the watcher has it."""
        writer = importlib.import_module("kedge").Client.agent(f"unix://{self.socket}")
        seen: queue.Queue[object] = queue.Queue()

        def follow() -> None:
            for change in changes:
                seen.put(change)

        threading.Thread(target=follow, daemon=True).start()
        time.sleep(0.5)
        measure(label, lambda: bool(writer.put(name, b"x") and seen.get(timeout=5)))

    def curl(self, label: str, *options: str) -> None:
        """Many requests on one connection. curl times each itself."""
        options += (
            "--cacert",
            self.cluster["ca"],
            "--cert",
            self.app["pem"],
            "--fail",
            "-s",
        )
        options += ("--write-out", "%{stderr}%{time_total}\n")

        def send(name: str, path: str, expected: bytes, *more: str) -> None:
            command = ["curl", *options, *more, *[self.url + path] * CURL_REQUESTS]
            ran = subprocess.run(command, capture_output=True, check=True)
            if ran.stdout.count(expected) != CURL_REQUESTS:
                sys.exit(f"{label} {name}: a wrong answer")
            show(f"{label} {name}", [float(it) for it in ran.stderr.split()[1:]])

        send(
            "derive",
            "/v1/derive",
            base64.b64encode(self.key),
            "--json",
            '{"path": "k"}',
        )
        for size, value in self.values.items():
            (self.folder / "value").write_bytes(value)
            put = ["-X", "PUT", "--data-binary", f"@{self.folder}/value"]
            send(f"put, {size}", "/v1/secrets/h", b"version", *put)
            send(f"get, {size}", "/v1/secrets/h", value)
        batch = json.dumps(
            {"requests": [{"path": "k"}] * 999 + [{"path": "k", "length": 16}]}
        )
        last = (
            base64.b64encode(self.key) + b'","generation":0},{"key":"' + self.short_key
        )
        send("derive, 1,000", "/v1/derive/batch", last, "--json", batch)
        for size, prefix in [("40", "f40/"), ("1,000", "f50000/")]:
            first = f'"{prefix}n0"'.encode()
            send(f"list, {size}", f"/v1/secrets?prefix={prefix}", first)
            selection = json.dumps({"prefixes": [prefix]})
            send(f"read, {size}", "/v1/read", first, "--json", selection)


def main() -> None:
    sys.path.insert(0, str(ROOT / "python/src"))
    client = importlib.import_module("kedge").Client
    kedge = sys.argv[1] if len(sys.argv) > 1 else str(ROOT / "target/release/kedge")
    with ExitStack() as stack:
        bench = Bench(
            kedge, Path(stack.enter_context(tempfile.TemporaryDirectory())), stack
        )
        bench.imports()
        bench.commands()
        bench.curl("http/1.1", "--http1.1")
        bench.curl("http/2", "--http2")
        bench.python("agent", client.agent(f"unix://{bench.socket}"))
        bench.python(
            "direct",
            client.direct(bench.url, ca=bench.cluster["ca"], cert=bench.app["pem"]),
        )


if __name__ == "__main__":
    main()
