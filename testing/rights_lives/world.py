"""One sequence's own cluster, with its admins' profiles and its credentials' files."""

import itertools
import json
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cryptography import x509

from testing.secret_lives.cluster import Word, running, wait_until
from testing.secret_lives.vault_port import dev_options
from testing.secret_lives.wire import PATIENCE, InDoubt

from .model import (
    ADMINS,
    DELEGATES,
    PARENTS,
    TOKEN_KEYS,
    Credential,
    Foreign,
    Texts,
    Token,
    own_ca,
)
from .signers import ISSUER_URL, Signers

USAGE, UNAVAILABLE, UNKNOWN, AWAITS_SIGNATURES = 2, 5, 6, 8
# Release 0.5.0 refuses these.
NEWER_OPTIONS = {"--keep-clients", "--separate"}
CA_ID = "client CA ([0-9a-f]{64})"


@dataclass
class Said:
    code: int
    text: str
    json: Any

    def __str__(self) -> str:
        return f"exit {self.code}, {' '.join(self.text.split())}"

    def find(self, pattern: str) -> str:
        found = re.search(pattern, self.text)
        assert found, str(self)
        return found[1]


class World:
    def __init__(self, kedge: Word, folder: Path) -> None:
        self.kedge, self.folder, self.home = (
            os.path.abspath(kedge),
            folder,
            folder / "cluster",
        )
        self.processes, self.signers, self.serials = (
            ExitStack(),
            Signers(),
            itertools.count(),
        )
        # What the cluster calls each key, CA and serial number.
        self.ids: dict[str, str] = {}
        self.files: dict[Credential, Path] = {}

    def start(self) -> None:
        self.processes.close()
        (manifest := self.folder / "cluster.json").unlink(missing_ok=True)
        options = (
            "--nodes=1",
            "--registries=1",
            f"--dir={self.folder}",
            *dev_options(self.kedge),
        )
        with (log := self.folder / "dev.log").open("w") as file:
            command = running(self.kedge, "dev", *options, stdout=file, stderr=file)
            process = self.processes.enter_context(command)
        wait_until(lambda: manifest.exists() or process.poll() is not None)
        if not manifest.exists():
            # Another process may have taken one of its ports during a restart.
            raise InDoubt(log.read_text())
        self.manifest = json.loads(manifest.read_text())
        self.vault_url = self.manifest["nodes"][0].get("vault_url")

    def set_up(self) -> None:
        """Leaves three admins with a threshold of two. Only the profile `admin` signs with `client-ca.key`."""
        if self.vault_url:
            self.must("admin", "vault", "open", "--lifetime=1h")
        first = self.profile("admin").read_text()
        self.save(re.sub("client_ca = .*", "", first), self.profile(ADMINS[0]))
        self.ids[ADMINS[0]] = self.must("admin", "admin", "list").json["you"]
        for kind, names in [("admin", ADMINS[1:]), ("delegate", DELEGATES)]:
            for name in names:
                made = self.must(ADMINS[0], kind, "new", "--out", self.profile(name))
                self.ids[name] = made.json["key"]
        self.must(
            "admin",
            "admin",
            "set",
            *(self.ids[it] for it in ADMINS[:3]),
            "--threshold=2",
        )
        self.save(
            Path(self.manifest["apps"]["demo"]["profile"]).read_text(),
            self.profile("client"),
        )
        self.ids[own_ca(0)] = self.must("admin", "ca", "list").find(CA_ID)
        # These proposals only tell the keys' ids, and nobody signs them.
        for key in PARENTS:
            made = self.run(
                "admin", "ca", "add", self.keys((key,)), "--map=spiffe://x/{app}"
            )
            self.ids[key] = made.find(CA_ID)
            self.ids[f"key {key}"] = self.ids[key][:16]
        for key in TOKEN_KEYS:
            terms = (
                f"--issuer={ISSUER_URL}",
                "--map=oidc://x/{app}",
                f"--keys={self.keys((key,))}",
            )
            made = self.run("admin", "ca", "add-issuer", "x", *terms)
            self.ids[f"key {key}"] = made.find("with the keys ([0-9a-f]+)")

    def follow_root(self, admin: str, number: int) -> None:
        """Steps 1 and 2 of the manual's "Replace the root"."""
        wait_until(lambda: len(self.must(admin, "root", "list").json["roots"]) > number)
        listed = re.findall(CA_ID, self.must(admin, "ca", "list").text)
        [self.ids[own_ca(number)]] = {*listed} - {*self.ids.values()}
        self.must(admin, "repoint", self.profile("client"))
        self.must(admin, "root", "ca")

    def profile(self, who: str) -> Path:
        return self.home / f"{who}.toml"

    def new_path(self, suffix: str = "") -> Path:
        return self.home / f"file{next(self.serials)}{suffix}"

    def save(self, text: str, path: Path | None = None) -> Path:
        path = path or self.new_path()
        path.touch(0o600)
        path.write_text(text)
        return path

    def keys(self, keys: Texts, is_old: bool = False) -> Path:
        path, date = self.save(self.signers.public(keys)), time.time() - 3600 * is_old
        os.utime(path, (date, date))
        return path

    def keep(self, who: Credential, text: str) -> None:
        self.files[who] = self.save(text)
        if not isinstance(who, Token):
            serial = x509.load_pem_x509_certificate(text.encode()).serial_number
            self.ids[f"serial {who.serial}"] = f"{serial:x}"

    def file(self, who: Credential) -> Path:
        if who not in self.files and isinstance(who, Foreign):
            self.keep(who, self.signers.credential(who))
        elif who not in self.files and isinstance(who, Token):
            self.keep(who, self.signers.token(who))
        return self.files[who]

    def spell(self, text: str) -> str:
        return re.sub("<(.*?)>", lambda it: self.ids.get(it[1], it[1]), text)

    def run(self, who: str, *words: Word) -> Said:
        line = [self.kedge, "--json", f"--profile={self.profile(who)}"]
        line += [self.spell(str(it)) for it in words]
        deadline = time.monotonic() + PATIENCE
        while True:
            ran = subprocess.run(
                line,
                cwd=self.home,
                input="",
                capture_output=True,
                text=True,
                check=False,
            )
            if ran.returncode != UNAVAILABLE or time.monotonic() > deadline:
                break
            time.sleep(0.1)
        if ran.returncode in (UNAVAILABLE, UNKNOWN):
            raise InDoubt(ran.stderr)
        assert ran.returncode != USAGE or NEWER_OPTIONS & {*words}, ran.stderr
        parsed = json.loads(ran.stdout) if ran.stdout.startswith("{") else {}
        return Said(ran.returncode, ran.stdout + ran.stderr, parsed)

    def must(self, who: str, *words: Word) -> Said:
        said = self.run(who, *words)
        assert said.code == 0, (words, str(said))
        return said

    def run_as(self, who: Credential, *words: Word) -> Said:
        """The command gets `client.pem`, a copy, since it may renew that."""
        head = re.split(
            r"(?m)^(credential|\[login)", self.profile("client").read_text()
        )[0]
        if isinstance(who, Token) and who.root is None:
            tail = (
                f'[login]\nissuer = "{who.issuer}"\ntoken_file = "{self.file(who)}"\n'
            ) + f'app = "{who.named}"\n' * bool(who.named)
        else:
            tail = (
                f'credential = "{self.save(self.file(who).read_text(), self.copy)}"\n'
            )
        self.save(head + tail, self.profile("client"))
        return self.run("client", *words)

    @property
    def copy(self) -> Path:
        return self.home / "client.pem"


@contextmanager
def new_world(kedge: Word) -> Iterator[World]:
    with tempfile.TemporaryDirectory() as folder:
        world = World(kedge, Path(folder))
        with world.processes:
            world.start()
            world.set_up()
            yield world
