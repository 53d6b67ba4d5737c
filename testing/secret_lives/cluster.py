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
from .vault_port import ISSUER, VaultPort, dev_options, proof_for, trusting_words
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
        manifest = json.loads((folder / "cluster.json").read_text())
        self.admin = manifest["admin"]
        self.vault_urls = [
            it["vault_url"] for it in manifest["nodes"] if "vault_url" in it
        ]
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

    def open_vault_port(self) -> None:
        if self.vault_urls:
            self.order(*trusting_words(self.folder))
            self.order("vault", "open", "--lifetime=1h")

    def vault_ports(self, app: str) -> list[VaultPort]:
        """Each node's, with a token from the first."""
        ports = [VaultPort(it) for it in self.vault_urls]
        assert not ports or ports[0].log_in(ISSUER, proof_for(app))
        for port in ports:
            port.token = ports[0].token
        return ports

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
    # A restored cluster has its ports already.
    is_new = not (folder / "dev.toml").exists()
    options = ["--nodes=3", *(dev_options(kedge) if is_new else [])]
    with running(kedge, "dev", *options, "--dir", folder, **QUIET):
        wait_until(manifest.exists)
        cluster = Cluster(os.path.abspath(kedge), folder, vault_port)
        wait_until(cluster.vault_serves)
        if is_new:
            cluster.open_vault_port()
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
    ports: list[VaultPort]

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
        ports = cluster.vault_ports(name)
        yield App(cluster, name, folder, Caller(plain), Caller(caching), watch, ports)
