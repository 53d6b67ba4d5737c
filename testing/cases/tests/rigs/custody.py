"""A cluster that is installed as docs/operate/install.md says, a token issuer and its web server.

Three admins each have a folder and a key of their own, and the threshold is two.
"""

import http.client
import http.server
import json
import os
import random
import shutil
import ssl
import subprocess
import tempfile
import threading
import time
from email.utils import formatdate
from pathlib import Path

from rigs import cluster as base
from rigs.cluster import KEDGE, Server, exchange, kill, start, until
from rigs.verdict import need

AWAITS_SIGNATURES = 8


def said(result, most=300):
    return f"exit {result.returncode}, {' '.join((result.stdout + result.stderr).split())[:most]!r}"


def done(result):
    need(
        result.returncode == 0,
        f"{' '.join(result.args[1:])[-200:]}: {said(result, 600)}",
    )
    return result


def kedge(*args, cwd, env=None, feed="", seconds=60):
    command = [str(it) for it in (KEDGE, *args)]
    options = {
        "input": feed,
        "text": True,
        "capture_output": True,
        "env": os.environ | (env or {}),
    }
    try:
        return subprocess.run(command, cwd=cwd, timeout=seconds, **options, check=False)
    except subprocess.TimeoutExpired:
        return subprocess.CompletedProcess(
            command, 124, "", f"no answer in {seconds} s"
        )


class Person:
    """A machine of its own, with ~/.kedge/admin.key and a copy of the profile."""

    def __init__(self, platform, name):
        self.home = platform.dir / name
        self.home.mkdir()
        self.profile, self.env = self.home / "admin.toml", {"HOME": str(self.home)}
        made = kedge(
            "--json",
            "key",
            "new",
            self.home / ".kedge/admin.key",
            cwd=self.home,
            env=self.env,
        )
        self.key = json.loads(done(made).stdout)["key"]

    def take_profile(self, prod):
        shutil.copy(prod / "admin.toml", self.profile)
        shutil.copytree(prod / "releases", self.home / "releases", dirs_exist_ok=True)
        return self

    def __call__(self, *args, env=None, **options):
        return kedge(
            "--profile",
            self.profile,
            *args,
            cwd=self.home,
            env=self.env | (env or {}),
            **options,
        )

    def json(self, *args, **options):
        return json.loads(self("--json", *args, **options).stdout)


class Platform:
    """`with` installs and starts it, and afterwards removes it."""

    def __init__(self, threshold=2):
        self.host = "127." + ".".join(
            str(random.SystemRandom().randint(1, 254)) for _ in range(3)
        )
        self.threshold, self.nodes, self.registry, self.authority, self.others = (
            threshold,
            [],
            [],
            [],
            [],
        )

    def __enter__(self):
        need(KEDGE.exists(), f"there is no {KEDGE}: build it, or set KEDGE_BINARY")
        self.dir = Path(tempfile.mkdtemp(prefix="kedge-teams-"))
        base.CLUSTERS.append(self)
        try:
            self.install()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.others:
            process.kill()
            process.wait()
        kill(*self.nodes, *self.registry, *self.authority)
        shutil.rmtree(self.dir, ignore_errors=True)

    def machine_key(self, name):
        path = self.dir / "keys" / f"{name}.key"
        return path, json.loads(
            done(kedge("--json", "key", "new", path, cwd=self.dir)).stdout
        )["key"]

    def give_key(self, folder, path):
        config = folder / "server.toml"
        lines = config.read_text().splitlines()
        config.write_text(
            "\n".join(
                f'credential = "{path}"' if it.startswith("credential") else it
                for it in lines
            )
        )

    def install(self):
        self.prod, host = self.dir / "prod", self.host
        self.ann, self.bob, self.eve = self.admins = [
            Person(self, it) for it in ("ann", "bob", "eve")
        ]
        keys = [self.machine_key(f"registry-{slot}") for slot in range(3)]
        args = [
            "--threshold",
            self.threshold,
            "--authority",
            f"{host}:17000",
            "--machine-key",
            keys[0][0],
        ]
        for admin in self.admins:
            args += ["--admin", admin.key]
        for slot, (_, key) in enumerate(keys):
            args += [
                "--registry",
                f"{'abc'[slot]}={host}:{17010 + 10 * slot}",
                "--registry-key",
                key,
            ]
            args += ["--seed", f"{host}:{17100 + 10 * slot}"]
        done(kedge("init", self.prod, *args, "--min-nodes", 3, cwd=self.dir))
        for admin in self.admins[: self.threshold]:
            signing = [
                "--profile",
                self.prod / "admin.toml",
                "proposal",
                "sign",
                self.prod / "first.proposal",
            ]
            signed = kedge(*signing, cwd=admin.home, env=admin.env)
        done(signed)
        for admin in self.admins:
            admin.take_profile(self.prod)
        self.authority = [Server("authority", self.prod / "authority-0")]
        self.registry = [
            Server("registry", self.prod / f"registry-{slot}") for slot in range(3)
        ]
        for server, (path, _) in zip(self.registry, keys):
            self.give_key(server.folder, path)
        start(*self.authority, *self.registry)
        for _ in range(3):
            self.new_node().start()
        self.await_nodes()
        self.ca, self.job = self.prod / "ca.pem", self.person("job")

    def new_node(self):
        index = len(self.nodes)
        (path, key), folder, port = (
            self.machine_key(f"node-{index}"),
            self.dir / f"node-{index}",
            17100 + 10 * index,
        )
        where = [
            "--region",
            "abc"[index % 3],
            "--address",
            f"{self.host}:{port}",
            "--threads",
            1,
        ]
        made = done(self.order("platform", "issue", *where, "--key", key, out=folder))
        self.give_key(folder, path)
        self.nodes.append(Server("node", folder, port, json.loads(made.stdout)["id"]))
        return self.nodes[-1]

    def await_nodes(self):
        ask = lambda it: exchange(
            http.client.HTTPConnection(self.host, it.port + 1, timeout=2),
            "GET",
            "/readyz",
        )
        need(
            until(lambda: all(ask(it)[0] == 200 for it in self.nodes), 90),
            "the nodes were not serving in 90 s",
        )

    def person(self, name):
        return Person(self, name).take_profile(self.prod)

    def propose(self, *args, by=None, **options):
        made = (by or self.admins[0])("--json", *args, **options)
        need(
            made.returncode == AWAITS_SIGNATURES,
            f"{args[:2]} made no proposal: {said(made)}",
        )
        return (by or self.admins[0]).home / json.loads(made.stdout)["proposal"]

    def order(self, *args, out=None, **options):
        """The first admin proposes it, and the second signs."""
        first, folder = self.admins[0], ["--out", out] if out else []
        result = first("--json", *args, *folder, **options)
        if result.returncode != AWAITS_SIGNATURES:
            return result
        return self.admins[1](
            "--json",
            "proposal",
            "sign",
            first.home / json.loads(result.stdout)["proposal"],
            *folder,
        )

    def must(self, *args, **options):
        return json.loads(done(self.order(*args, **options)).stdout)

    def new_app(self, *names):
        """Each has the secret db/password, whose value is the app's name."""
        self.must("app", "create", *names)
        self.must(
            "delegate",
            "add",
            self.job.key,
            *[it for name in names for it in ("--certify", name)],
        )
        for name in names:
            writer = self.issue(name, "writer", "--write")
            need(
                until(
                    lambda writer=writer, name=name: (
                        writer("put", "db/password", feed=name).returncode == 0
                    ),
                    20,
                ),
                f"{name} took no put",
            )

    def issue(self, app, instance, *rights, by=None):
        profile = self.dir / f"{app}-{instance}.toml"
        done(
            (by or self.job)(
                "app", "issue", app, "--instance", instance, *rights, "--out", profile
            )
        )
        return Client(self, profile)

    def file(self, name, text):
        (self.dir / name).write_text(text)
        return self.dir / name

    def spawn(self, name, *args):
        with open(self.dir / f"{name}.log", "a") as log:
            command = [str(it) for it in (KEDGE, *args)]
            self.others.append(
                subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
                )
            )
        return self.others[-1]


