"""A development cluster and a Vault to import from, and for each sequence an app with two agents."""

import http.client
import itertools
import json
import os
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .model import Settings
from .wire import PATIENCE, Answer, Caller, InDoubt, UnixConnection, Watch

Word = str | Path


@contextmanager
def running(*command: Word, **options: Any) -> Iterator[subprocess.Popen[str]]:
    # The kernel stops it even if this process is killed.
    words = ["setpriv", "--pdeathsig", "TERM", *command]
    with subprocess.Popen(words, text=True, **options) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_until(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(holds)
        time.sleep(0.05)


class Cluster:
    def __init__(self, kedge: Word, folder: Path, vault_port: int) -> None:
        self.kedge, self.folder, self.vault_port = kedge, folder, vault_port
        self.admin = json.loads((folder / "cluster.json").read_text())["admin"]
        self.serials = itertools.count()
        self.ordering = threading.Lock()

    def start(self, profile: Word, *words: Word) -> subprocess.Popen[str]:
        return subprocess.Popen(
            [self.kedge, "--profile", profile, "--json", *words],
            env={
                "VAULT_ADDR": f"http://127.0.0.1:{self.vault_port}",
                "VAULT_TOKEN": "root",
            },
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def run(self, profile: Word, *words: Word) -> tuple[int, str]:
        process = self.start(profile, *words)
        said = " ".join(process.communicate()[0].split())
        if process.returncode in (5, 6):
            raise InDoubt(said)
        return process.returncode, said

    def order(self, *words: Word) -> None:
        with self.ordering:
            code, said = self.run(self.admin, *words)
        assert code == 0, said

    def vault(self, method: str, path: str, body: object = None) -> Answer:
        to = http.client.HTTPConnection("127.0.0.1", self.vault_port, timeout=PATIENCE)
        with closing(to):
            return Caller(to).ask(
                method, f"/v1/{path}", body, {"X-Vault-Token": "root"}
            )

    def vault_serves(self, mount: str = "secret") -> bool:
        try:
            return self.vault("GET", f"{mount}/config").status == 200
        except InDoubt:
            return False


@contextmanager
def started(kedge: Word) -> Iterator[Cluster]:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        # While this is bound, only a listener that asks for its number gets the port.
        holder = stack.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        port = holder.getsockname()[1]
        vault = [
            "vault",
            "server",
            "-dev",
            "-dev-root-token-id=root",
            "-dev-no-store-token",
        ]
        vault.append(f"-dev-listen-address=127.0.0.1:{port}")
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        stack.enter_context(running(*vault, **quiet))
        stack.enter_context(
            running(kedge, "dev", "--nodes=3", "--dir", folder, **quiet)
        )
        wait_until((folder / "cluster.json").exists)
        cluster = Cluster(os.path.abspath(kedge), folder, port)
        wait_until(cluster.vault_serves)
        yield cluster


@dataclass
class App:
    cluster: Cluster
    name: str
    folder: Path
    plain: Caller
    caching: Caller
    watch: Watch

    @property
    def profile(self) -> Path:
        return self.folder / "app.toml"


@contextmanager
def new_app(cluster: Cluster, settings: Settings) -> Iterator[App]:
    name = f"app{next(cluster.serials)}"
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        profile = folder / "app.toml"
        keep = "--keep-deleted=" + ("7d" if settings.keep else "0s")
        cluster.order("app", "create", name)
        cluster.order("app", "quota", name, keep, f"--versions={settings.versions}")
        cluster.order("app", "issue", name, "--write", "--out", profile)
        for path, options in [("plain", []), ("caching", ["--cache-secrets=9000"])]:
            words = ["--json", "agent", f"--socket={folder / path}", *options]
            agent = running(
                cluster.kedge,
                "--profile",
                profile,
                *words,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
            )
            process = stack.enter_context(agent)
            stack.callback(process.kill)
            assert process.stdout and process.stdout.readline()
        plain, caching, watching = (
            stack.enter_context(closing(UnixConnection(folder / it)))
            for it in ("plain", "caching", "plain")
        )
        watch = Watch(watching, Caller(plain))
        yield App(cluster, name, folder, Caller(plain), Caller(caching), watch)
