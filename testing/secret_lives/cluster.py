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
QUIET = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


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
def vault_running() -> Iterator[int]:
    """Gives its port."""
    # While this is bound, only a listener that asks for its number gets the port.
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        port = holder.getsockname()[1]
        options = ["-dev", "-dev-root-token-id=root", "-dev-no-store-token"]
        options.append(f"-dev-listen-address=127.0.0.1:{port}")
        with running("vault", "server", *options, **QUIET):
            yield port


@contextmanager
def cluster_in(folder: Path, kedge: Word, vault_port: int) -> Iterator[Cluster]:
    (manifest := folder / "cluster.json").unlink(missing_ok=True)
    with running(kedge, "dev", "--nodes=3", "--dir", folder, **QUIET):
        wait_until(manifest.exists)
        cluster = Cluster(os.path.abspath(kedge), folder, vault_port)
        wait_until(cluster.vault_serves)
        yield cluster


@contextmanager
def started(kedge: Word) -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory() as folder,
        vault_running() as port,
        cluster_in(Path(folder), kedge, port) as cluster,
    ):
        yield cluster


@contextmanager
def agent_running(cluster: Cluster, profile: Word, *options: Word) -> Iterator[None]:
    words = [cluster.kedge, "--profile", profile, "--json", "agent", *options]
    with running(*words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as agent:
        try:
            assert agent.stdout and agent.stdout.readline()
            yield
        finally:
            agent.kill()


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
            options.append(f"--socket={folder / path}")
            stack.enter_context(agent_running(cluster, profile, *options))
        plain, caching, watching = (
            stack.enter_context(closing(UnixConnection(folder / it)))
            for it in ("plain", "caching", "plain")
        )
        watch = Watch(watching, Caller(plain))
        yield App(cluster, name, folder, Caller(plain), Caller(caching), watch)
