"""A cluster of real processes on loopback, made with `kedge init` and `kedge serve` as docs/operate/install.md describes."""

import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from rigs.verdict import need

# No client may leave this machine.
os.environ |= {
    "AWS_EC2_METADATA_DISABLED": "true",
    "AWS_CONFIG_FILE": os.devnull,
    "NO_PROXY": "*",
    "no_proxy": "*",
}

KEDGE = Path(os.environ.get("KEDGE_BINARY", "target/debug/kedge")).resolve()
AWAITS_SIGNATURES = 8
CLUSTERS = []


def stop_early(*_):
    for cluster in CLUSTERS:
        cluster.__exit__()
    os._exit(2)


signal.signal(signal.SIGINT, stop_early)
signal.signal(signal.SIGTERM, stop_early)


def until(check, seconds):
    end = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < end:
        time.sleep(0.2)
    return result


def said(result):
    """A command's exit code and its words, on one line."""
    return f"exit {result.returncode}, {' '.join((result.stdout + result.stderr).split())[:200]!r}"


class Server:
    def __init__(self, role, folder, port=None, id=None):
        self.role, self.folder, self.port, self.id = role, folder, port, id
        self.data, self.log = folder / "data", folder.with_suffix(".log")
        self.process, self.env = None, {}

    def start(self):
        command = [
            KEDGE,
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

    def kill(self):
        process, self.process = self.process, None
        if process:
            process.kill()
            process.communicate()

    def replace_data(self, source=None):
        """Gives the stopped server a copy of `source`, or an empty disk.

        With a copy, a replica loses its note. It would otherwise count as empty, and nothing would go back.
        """
        shutil.rmtree(self.data, ignore_errors=True)
        if source:
            shutil.copytree(source, self.data)
            for note in self.folder.glob("reached-*"):
                note.unlink()


def start(*servers):
    for server in servers:
        server.start()


def kill(*servers):
    for server in servers:
        server.kill()


class Cluster:
    """`with` lays it out, and afterwards removes it. `boot` starts it."""

    def __init__(self, admins=1, threshold=1):
        self.admins, self.threshold = admins, threshold
        # An address of its own, so that clusters that run side by side never share a port.
        self.host = "127." + ".".join(
            str(random.SystemRandom().randint(1, 254)) for _ in range(3)
        )
        self.nodes, self.node_env = [], {}

    def __enter__(self):
        need(KEDGE.exists(), f"there is no {KEDGE}: build it, or set KEDGE_BINARY")
        self.dir = Path(tempfile.mkdtemp(prefix="kedge-fault-"))
        self.home = self.dir / "prod"
        self.authority = Server("authority", self.home / "authority-0")
        self.registry = [
            Server("registry", self.home / f"registry-{slot}") for slot in range(3)
        ]
        CLUSTERS.append(self)
        args = [
            "--authority",
            f"{self.host}:17000",
            "--admins",
            self.admins,
            "--threshold",
            self.threshold,
        ]
        for slot in range(3):
            args += ["--registry", f"{'abc'[slot]}={self.host}:{17010 + 10 * slot}"]
        for index in range(10):
            args += ["--seed", f"{self.host}:{17100 + 10 * index}"]
        made = self.cli(None, "init", self.home, *args)
        if made.returncode:
            self.__exit__()
        need(made.returncode == 0, f"init: {said(made)}")
        return self

    def __exit__(self, *_):
        kill(*self.nodes, *self.registry, self.authority)
        shutil.rmtree(self.dir, ignore_errors=True)

    def boot(self, nodes=3, issuer=None):
        start(self.authority, *self.registry)
        start(*[self.new_node(issuer) for _ in range(nodes)])
        need(
            until(lambda: self.serving() == nodes, 40),
            f"{nodes} nodes were not serving in 40 s",
        )
        return self

    def new_node(self, issuer=None):
        """Makes a node's folder, on the word of the admins or of an issuer's profile."""
        index = len(self.nodes)
        folder, port = self.dir / f"node-{index}", 17100 + 10 * index
        args = [
            "platform",
            "issue",
            "--region",
            "abc"[index % 3],
            "--address",
            f"{self.host}:{port}",
            "--threads",
            1,
        ]
        made = (
            self.cli(issuer, *args, "--out", folder)
            if issuer
            else self.order(*args, out=folder)
        )
        need(made.returncode == 0, f"platform issue: {said(made)}")
        self.nodes.append(Server("node", folder, port, json.loads(made.stdout)["id"]))
        self.nodes[-1].env = self.node_env
        return self.nodes[-1]

    def new_app(self, name):
        made = self.order("app", "create", name)
        need(made.returncode == 0, f"app create: {said(made)}")
        client = Client(self, name)
        for node in self.nodes:
            need(
                until(lambda node=node: client.derive(node), 15),
                f"app {name} got no key from a node",
            )
        return client

    def cli(self, profile, *args, seconds=40, env=None):
        """It has no standard input. A command that runs out of time has the code 124."""
        command = [
            str(it)
            for it in [
                KEDGE,
                "--json",
                *(["--profile", profile] if profile else []),
                *args,
            ]
        ]
        options = {
            "stdin": subprocess.DEVNULL,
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

    def admin(self, *args, who=1, **options):
        """Runs a command as one admin alone."""
        return self.cli(
            self.home / ("admin.toml" if who == 1 else f"admin-{who}.toml"),
            *args,
            **options,
        )

    def order(self, *args, out=None, **options):
        """Runs a command, and has as many more admins sign as it asks for."""
        folder = ["--out", out] if out else []
        result = self.admin(*args, *folder, **options)
        for who in range(2, self.admins + 1):
            if result.returncode == AWAITS_SIGNATURES:
                result = self.admin(
                    "proposal",
                    "sign",
                    json.loads(result.stdout)["proposal"],
                    *folder,
                    who=who,
                    **options,
                )
        return result

    def serving(self):
        """How many running nodes are ready."""
        return sum(self.is_ready(node) for node in self.nodes if node.process)

    def is_ready(self, node):
        return (
            exchange(
                http.client.HTTPConnection(self.host, node.port + 1, timeout=2),
                "GET",
                "/readyz",
            )[0]
            == 200
        )


class Client:
    """An app's profile, and its certificate for plain HTTP."""

    def __init__(self, cluster, app, instance="one", lifetime="90d", env=None):
        self.cluster, self.profile = cluster, cluster.dir / f"{app}-{instance}.toml"
        args = [
            "app",
            "issue",
            app,
            "--instance",
            instance,
            "--write",
            "--lifetime",
            lifetime,
            "--out",
            self.profile,
        ]
        made = cluster.admin(*args, env=env)
        need(made.returncode == 0, f"app issue: {said(made)}")
        self.tls = self.new_tls()

    def new_tls(self):
        tls = ssl.create_default_context(cafile=self.cluster.home / "ca.pem")
        tls.load_cert_chain(self.profile.with_suffix(".pem"))
        return tls

    def call(self, node, method, path, body=None, headers=None):
        link = http.client.HTTPSConnection(
            self.cluster.host, node.port, context=self.tls, timeout=7
        )
        return exchange(link, method, path, body, headers)

    def derive(self, node):
        """The key of `db/main`, or None if the node refuses."""
        status, body = self.call(node, "POST", "/v1/derive", '{"path": "db/main"}')
        return json.loads(body)["key"] if status == 200 else None

    def get(self, node, name):
        return self.call(node, "GET", f"/v1/secrets/{name}")

    def put(self, node, name, value, headers=None):
        """Repeats the write until it is acknowledged."""
        is_done = lambda: (
            self.call(node, "PUT", f"/v1/secrets/{name}", value, headers)[0] == 200
        )
        need(until(is_done, 15), f"the put of {name} was not acknowledged")

    def read(self, node, name, seconds=15):
        """The first answer that is not a refusal, or else the last refusal."""
        answers = []
        until(
            lambda: (
                answers.append(self.get(node, name)) or answers[-1][0] in (200, 404)
            ),
            seconds,
        )
        return answers[-1]


def exchange(link, method, path, body=None, headers=None):
    """Returns (status, text). Status 0 means that no answer came."""
    try:
        link.request(method, path, body, headers or {})
        answer = link.getresponse()
        return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    finally:
        link.close()
