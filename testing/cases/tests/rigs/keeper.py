"""A token issuer, its web server and a keeper."""

import contextlib
import http.client
import http.server
import json
import os
import ssl
import subprocess
import sys
import threading
import time

from rigs.cluster import Cluster, Server, exchange, said, start, until
from rigs.verdict import need

VAULT_PORT = 6  # above a node's client port


def order(cluster, *args, **options):
    result = cluster.order(*args, **options)
    need(result.returncode == 0, f"{args[:2]}: {said(result)}")
    return result


class PortedCluster(Cluster):
    """Each of its key nodes listens for Vault's clients."""

    def new_node(self, issuer=None, options=()):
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
        made = order(
            self, *args, "--vault-port", port + VAULT_PORT, *options, out=folder
        )
        config = folder / "server.toml"
        config.write_text(
            config.read_text().replace(
                f'"[::]:{port + VAULT_PORT}"', f'"{self.host}:{port + VAULT_PORT}"'
            )
        )
        self.nodes.append(Server("node", folder, port, json.loads(made.stdout)["id"]))
        return self.nodes[-1]

    def vault(self, node, method, path, body=None, token=None, headers=None):
        """One request on a new connection to Vault's port. Status 0 means that no answer came."""
        tls = ssl.create_default_context(cafile=self.home / "ca.pem")
        link = http.client.HTTPSConnection(
            self.host, node.port + VAULT_PORT, context=tls, timeout=10
        )
        headers = ({"X-Vault-Token": token} if token else {}) | (headers or {})
        status, text = exchange(
            link, method, f"/v1/{path}", body and json.dumps(body), headers
        )
        try:
            return status, json.loads(text)
        except ValueError:
            return status, text


class Key:
    """One of an issuer's signing keys."""

    def __init__(self, kid):
        from cryptography.hazmat.primitives.asymmetric import ec

        self.kid, self.private = kid, ec.generate_private_key(ec.SECP256R1())

    def public(self, **more):
        import jwt

        jwk = json.loads(jwt.algorithms.ECAlgorithm.to_jwk(self.private.public_key()))
        return jwk | {"kid": self.kid, "use": "sig", "alg": "ES256"} | more

    def sign(self, sub="job", headers=None, **claims):
        import jwt

        claims = {
            "iss": "https://ci.example.com",
            "aud": "kedge-test",
            "sub": sub,
            "exp": int(time.time()) + 3600,
        } | claims
        return jwt.encode(
            claims, self.private, "ES256", {"kid": self.kid} | (headers or {})
        )


def key_set(*keys, **more):
    return json.dumps(
        {"keys": [it.public() if isinstance(it, Key) else it for it in keys]} | more
    )


def add_issuer(cluster, keys, *options, name="ci", maps=("oidc://{name}/*,app=shop",)):
    """Returns the command's result."""
    file = cluster.dir / f"{name}-keys.json"
    file.write_text(keys)
    args = [
        "ca",
        "add-issuer",
        name,
        "--issuer",
        "https://ci.example.com",
        "--audience",
        "kedge-test",
        "--keys",
        file,
    ]
    return cluster.order(
        *args,
        *options,
        *[part for it in maps for part in ("--map", it.replace("{name}", name))],
    )


def log_in(cluster, token, name="ci", *options, out=None):
    """`kedge login` with a token, and its result."""
    folder = cluster.dir / f"login-{os.urandom(4).hex()}"
    folder.mkdir()
    (folder / "token").write_text(token)
    made = cluster.admin(
        "ca",
        "profile",
        name,
        "--token-file",
        folder / "token",
        "--out",
        folder / "p.toml",
        *options,
    )
    need(made.returncode == 0, f"ca profile: {said(made)}")
    return cluster.cli(
        folder / "p.toml", "login", "--out", out or folder / "client.pem"
    )


def in_own_namespaces():
    """Runs the script again with mounts and a network of its own. It needs root, `unshare` and `ip`."""
    if os.environ.get("KEDGE_CASE_IS_APART") != "1":
        command = [
            "unshare",
            "--mount",
            "--net",
            "sh",
            "-c",
            'ip link set lo up || exit 2; exec "$@"',
            "-",
            sys.executable,
            *sys.argv,
        ]
        if subprocess.run(
            ["unshare", "--mount", "--net", "true"], check=False
        ).returncode:
            print("UNTESTED: it needs root, to make namespaces")
            sys.exit(2)
        os.execvpe("unshare", command, os.environ | {"KEDGE_CASE_IS_APART": "1"})


def sh(*command):
    result = subprocess.run(
        [str(it) for it in command], capture_output=True, text=True, check=False
    )
    need(result.returncode == 0, f"{command}: {said(result)}")


def set_hosts(cluster, text):
    """Only in a mount namespace of the script's own."""
    (hosts := cluster.dir / "hosts").write_text("127.0.0.1 localhost\n" + text)
    sh("mount", "--bind", hosts, "/etc/hosts")


def new_witnesses(cluster):
    """Three folders. The cluster stops their servers at its end."""
    witnesses = [
        Server("witness", cluster.dir / f"witness-{index}", 17420 + 10 * index)
        for index in range(3)
    ]
    for it in witnesses:
        order(
            cluster,
            "witness",
            "new",
            "--address",
            f"{cluster.host}:{it.port}",
            "--out",
            it.folder,
        )
    cluster.registry += witnesses
    return witnesses


def name_witnesses(cluster, witnesses):
    start(*witnesses)
    need(
        until(lambda: all((it.data / "id").exists() for it in witnesses), 20),
        "the witnesses did not start",
    )
    order(
        cluster,
        "witness",
        "set",
        *[
            f"{(it.data / 'id').read_text().strip()}@{cluster.host}:{it.port}"
            for it in witnesses
        ],
    )


class FarWay:
    """A TCP relay that holds each byte for half of `round_trip`, in both directions. It limits no rate."""

    def __init__(self, host, port, target, round_trip):
        import asyncio

        async def carry(reader, writer):
            queue = asyncio.Queue()

            async def deliver():
                with contextlib.suppress(OSError):
                    while (item := await queue.get())[1]:
                        await asyncio.sleep(item[0] - time.monotonic())
                        writer.write(item[1])
                        await writer.drain()
                writer.close()

            task = asyncio.create_task(deliver())
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic() + round_trip / 2, data))
            queue.put_nowait((0, b""))
            await task

        async def join(reader, writer):
            with contextlib.suppress(OSError):
                far_reader, far_writer = await asyncio.open_connection(
                    host, target, limit=1 << 20
                )
                await asyncio.gather(
                    carry(reader, far_writer), carry(far_reader, writer)
                )
            writer.close()

        async def serve():
            await (
                await asyncio.start_server(join, host, port, limit=1 << 20)
            ).serve_forever()

        threading.Thread(target=asyncio.run, args=[serve()], daemon=True).start()
