"""Key nodes with Vault's port, snapshots to go back to, and many revocations."""

import base64
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time

from rigs.cluster import KEDGE, Cluster, Server, exchange, kill, said, start, until
from rigs.verdict import Untested, need

REVOCATIONS = os.environ.get("REVOCATIONS") or KEDGE.parent / "examples" / "revocations"
VAULT_PORT = 6  # above a node's client port


def order(cluster, *args, **options):
    result = cluster.order(*args, **options)
    need(result.returncode == 0, f"{args[:2]}: {said(result)}")
    return result


def revoke_many(profile, rate, seconds):
    """Runs the project's example, which revokes made-up clients of the app `pay`."""
    need(
        os.path.exists(REVOCATIONS),
        f"there is no {REVOCATIONS}: run `cargo build --release --example revocations`",
    )
    return subprocess.run(
        [str(it) for it in (REVOCATIONS, profile, "pay", rate, seconds)],
        capture_output=True,
        text=True,
        check=False,
    )


def in_the_old_form(profile):
    """A copy of an admin's profile, with its key as the example reads it."""
    key = re.search(
        r"-----BEGIN KEDGE KEY-----(.*?)-----END KEDGE KEY-----",
        profile.read_text(),
        re.DOTALL,
    )
    text, old = (
        base64.b64encode(base64.b64decode(key[1]) + bytes(2)).decode(),
        profile.with_name("old-form.toml"),
    )
    old.touch(0o600)
    old.write_text(
        profile.read_text().replace(
            key[0],
            f"-----BEGIN KEDGE ADMIN KEY-----\n{text}\n-----END KEDGE ADMIN KEY-----",
        )
    )
    return old


class PortedCluster(Cluster):
    """Each of its key nodes listens for Vault's clients."""

    witnesses = ()

    def __exit__(self, *_):
        kill(*self.witnesses)
        super().__exit__()

    def snapshot(self):
        """Of every replica and key node, which pause for it."""
        servers = [*self.registry, *self.nodes]
        for server in servers:
            server.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for server in servers:
            shutil.copytree(
                server.folder,
                self.dir / "snapshots" / server.folder.name,
                ignore=shutil.ignore_patterns("ballast*"),
            )
        for server in servers:
            server.process.send_signal(signal.SIGCONT)
        self.await_service()

    def go_back(self, lost=()):
        kill(*self.registry, *self.nodes)
        self.nodes = [it for it in self.nodes if it not in lost]
        servers = [*self.registry, *self.nodes]
        for server in servers:
            shutil.rmtree(server.folder)
            shutil.copytree(self.dir / "snapshots" / server.folder.name, server.folder)
        start(*servers)
        time.sleep(5)

    def accept_loss(self, *options, profile=None):
        """Agrees to any loss that `recover` shows, and returns its words."""
        profile = profile or self.home / "admin.toml"
        shown = self.cli(profile, "recover", "--accept-loss", *options, seconds=90)
        code = re.search(r"--lose (\w+)", shown.stdout + shown.stderr)
        done = (
            self.cli(
                profile,
                "recover",
                "--accept-loss",
                *options,
                "--lose",
                code[1],
                seconds=90,
            )
            if code
            else shown
        )
        need(done.returncode == 0, f"recover: {said(done)}")
        self.await_service()
        return " ".join(shown.stderr.split())

    def await_service(self):
        need(
            until(lambda: self.serving() == len(self.nodes), 60),
            "the nodes were not serving in 60 s",
        )

    def new_node(self, issuer=None):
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
        made = order(self, *args, "--vault-port", port + VAULT_PORT, out=folder)
        config = folder / "server.toml"
        config.write_text(
            config.read_text().replace(
                f'"[::]:{port + VAULT_PORT}"', f'"{self.host}:{port + VAULT_PORT}"'
            )
        )
        self.nodes.append(Server("node", folder, port, json.loads(made.stdout)["id"]))
        return self.nodes[-1]


class Issuer:
    """Has the admins trust it as `jwt`, with one mapping, and signs tokens."""

    URL = "https://jwt.example.com"

    def __init__(self, cluster, mapping):
        import jwt
        from cryptography.hazmat.primitives.asymmetric import ec

        self.key, keys = (
            ec.generate_private_key(ec.SECP256R1()),
            cluster.dir / "keys.json",
        )
        keys.write_text(
            json.dumps(
                {
                    "keys": [
                        json.loads(
                            jwt.algorithms.ECAlgorithm.to_jwk(self.key.public_key())
                        )
                    ]
                }
            )
        )
        order(
            cluster,
            "ca",
            "add-issuer",
            "jwt",
            "--issuer",
            self.URL,
            "--audience",
            "kedge-test",
            "--keys",
            keys,
            "--map",
            mapping,
        )

    def sign(self, sub):
        import jwt

        return jwt.encode(
            {
                "iss": self.URL,
                "aud": "kedge-test",
                "sub": sub,
                "exp": int(time.time()) + 3600,
            },
            self.key,
            "ES256",
        )


class Speaker:
    """Speaks Vault's protocol, with a new connection for each request."""

    token = None

    def call(self, method, path, body=None):
        """Returns (status, text). Status 0 means that no answer came."""
        body = json.dumps(body) if isinstance(body, dict) else body
        return exchange(
            self.connect(),
            method,
            f"/v1/{path}",
            body,
            {"X-Vault-Token": self.token} if self.token else {},
        )

    def settled(self, method, path, body=None, seconds=20):
        """The first answer that is no refusal for now, or else the last."""
        answers = []
        until(
            lambda: (
                answers.append(self.call(method, path, body))
                or answers[-1][0] not in (0, 429, 503, 504)
            ),
            seconds,
        )
        return answers[-1]


class Port(Speaker):
    def __init__(self, cluster, node, token=None):
        self.host, self.port, self.token = cluster.host, node.port + VAULT_PORT, token
        self.tls = ssl.create_default_context(cafile=cluster.home / "ca.pem")

    def connect(self):
        return http.client.HTTPSConnection(
            self.host, self.port, context=self.tls, timeout=12
        )

    def log_in(self, issuer, sub="job"):
        status, text = self.settled("POST", "auth/jwt/login", {"jwt": issuer.sign(sub)})
        need(status == 200, f"the login got {status} {text}")
        self.token = json.loads(text)["auth"]["client_token"]
        return self


class Agent(Speaker):
    def __init__(self, cluster, profile, *options, port=18000):
        self.host, self.port = cluster.host, port
        self.file, self.log = (
            cluster.dir / f"token-{port}",
            cluster.dir / f"agent-{port}.log",
        )
        listen = [
            "--listen",
            f"{self.host}:{port}",
            "--token-file",
            self.file,
            "--metrics",
            f"{self.host}:{port + 1}",
        ]
        self.command = [
            str(it) for it in (KEDGE, "--profile", profile, "agent", *listen, *options)
        ]

    def __enter__(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        is_ready = lambda: (
            exchange(
                http.client.HTTPConnection(self.host, self.port + 1, timeout=3),
                "GET",
                "/readyz",
            )[0]
            == 200
        )
        if not until(is_ready, 30):
            self.__exit__()
            raise Untested(f"the agent did not get ready: {self.log.read_text()}")
        self.token = self.file.read_text().strip()
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def connect(self):
        return http.client.HTTPConnection(self.host, self.port, timeout=20)
