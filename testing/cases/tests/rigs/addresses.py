"""A cluster in which each server has a loopback address of its own, and an agent. VERBOSE=1 prints the steps."""

import http.client
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rigs import cluster as base
from rigs.cluster import KEDGE, exchange, kill, said, start, until
from rigs.verdict import need

HERE = Path(__file__).absolute().parent


def note(*what):
    if os.environ.get("VERBOSE"):
        print(time.strftime("%T"), *what, file=sys.stderr, flush=True)


def in_own_mount_namespace():
    if not os.environ.get("KEDGE_CASE_MAY_MOUNT"):
        if (
            not shutil.which("unshare")
            or subprocess.run(["unshare", "-rm", "true"], check=False).returncode
        ):
            print("UNTESTED: no mount namespace")
            sys.exit(2)
        os.execvpe(
            "unshare",
            ["unshare", "-rm", sys.executable, *sys.argv],
            os.environ | {"KEDGE_CASE_MAY_MOUNT": "1"},
        )


class Server(base.Server):
    def __init__(self, role, folder, host, port):
        super().__init__(role, folder, port)
        self.host, self.address, self.mounts = host, f"{host}:{port}", 0

    def __repr__(self):
        return self.folder.name

    def signal(self, number):
        if self.process:
            self.process.send_signal(number)

    def probe(self, path="/readyz"):
        return exchange(
            http.client.HTTPConnection(self.host, self.port + 1, timeout=3), "GET", path
        )

    def name(self):
        """A witness's, as `witness set` takes it."""
        file = self.data / "id"
        need(
            until(lambda: file.exists() and file.read_text().strip(), 30),
            "a witness wrote no id",
        )
        return f"{file.read_text().strip()}@{self.address}"

    def stop(self, seconds=60):
        """A planned stop. Returns its exit code, or None if it had to be killed."""
        self.signal(signal.SIGTERM)
        until(lambda: self.process.poll() is not None, seconds)
        code = self.process.poll()
        self.kill()
        return code

    def mount(self, *args):
        self.data.mkdir(exist_ok=True)
        need(
            subprocess.run(["mount", *args, self.data], check=False).returncode == 0,
            "mount failed",
        )
        self.mounts += 1

    def give_volume(self, mib):
        """Before its first start."""
        self.mount("-t", "tmpfs", "-o", f"size={mib}m", "none")

    def detach(self):
        subprocess.run(["umount", "-l", self.data], capture_output=True, check=False)
        self.mounts -= 1

    def free(self):
        about = os.statvfs(self.data)
        return about.f_bavail * about.f_frsize

    def fill(self, leaving=0):
        """Something else takes the room on its volume."""
        need(self.mounts, "only a volume of its own may be filled")
        with open(self.data / "filler", "ab", buffering=0) as file:
            try:
                while (room := self.free() - leaving) > 0:
                    file.write(bytes(min(room, 1 << 20)))
            except OSError:
                pass

    def unfill(self):
        (self.data / "filler").unlink(missing_ok=True)

    def set_faults(self, reads=0, writes=0, syncs=0, sync_ms=0, only=""):
        """In thousandths. See `Cluster.make_faulty`."""
        with open(self.knobs, "r+b") as file:
            file.write(
                struct.pack(
                    "<6q128s", reads, writes, syncs, sync_ms, 0, 0, only.encode()
                )
            )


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
        self.dir = Path(tempfile.mkdtemp(prefix="kedge-unseen-"))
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
        kill(*self.others, *self.witnesses, *self.nodes, *self.registry, self.authority)
        for server in self.nodes + self.registry:
            while server.mounts > 0:
                server.detach()
        if not os.environ.get("KEEP"):
            super().__exit__()

    def boot(self, nodes=3, witnesses=False, prepare=lambda node: None):
        start(self.authority, *self.registry)
        [prepare(self.new_node()) for _ in range(nodes)]
        start(*self.nodes)
        self.await_serving()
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

    def running(self):
        return [it for it in self.nodes if it.process]

    def await_serving(self, seconds=90):
        need(
            until(lambda: self.serving() == len(self.running()), seconds),
            f"the nodes were not serving in {seconds} s",
        )

    def new_node(self, *options, region=None):
        index = len(self.nodes)
        node = Server(
            "node", self.dir / f"node-{index}", f"{self.net}.{100 + index}", 17100
        )
        args = [
            "--region",
            region or "abc"[index % 3],
            "--address",
            node.address,
            "--threads",
            1,
            *options,
        ]
        node.id = json.loads(
            self.done("platform", "issue", *args, out=node.folder).stdout
        )["id"]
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
        return node.probe()[0] == 200

    def words(self, *args, seconds=40, profile=None, feed="", env=None):
        """A command's exit code, and what it prints for people."""
        command = [
            str(it)
            for it in [KEDGE, "--profile", profile or self.home / "admin.toml", *args]
        ]
        try:
            options = {
                "capture_output": True,
                "text": True,
                "timeout": seconds,
                "cwd": self.dir,
                "env": os.environ | (env or {}),
            }
            ran = subprocess.run(command, input=feed, **options, check=False)
            return ran.returncode, (ran.stdout + ran.stderr).strip()
        except subprocess.TimeoutExpired as late:
            return 124, ((late.stdout or b"") + (late.stderr or b"")).decode()

    def app(self, *args, **options):
        """The same with the app's profile."""
        return self.words(*args, profile=self.client.profile, **options)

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
        nodes = nodes or self.running()
        return until(
            lambda: (
                self.client.call(
                    random.choice(nodes), "PUT", f"/v1/secrets/{name}", value
                )[0]
                == 200
            ),
            seconds,
        )

    def read(self, name, seconds=20, nodes=None):
        """The first answer of any running node that is not a refusal, or else the last refusal."""
        answers = []
        ask = lambda: answers.append(
            self.client.get(random.choice(nodes or self.running()), name)
        )
        until(lambda: ask() or answers[-1][0] in (200, 404), seconds)
        return answers[-1]

    def export(self, *options):
        """The exit code of `audit export`, and its lines."""
        ran = self.admin("audit", "export", *options, seconds=90)
        return ran.returncode, [
            json.loads(it) for it in ran.stdout.splitlines() if it.startswith("{")
        ]

    def make_faulty(self, server, source=HERE / "disk.c"):
        """From its next start, its disk fails as `set_faults` says."""
        built = self.dir / f"{source.stem}.so"
        if not built.exists():
            need(
                subprocess.run(
                    [
                        "cc",
                        "-shared",
                        "-fPIC",
                        "-O1",
                        "-w",
                        source,
                        "-o",
                        built,
                        "-ldl",
                    ],
                    check=False,
                ).returncode
                == 0,
                "cc failed",
            )
        server.knobs = server.folder.with_suffix(".knobs")
        server.knobs.write_bytes(bytes(176))
        server.env = {
            "LD_PRELOAD": str(built),
            "DISK_KNOBS": str(server.knobs),
            "DISK_PATH": str(server.folder),
        }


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


