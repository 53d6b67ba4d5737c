"""Key nodes with Vault's port, a token issuer, and agents."""

import contextlib
import http.client
import json
import os
import socket
import ssl
import subprocess
import time

from rigs.cluster import KEDGE, Cluster, Server, exchange, said, until
from rigs.verdict import Untested, need

VAULT_PORT = 6  # above a node's client port


def order(cluster, *args):
    result = cluster.order(*args)
    need(result.returncode == 0, f"{args[:2]}: {said(result)}")
    return result


def run(profile, *args, feed=""):
    """The command without --json, and with a standard input."""
    command = [str(it) for it in (KEDGE, "--profile", profile, *args)]
    return subprocess.run(
        command, input=feed, text=True, timeout=120, capture_output=True, check=False
    )


def must(profile, *args, **options):
    result = run(profile, *args, **options)
    need(result.returncode == 0, f"{args[:2]}: {said(result)}")
    return result.stdout


class PortedCluster(Cluster):
    """Each of its key nodes listens for Vault's clients."""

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
        made = self.order(*args, "--vault-port", port + VAULT_PORT, out=folder)
        need(made.returncode == 0, f"platform issue: {said(made)}")
        config = folder / "server.toml"
        config.write_text(
            config.read_text().replace(
                f'"[::]:{port + VAULT_PORT}"', f'"{self.host}:{port + VAULT_PORT}"'
            )
        )
        self.nodes.append(Server("node", folder, port, json.loads(made.stdout)["id"]))
        return self.nodes[-1]


class Issuer:
    """Signs tokens, and has the admins trust it under `name`."""

    def __init__(self, cluster, name="jwt"):
        self.cluster, self.name, self.url = cluster, name, f"https://{name}.example.com"
        self.new_key()

    def new_key(self):
        from cryptography.hazmat.primitives.asymmetric import ec

        self.key, self.kid = (
            ec.generate_private_key(ec.SECP256R1()),
            os.urandom(4).hex(),
        )

    def trust(self, *maps, options=()):
        import jwt

        public = json.loads(
            jwt.algorithms.ECAlgorithm.to_jwk(self.key.public_key())
        ) | {"kid": self.kid}
        keys = self.cluster.dir / f"{self.name}-keys.json"
        keys.write_text(json.dumps({"keys": [public]}))
        args = [
            "ca",
            "add-issuer",
            self.name,
            "--issuer",
            self.url,
            "--audience",
            "kedge-test",
            "--keys",
            keys,
        ]
        order(
            self.cluster,
            *args,
            *options,
            *[part for it in maps for part in ("--map", it)],
        )
        return self

    def sign(self, sub, seconds=3600, **claims):
        import jwt

        claims = {
            "iss": self.url,
            "aud": "kedge-test",
            "sub": sub,
            "exp": int(time.time()) + seconds,
        } | claims
        return jwt.encode(claims, self.key, "ES256", {"kid": self.kid})


class Speaker:
    """Something that speaks Vault's protocol. It keeps its connection if `keeps`."""

    token, link, keeps = None, None, False

    def call(self, method, path, body=None, headers=None):
        """Returns the status, and the JSON or else the text. Status 0 means that no answer came."""
        kind = (
            "application/merge-patch+json" if method == "PATCH" else "application/json"
        )
        headers = (
            {"Content-Type": kind}
            | ({"X-Vault-Token": self.token} if self.token else {})
            | (headers or {})
        )
        link = self.link = self.link if self.keeps and self.link else self.connect()
        try:
            link.request(
                method,
                f"/v1/{path}",
                json.dumps(body) if isinstance(body, dict) else body,
                headers,
            )
            answer = link.getresponse()
            status, text = answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            status, text = 0, repr(error)
        if not (self.keeps and status):
            link.close()
        try:
            return status, json.loads(text)
        except ValueError:
            return status, text

    def data(self, method, path, body=None):
        status, answer = self.call(method, path, body)
        need(status in (200, 204), f"{method} {path}: {status} {answer}")
        return answer and answer["data"]