class Client:
    """A profile for the command, and its certificate for plain HTTP."""

    def __init__(self, platform, profile):
        self.platform, self.profile, self.pem = (
            platform,
            profile,
            profile.with_suffix(".pem"),
        )

    def __call__(self, *args, **options):
        return kedge("--profile", self.profile, *args, cwd=self.platform.dir, **options)

    def link(self, node=0):
        tls = ssl.create_default_context(cafile=self.platform.ca)
        tls.load_cert_chain(self.pem)
        return http.client.HTTPSConnection(
            self.platform.host, self.platform.nodes[node].port, context=tls, timeout=10
        )

    def http(self, method, path, body=None, node=0):
        return exchange(
            self.link(node),
            method,
            f"/v1/{path}",
            body,
            {"Date": formatdate(usegmt=True)},
        )


class Key:
    def __init__(self, kid):
        import jwt
        from cryptography.hazmat.primitives.asymmetric import ec

        self.kid, self.private = kid, ec.generate_private_key(ec.SECP256R1())
        self.jwk = json.loads(
            jwt.algorithms.ECAlgorithm.to_jwk(self.private.public_key())
        ) | {"kid": kid}


class Issuer:
    """Signs tokens, and can serve its key set on the cluster's loopback address."""

    AUDIENCE = "kedge-case"

    def __init__(self, platform, name, iss=None):
        self.platform, self.name, self.iss = (
            platform,
            name,
            iss or f"https://{name}.invalid",
        )
        self.key, self.tokens, self.fetches = Key("one"), 0, 0
        self.listed = [self.key.jwk]

    def text(self):
        return json.dumps({"keys": self.listed})

    def adding(self, *options, keys=None):
        """The arguments of the order that trusts it."""
        keys = keys or self.platform.file(f"{self.name}.json", self.text())
        return [
            "ca",
            "add-issuer",
            self.name,
            "--issuer",
            self.iss,
            "--audience",
            self.AUDIENCE,
            "--keys",
            keys,
            *options,
        ]

    def serve(self, port=18500):
        issuer = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                body = issuer.text().encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
                issuer.fetches += 1

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer((self.platform.host, port), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"http://{self.platform.host}:{port}/jwks"

    def token(self, claims, key=None):
        import jwt

        key, claims = (
            key or self.key,
            claims
            | {"iss": self.iss, "aud": self.AUDIENCE, "exp": int(time.time()) + 3600},
        )
        return jwt.encode(claims, key.private, "ES256", {"kid": key.kid})

    def client(self, claims, *options, key=None):
        self.tokens += 1
        token = self.platform.file(
            f"{self.name}-{self.tokens}.token", self.token(claims, key)
        )
        token.chmod(0o600)
        profile = token.with_suffix(".toml")
        done(
            self.platform.admins[0](
                "ca",
                "profile",
                self.name,
                "--token-file",
                token,
                *options,
                "--out",
                profile,
            )
        )
        return Client(self.platform, profile)


def pod(namespace, account, name="pod-1"):
    return {
        "kubernetes.io": {
            "namespace": namespace,
            "serviceaccount": {"name": account},
            "pod": {"name": name},
        }
    }


def maps(*mappings):
    return [it for mapping in mappings for it in ("--map", mapping)]
