"""A cluster that starts cold, is backed up and is restored, with an agent and a real Vault."""

import json
import subprocess
import tempfile
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import kedge

from testing.secret_lives.cluster import Word, agent_running, cluster_in, vault_running
from testing.secret_lives.wire import PATIENCE, Answer, Caller, InDoubt, UnixConnection

UNAVAILABLE, UNKNOWN = 5, 6
TRIES = 20


class Differs(Exception):
    """From what the manual or Vault says."""


class World:
    def __init__(self, executable: Word, folder: Path, vault_port: int) -> None:
        self.executable, self.folder, self.vault_port = executable, folder, vault_port
        self.processes = ExitStack()
        self.backups: list[Path] = []
        # The backups that this cluster takes keys from. A restored one is a drill, whose own go only into itself.
        self.of_first: list[int] = []
        self.of_present = self.of_first

    def start(self, home: Path) -> None:
        self.processes.close()
        enter = self.processes.enter_context
        self.cluster = enter(cluster_in(home, self.executable, self.vault_port))
        self.profile = home / "keys.toml"
        if not self.profile.exists():
            self.cluster.order("app", "quota", "demo", "--min-destroy-wait=0s")
            self.cluster.order("app", "issue", "demo", "--write", "--out", self.profile)
        enter(agent_running(self.cluster, self.profile, "--socket", self.folder / "s"))
        manifest = json.loads((home / "cluster.json").read_text())
        urls, pem = [it["url"] for it in manifest["nodes"]], home / "keys.pem"
        self.direct = enter(
            kedge.Client.direct(urls, ca=manifest["ca"], cert=pem, timeout=PATIENCE)
        )
        self.direct.put("serves", "")
        self.ports = self.cluster.vault_ports("demo")

    def start_cold(self) -> None:
        self.start(self.cluster.folder)

    def back_up(self) -> None:
        self.of_present.append(len(self.backups))
        self.backups.append(file := self.new_path())
        self.cluster.order("backup", "--out", file)
        self.cluster.order("backup", "share", file, "--out", self.share(-1)[1])

    def restore(self, backup: int) -> None:
        home, self.of_present = self.new_path(), []
        self.cluster.order(
            "restore", self.backups[backup], *self.share(backup), "--dev", home
        )
        self.start(home)

    def share(self, backup: int) -> list[Word]:
        return ["--share", self.backups[backup].with_suffix(".share")]

    def new_path(self) -> Path:
        return self.folder / uuid.uuid4().hex[:12]

    def ask(
        self,
        method: str,
        path: str,
        body: object = None,
        headers: dict[str, str] | None = None,
    ) -> Answer:
        with closing(UnixConnection(self.folder / "s")) as connection:
            return Caller(connection).ask(method, path, body, headers)

    def transit(self, path: str, body: object = None) -> Answer:
        return self.ask("GET" if body is None else "POST", f"/v1/transit/{path}", body)

    def transit_at_a_node(self, path: str, body: object = None) -> Answer:
        if not self.ports:
            return self.transit(path, body)
        port = self.ports[next(self.cluster.serials) % len(self.ports)]
        return port.ask("GET" if body is None else "POST", f"/v1/transit/{path}", body)

    def vault(self, path: str, body: object = None) -> Answer:
        method = "GET" if body is None else "POST"
        try:
            return self.cluster.vault(method, f"transit/{path}", body)
        except InDoubt:
            # As for an HMAC whose hash is `none`.
            return Answer(500, '{"errors": ["its handler has crashed"]}', "")

    def kms(self, operation: str, **fields: object) -> Answer:
        return self.ask(
            "POST", "/", fields, {"X-Amz-Target": f"TrentService.{operation}"}
        )

    def command(
        self, *words: Word, feed: bytes = b""
    ) -> subprocess.CompletedProcess[bytes]:
        line = [self.executable, "--profile", self.profile, *words]
        for _ in range(TRIES):
            ran = subprocess.run(line, input=feed, capture_output=True, check=False)
            if ran.returncode != UNAVAILABLE:
                break
        if ran.returncode in (UNAVAILABLE, UNKNOWN):
            raise InDoubt(ran.stderr)
        return ran

    def fence(self) -> None:
        """The agent may lag behind another client's change for 10 s, but not behind a later one of its own."""
        answer = self.ask("POST", f"/v1/keys/{uuid.uuid4()}", {"action": "create"})
        assert answer.status == 200, answer


@contextmanager
def new_world(executable: Word) -> Iterator[World]:
    with tempfile.TemporaryDirectory() as folder, vault_running() as port:
        world = World(executable, Path(folder), port)
        with world.processes:
            world.start(world.new_path())
            world.cluster.vault("POST", "sys/mounts/transit", {"type": "transit"})
            yield world
