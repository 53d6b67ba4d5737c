"""A cluster with witnesses. VERBOSE=1 prints the steps."""

import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rigs import cluster as base
from rigs.cluster import KEDGE, exchange, kill, said, start, until
from rigs.verdict import need


def note(*what):
    if os.environ.get("VERBOSE"):
        print(time.strftime("%T"), *what, file=sys.stderr, flush=True)


class Server(base.Server):
    def __init__(self, role, folder, host, port, id=None):
        super().__init__(role, folder, port, id)
        self.host, self.address = host, f"{host}:{port}"

    def __repr__(self):
        return self.folder.name

    def signal(self, number):
        if self.process:
            self.process.send_signal(number)

    def is_ready(self, path="/readyz"):
        return (
            exchange(
                http.client.HTTPConnection(self.host, self.port + 1, timeout=2),
                "GET",
                path,
            )[0]
            == 200
        )

    def name(self):
        """A witness's, as `witness set` takes it."""
        file = self.data / "id"
        need(
            until(lambda: file.exists() and file.read_text().strip(), 20),
            "a witness wrote no id",
        )
        return f"{file.read_text().strip()}@{self.address}"


def cut_power(*servers):
    [it.signal(signal.SIGSTOP) for it in servers], kill(*servers)


class Cluster(base.Cluster):
    def __init__(self, slots=3, admins=1, threshold=1):
        super().__init__(admins, threshold)
        self.slots, self.net, self.witnesses, self.others = (
            slots,
            self.host.rsplit(".", 1)[0],
            [],
            [],
        )

    def __enter__(self):
        need(KEDGE.exists(), f"there is no {KEDGE}: build it, or set KEDGE_BINARY")
        self.dir = Path(tempfile.mkdtemp(prefix="kedge-witnesses-"))
        self.home = self.dir / "prod"
        self.authority = Server(
            "authority", self.home / "authority-0", f"{self.net}.2", 17000
        )
        self.registry = [
            Server(
                "registry", self.home / f"registry-{it}", f"{self.net}.{10 + it}", 17010
            )
            for it in range(self.slots)
        ]
        base.CLUSTERS.append(self)
        args = [
            "--authority",
            self.authority.address,
            "--admins",
            self.admins,
            "--threshold",
            self.threshold,
        ]
        for slot, replica in enumerate(self.registry):
            args += ["--registry", f"{'abc'[slot % 3]}={replica.address}"]
        for index in range(5):
            args += ["--seed", f"{self.net}.{100 + index}:17100"]
        made = self.cli(None, "init", self.home, *args)
        if made.returncode:
            self.__exit__()
        need(made.returncode == 0, f"init: {said(made)}")
        return self

    def __exit__(self, *_):
        kill(*self.witnesses, *self.others)
        if os.environ.get("KEEP") or getattr(self, "keep", False):
            return kill(*self.nodes, *self.registry, self.authority)
        super().__exit__()

    def boot(self, nodes=3, witnesses=True):
        start(self.authority, *self.registry)
        start(*[self.new_node() for _ in range(nodes)])
        need(
            until(lambda: self.serving() == nodes, 90),
            f"{nodes} nodes were not serving in 90 s",
        )
        if witnesses:
            start(*[self.new_witness() for _ in range(3)])
            self.done("witness", "set", *[it.name() for it in self.witnesses])
        self.done("app", "create", "app")
        self.client = Client(self, "app")
        for node in self.nodes:
            need(
                until(lambda node=node: self.client.derive(node), 30),
                "the app got no key from a node",
            )
        return self

    def new_node(self):
        index = len(self.nodes)
        node = Server(
            "node", self.dir / f"node-{index}", f"{self.net}.{100 + index}", 17100
        )
        made = self.order(
            "platform",
            "issue",
            "--region",
            "abc"[index % 3],
            "--address",
            node.address,
            "--threads",
            1,
            out=node.folder,
        )
        need(made.returncode == 0, f"platform issue: {said(made)}")
        node.id = json.loads(made.stdout)["id"]
        self.nodes.append(node)
        return node

    def new_witness(self):
        index = len(self.witnesses)
        witness = Server(
            "witness", self.dir / f"witness-{index}", f"{self.net}.{50 + index}", 17050
        )
        self.done(
            "witness", "new", "--address", witness.address, "--out", witness.folder
        )
        self.witnesses.append(witness)
        return witness

    def done(self, *args, **options):
        result = self.order(*args, **options)
        need(result.returncode == 0, f"{' '.join(map(str, args[:2]))}: {said(result)}")
        return result

    def is_ready(self, node):
        return node.is_ready()

    def words(self, *args, seconds=40):
        """What a command prints for people, and its exit code."""
        command = [
            str(it) for it in [KEDGE, "--profile", self.home / "admin.toml", *args]
        ]
        try:
            ran = subprocess.run(
                command,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=seconds,
                cwd=self.dir,
                check=False,
            )
            return ran.returncode, ran.stdout + ran.stderr
        except subprocess.TimeoutExpired as late:
            return 124, ((late.stdout or b"") + (late.stderr or b"")).decode()

    def signal_all(self, servers, name):
        [it.signal(getattr(signal, name)) for it in servers], time.sleep(0.1)

    def copy(self, name, servers):
        """Copies the whole folders of stopped servers."""
        shutil.rmtree(self.dir / name, ignore_errors=True)
        return {
            it: shutil.copytree(
                it.folder,
                self.dir / name / it.folder.name,
                ignore=shutil.ignore_patterns("ballast*"),
            )
            for it in servers
        }

    def write(self, name, value, seconds=30, nodes=None):
        """Repeats a put at the nodes that run, and returns whether it was acknowledged."""
        nodes = nodes or [it for it in self.nodes if it.process]
        return until(
            lambda: (
                self.client.call(
                    random.choice(nodes), "PUT", f"/v1/secrets/{name}", value
                )[0]
                == 200
            ),
            seconds,
        )


def go_back(copies, servers=None):
    for server in servers or copies:
        shutil.rmtree(server.folder)
        shutil.copytree(copies[server], server.folder)


class Client(base.Client):
    def call(self, node, method, path, body=None, headers=None, seconds=7):
        return exchange(
            http.client.HTTPSConnection(
                node.host, node.port, context=self.tls, timeout=seconds
            ),
            method,
            path,
            body,
            headers,
        )


def give_gates(cluster, servers):
    """From its next start, a server's syncs wait while the file `server.gate` exists."""
    library, source = cluster.dir / "gate.so", Path(__file__).with_name("gate.c")
    need(
        subprocess.run(
            ["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"],
            check=False,
        ).returncode
        == 0,
        "it needs a C compiler",
    )
    for server in servers:
        server.gate = server.folder.with_suffix(".gate")
        server.env = {"LD_PRELOAD": str(library), "SYNC_GATE": str(server.gate)}
