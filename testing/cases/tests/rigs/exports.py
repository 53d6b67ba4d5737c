"""Clusters of any release, nodes that come and go, exports and restores."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from rigs import cluster as base
from rigs.cluster import KEDGE, Client, kill, said, start, until
from rigs.verdict import need


def built(commit):
    return Path(
        subprocess.check_output(["testing/build-release", commit], text=True).strip()
    )


def release_0_6_0():
    return built("51c9e582")


def release_0_7_0():
    return built("258fb042")


class Server(base.Server):
    """It runs `exe`."""

    def __init__(self, exe, *args):
        super().__init__(*args)
        self.exe = exe

    def start(self):
        command = [
            self.exe,
            "serve",
            self.role,
            self.folder / "server.toml",
            "--stop-with-stdin",
        ]
        with open(self.log, "a") as log:
            env = os.environ | self.env
            self.process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=env
            )

    def signal(self, number):
        if self.process:
            self.process.send_signal(number)

    def stop(self, seconds=40):
        """A planned stop. Returns the exit code, or None if it had to be killed."""
        code = None
        if self.process:
            self.signal(signal.SIGTERM)
            try:
                code = self.process.wait(seconds)
            except subprocess.TimeoutExpired:
                pass
        self.kill()
        return code


class Cluster(base.Cluster):
    """Made by `exe`: with `init`, or with `restore` if that is (profile, arguments)."""

    def __init__(
        self, exe=KEDGE, restore=None, restored_nodes=3, admins=1, threshold=1, init=()
    ):
        super().__init__(admins, threshold)
        self.exe, self.restore, self.restored_nodes, self.init = (
            exe,
            restore,
            restored_nodes,
            init,
        )
        self.others = []

    def __enter__(self):
        need(self.exe.exists(), f"there is no {self.exe}")
        self.dir = Path(tempfile.mkdtemp(prefix="kedge-fault-"))
        self.home = self.dir / "prod"
        self.authority = Server(self.exe, "authority", self.home / "authority-0", 17000)
        self.registry = [
            Server(self.exe, "registry", self.home / f"registry-{n}", 17010 + 10 * n)
            for n in range(3)
        ]
        base.CLUSTERS.append(self)
        args = [
            "--authority",
            f"{self.host}:17000",
            "--admins",
            self.admins,
            "--threshold",
            self.threshold,
            *self.init,
        ]
        for slot in range(3):
            args += ["--registry", f"{'abc'[slot]}={self.host}:{17010 + 10 * slot}"]
        for index in range(6):
            args += ["--seed", f"{self.host}:{17100 + 10 * index}"]
        if self.restore:
            for n in range(self.restored_nodes):
                args += ["--node", f"{'abc'[n % 3]}={self.host}:{17100 + 10 * n}"]
                self.nodes.append(
                    Server(self.exe, "node", self.home / f"node-{n}", 17100 + 10 * n)
                )
            self.made = self.cli(
                self.restore[0],
                "restore",
                *self.restore[1],
                "--out",
                self.home,
                *args,
                seconds=120,
            )
            return self
        self.made = self.cli(None, "init", self.home, *args)
        if self.made.returncode:
            self.__exit__()
        need(self.made.returncode == 0, f"init: {said(self.made)}")
        return self

    def __exit__(self, *_):
        kill(*self.others)
        super().__exit__()

    def boot_restored(self):
        need(self.made.returncode == 0, f"restore: {said(self.made)}")
        start(*self.servers())
        need(
            until(lambda: self.serving() == len(self.nodes), 60),
            "the restored nodes did not serve",
        )
        return self

    def servers(self):
        return [self.authority, *self.registry, *self.nodes]

    def new_node(self, issuer=None, leaves=False, region=None):
        index = len(self.nodes)
        folder, port = self.dir / f"node-{index}", 17100 + 10 * index
        args = [
            "platform",
            "issue",
            "--region",
            region or "abc"[index % 3],
            "--address",
            f"{self.host}:{port}",
        ]
        args += ["--threads", 1, *(["--leave-on-stop"] if leaves else [])]
        made = (
            self.cli(issuer, *args, "--out", folder)
            if issuer
            else self.order(*args, out=folder)
        )
        need(made.returncode == 0, f"platform issue: {said(made)}")
        self.nodes.append(
            Server(self.exe, "node", folder, port, json.loads(made.stdout)["id"])
        )
        return self.nodes[-1]

    def new_issuer(self, cap=20):
        self.must("platform", "delegate", "--cap", cap, out=self.dir / "issuer")
        return self.dir / "issuer" / "issuer.toml"

    def run(self, *nodes):
        start(*nodes)
        need(
            until(lambda: all(self.is_ready(it) for it in nodes), 60),
            "a server was not ready in 60 s",
        )

    def cli(
        self, profile, *args, seconds=60, env=None, exe=None, feed="", as_json=True
    ):
        options = [
            *(["--json"] if as_json else []),
            *(["--profile", profile] if profile else []),
        ]
        command = [str(it) for it in [exe or self.exe, *options, *args]]
        options = {
            "input": feed,
            "capture_output": True,
            "text": True,
            "env": os.environ | (env or {}),
        }
        try:
            return subprocess.run(
                command, cwd=self.dir, timeout=seconds, **options, check=False
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(
                command, 124, "", f"no answer in {seconds} s"
            )

    def must(self, *args, **options):
        """An order that has to pass. Returns its JSON."""
        result = self.order(*args, **options)
        need(result.returncode == 0, f"{' '.join(map(str, args[:2]))}: {said(result)}")
        return json.loads(result.stdout)

    def export(self, *args, **options):
        """The exit code and the lines of `audit export`."""
        result = self.admin("audit", "export", *args, **options)
        return result.returncode, [
            json.loads(it) for it in result.stdout.splitlines() if it
        ]

    def allow(self, release, **options):
        """Steps 1 and 2 of an upgrade."""
        file = self.must("release", "allow", release, **options)["file"]
        for folder in [
            *(it.folder for it in [*self.registry, *self.nodes]),
            self.dir / "issuer",
        ]:
            if folder.exists():
                shutil.copy(self.dir / file, folder / "releases")

    def is_safe(self, seconds=60, **options):
        return (
            self.admin(
                "status", "--wait", f"{seconds}s", seconds=seconds + 20, **options
            ).returncode
            == 0
        )

    def roll(self, exe, servers=None):
        """Step 3 of an upgrade."""
        for server in servers or self.servers():
            server.stop()
            server.exe = exe
            server.start()
            need(
                until(lambda server=server: self.is_ready(server), 60),
                f"{server.folder.name} was not ready after its restart",
            )
            need(
                self.is_safe(),
                f"the cluster was not safe after the restart of {server.folder.name}",
            )

    def client_of(self, other):
        """Another cluster's client, as a plain HTTP client with this cluster's ca.pem."""
        client = Client.__new__(Client)
        client.cluster, client.profile = self, other.profile
        client.tls = client.new_tls()
        return client


class Link:
    """One kept HTTP connection, which dials again after a failure."""

    def __init__(self, client, node):
        self.client, self.node, self.link = client, node, None

    def call(self, method, path, body=None, headers=None):
        if not self.link:
            self.link = http.client.HTTPSConnection(
                self.client.cluster.host,
                self.node.port,
                context=self.client.tls,
                timeout=8,
            )
        try:
            self.link.request(method, path, body, headers or {})
            answer = self.link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            self.link.close()
            self.link = None
            return 0, str(error)