class Port(Speaker):
    def __init__(self, cluster, node, token=None, keeps=False):
        self.host, self.port, self.token, self.keeps = (
            cluster.host,
            node.port + VAULT_PORT,
            token,
            keeps,
        )
        self.ca, self.url = cluster.home / "ca.pem", f"https://{self.host}:{self.port}"
        self.tls = ssl.create_default_context(cafile=self.ca)

    def connect(self):
        return http.client.HTTPSConnection(
            self.host, self.port, context=self.tls, timeout=12
        )

    def log_in(self, issuer, sub, **fields):
        answers = []
        ask = lambda: self.call(
            "POST", f"auth/{issuer.name}/login", {"jwt": issuer.sign(sub)} | fields
        )
        need(
            until(lambda: answers.append(ask()) or answers[-1][0] == 200, 15),
            f"the login got {answers[-1]}",
        )
        self.token = answers[-1][1]["auth"]["client_token"]
        return self


class Agent(Speaker):
    def __init__(self, cluster, profile, *options, port=18000, kedge=KEDGE):
        self.host, self.port, self.url = (
            cluster.host,
            port,
            f"http://{cluster.host}:{port}",
        )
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
            str(it) for it in (kedge, "--profile", profile, "agent", *listen, *options)
        ]

    def __enter__(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        if not until(self.is_ready, 30):
            self.__exit__()
            raise Untested(f"the agent did not get ready: {self.log.read_text()}")
        self.token = self.file.read_text().strip()
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def connect(self):
        return http.client.HTTPConnection(self.host, self.port, timeout=40)

    def is_ready(self):
        return (
            exchange(
                http.client.HTTPConnection(self.host, self.port + 1, timeout=3),
                "GET",
                "/readyz",
            )[0]
            == 200
        )

    def aws(self, service, **config):
        import boto3
        from botocore.config import Config

        session = boto3.Session("kedge", self.token, region_name="eu-west-1")
        return session.client(service, endpoint_url=self.url, config=Config(**config))


class Vault(Speaker):
    """A real one, in memory, with KV version 2 at secret/, version 1 at kv/, and transit."""

    def __init__(self, cluster, port=18200):
        self.host, self.port, self.token, self.home = (
            cluster.host,
            port,
            "root",
            cluster.dir,
        )

    def __enter__(self):
        command = [
            "vault",
            "server",
            "-dev",
            "-dev-root-token-id=root",
            "-dev-no-store-token",
        ]
        quiet = {
            "stdin": subprocess.DEVNULL,
            "stdout": subprocess.DEVNULL,
            "stderr": subprocess.DEVNULL,
        }
        try:
            address = f"-dev-listen-address={self.host}:{self.port}"
            self.process = subprocess.Popen(
                [*command, address], env=os.environ | {"HOME": str(self.home)}, **quiet
            )
        except OSError:
            raise Untested("there is no `vault` on PATH") from None
        mount = lambda path, kind: (
            self.call("POST", f"sys/mounts/{path}", {"type": kind})[0] == 204
        )
        if not (
            until(lambda: self.call("GET", "secret/config")[0] == 200, 60)
            and mount("transit", "transit")
            and mount("kv", "kv")
        ):
            self.__exit__()
            raise Untested("Vault did not start")
        return self

    __exit__, connect = Agent.__exit__, Agent.connect


@contextlib.contextmanager
def opened(*options):
    """Yields a cluster of three nodes whose port is open, the profile of its app `pay`, and an issuer for that app."""
    with PortedCluster() as cluster:
        profile = cluster.boot().new_app("pay").profile
        issuer = Issuer(cluster).trust("oidc://jwt/*,app=pay")
        order(cluster, "vault", "open", *options)
        yield cluster, profile, issuer


def create_secret(path, name, call):
    """AWS's call, at an agent's socket. Returns the status."""
    link = http.client.HTTPConnection("localhost", timeout=20)
    link.sock = socket.socket(socket.AF_UNIX)
    link.sock.connect(str(path))
    headers = {
        "X-Amz-Target": "secretsmanager.CreateSecret",
        "amz-sdk-invocation-id": call,
    }
    body = json.dumps(
        {"Name": name, "SecretString": "pay's password", "ClientRequestToken": call}
    )
    return exchange(
        link,
        "POST",
        "/",
        body,
        headers | {"Content-Type": "application/x-amz-json-1.1"},
    )[0]