class Speaker:
    """A process that speaks Vault's protocol. It ends with its cluster."""

    def run(self, cluster, command, env=None):
        with open(cluster.dir / f"speaker-{self.port}.log", "a") as log:
            options = {
                "stdin": subprocess.DEVNULL,
                "stdout": log,
                "stderr": log,
                "env": os.environ | (env or {}),
            }
            self.process = subprocess.Popen([str(it) for it in command], **options)
        cluster.others.append(self)
        self.url = f"http://{self.host}:{self.port}"

    def kill(self):
        self.process.kill(), self.process.wait()

    def call(self, method, path, body=None):
        link = http.client.HTTPConnection(self.host, self.port, timeout=40)
        headers = {"X-Vault-Token": self.token, "Content-Type": "application/json"}
        status, text = exchange(
            link,
            method,
            f"/v1/{path}",
            None if body is None else json.dumps(body),
            headers,
        )
        try:
            return status, json.loads(text)
        except ValueError:
            return status, text

    def data(self, method, path, body=None):
        status, answer = self.call(method, path, body)
        need(status in (200, 204), f"{method} {path}: {status} {answer}")
        return answer and answer["data"]


class Agent(Speaker):
    def __init__(self, cluster, profile=None, *options, port=18000):
        self.host, self.port, file = (
            f"{cluster.net}.200",
            port,
            cluster.dir / f"token-{port}",
        )
        listen = [
            "--listen",
            f"{self.host}:{port}",
            "--token-file",
            file,
            "--metrics",
            f"{self.host}:{port + 1}",
        ]
        self.run(
            cluster,
            [
                KEDGE,
                "--profile",
                profile or cluster.client.profile,
                "agent",
                *listen,
                *options,
            ],
        )
        is_ready = lambda: (
            exchange(
                http.client.HTTPConnection(self.host, port + 1, timeout=3),
                "GET",
                "/readyz",
            )[0]
            == 200
        )
        need(until(is_ready, 40), "the agent did not get ready")
        self.token = file.read_text().strip()

    def aws(self, service):
        import boto3

        return boto3.Session("kedge", self.token, region_name="eu-west-1").client(
            service, endpoint_url=self.url
        )
