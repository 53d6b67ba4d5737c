"""A router between the clients and the cluster.

The case runs again in a network namespace of its own, which holds the cluster. Clients run in a second one. The two
are joined only by a pair of TUN devices, whose packets `Network` carries, drops or delays. It needs root, `unshare`,
`nsenter` and `ip`, and logins need `openssl`.
"""

import base64
import fcntl
import heapq
import http.client
import itertools
import json
import os
import re
import select
import socket
import struct
import subprocess
import sys
import threading
import time

from rigs import cluster as plain
from rigs.cluster import KEDGE, exchange, said, until
from rigs.verdict import Untested, need

SERVERS = "10.1.0.1"
TCP, UDP = 6, 17


def own_network():
    if os.environ.get("KEDGE_OWN_NETWORK") != str(os.getpid()):
        probe = "unshare -n ip tuntap add dev probe mode tun && nsenter --version"
        if subprocess.run(
            probe, shell=True, capture_output=True, check=False
        ).returncode:
            print(
                "UNTESTED: it needs root, /dev/net/tun, `unshare`, `nsenter` and `ip`"
            )
            sys.exit(2)
        os.environ["KEDGE_OWN_NETWORK"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    shell("ip link set lo up", f"ip address add {SERVERS} dev lo")


def shell(*commands, inside=()):
    need(
        os.environ.get("KEDGE_OWN_NETWORK") == str(os.getpid()),
        "it is not in its own network",
    )
    for command in commands:
        result = subprocess.run(
            [*inside, *command.split()], capture_output=True, text=True, check=False
        )
        need(result.returncode == 0, f"{command}: {said(result)}")


class Packet:
    """An IPv4 packet. `up` is towards the cluster, and `port` is the server's."""

    def __init__(self, up, data):
        self.up, self.data, self.protocol = up, data, data[9]
        start = 4 * (data[0] & 15)
        ports = struct.unpack_from("!HH", data, start)
        self.client_port, self.port = ports if up else ports[::-1]
        self.server = socket.inet_ntoa(data[16:20] if up else data[12:16])
        self.is_udp, self.body = self.protocol == UDP, data[start + 8 :]
        self.is_syn = self.protocol == TCP and up and data[start + 13] & 0x12 == 2


class Network:
    """`rule(packet)` returns the seconds that the packet takes, or None to drop it, or a list of (seconds, bytes)."""

    numbers = itertools.count()

    def __init__(self, rule=lambda packet: 0):
        self.rule, self.devices, self.is_over, self.number = (
            rule,
            [],
            False,
            next(self.numbers),
        )
        self.address = f"10.2.{self.number}.2"

    def __enter__(self):
        self.holder = subprocess.Popen(["unshare", "-n", "cat"], stdin=subprocess.PIPE)
        space = lambda pid: os.readlink(f"/proc/{pid}/ns/net")
        need(
            until(lambda: space(self.holder.pid) != space("self"), 5),
            "no second namespace",
        )
        self.inside = ["nsenter", "-n", "-t", str(self.holder.pid)]
        outer, inner = f"servers{self.number}", f"clients{self.number}"
        for name in outer, inner:
            self.devices.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(
                self.devices[-1], 0x400454CA, struct.pack("16sH", name.encode(), 0x1001)
            )
        shell(
            f"ip link set {inner} netns {self.holder.pid}",
            f"ip link set {outer} up txqueuelen 5000",
        )
        shell(f"ip route add 10.2.{self.number}.0/24 dev {outer}")
        shell(
            "ip link set lo up",
            f"ip link set {inner} up txqueuelen 5000",
            inside=self.inside,
        )
        shell(
            f"ip address add {self.address} dev {inner}",
            f"ip route add default dev {inner}",
            inside=self.inside,
        )
        self.thread = threading.Thread(target=self.carry, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_over = True
        self.thread.join()
        self.holder.communicate()
        for device in self.devices:
            os.close(device)

    def carry(self):
        held, order = [], itertools.count()
        while not self.is_over:
            wait = max(0, held[0][0] - time.monotonic()) if held else 0.1
            for device in select.select(self.devices, [], [], min(wait, 0.1))[0]:
                data, up = os.read(device, 1 << 16), device == self.devices[1]
                if data[0] >> 4 == 4 and data[9] in (TCP, UDP, 1):
                    fate = self.rule(Packet(up, data))
                    for delay, sent in (
                        []
                        if fate is None
                        else fate
                        if isinstance(fate, list)
                        else [(fate, data)]
                    ):
                        heapq.heappush(
                            held,
                            (
                                time.monotonic() + delay,
                                next(order),
                                self.devices[not up],
                                sent,
                            ),
                        )
            while held and held[0][0] <= time.monotonic():
                os.write(*heapq.heappop(held)[2:])

    def run(self, profile, *args, feed="", seconds=30):
        """The command, among the clients. Its result has `took`."""
        command, began = (
            [str(it) for it in (*self.inside, KEDGE, "--profile", profile, *args)],
            time.monotonic(),
        )
        try:
            result = subprocess.run(
                command,
                input=feed,
                text=True,
                timeout=seconds,
                capture_output=True,
                check=False,
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(
                command, 124, "", f"no end in {seconds} s"
            )
        result.took = time.monotonic() - began
        return result


class Cluster(plain.Cluster):
    def __init__(self):
        super().__init__()
        self.host = SERVERS

    def must(self, *args):
        result = self.order(*args)
        need(result.returncode == 0, f"{args[:2]}: {said(result)}")
        return result

    def address(self, node):
        return f"{self.host}:{node.port}"

    def metrics(self, node):
        text = exchange(
            http.client.HTTPConnection(self.host, node.port + 1, timeout=3),
            "GET",
            "/metrics",
        )[1]
        rows = (
            line.rsplit(" ", 1)
            for line in text.splitlines()
            if line.startswith("kedge_")
        )
        return {name: float(value) for name, value in rows}


def with_seeds(profile, seeds, name, region=None):
    """A copy of the profile with these nodes as its seeds. It keeps its replicas."""
    text = profile.read_text()
    replicas = re.findall(r'"(registry@[^"]*)"', text)
    lines = f"seeds = {json.dumps([*seeds, *replicas])}" + (
        f'\nregion = "{region}"' if region else ""
    )
    copy = profile.with_name(name)
    copy.write_text(re.sub(r"seeds = \[[^]]*\]", lines, text))
    copy.chmod(0o600)
    return copy


def login_profile(cluster, app, *more):
    """Lists an issuer with one RSA key, and returns a profile that logs in with its token."""
    encode = lambda data: base64.urlsafe_b64encode(data).rstrip(b"=").decode()
    openssl = lambda *args, feed=None: (
        subprocess.run(
            ["openssl", *args],
            cwd=cluster.dir,
            input=feed,
            capture_output=True,
            check=True,
        ).stdout
    )
    openssl("genrsa", "-out", "issuer.key", "2048")
    modulus = bytes.fromhex(
        openssl("rsa", "-in", "issuer.key", "-noout", "-modulus").decode().split("=")[1]
    )
    keys = {"keys": [{"kty": "RSA", "kid": "one", "n": encode(modulus), "e": "AQAB"}]}
    (cluster.dir / "keys.json").write_text(json.dumps(keys))
    issuer, rule = "https://issuer.invalid", f"oidc://jobs/*,app={app},write"
    options = (
        "--audience",
        "kedge",
        "--issuer",
        issuer,
        "--keys",
        "keys.json",
        "--map",
        rule,
        *more,
    )
    cluster.must("ca", "add-issuer", "jobs", *options)
    claims = {
        "iss": issuer,
        "aud": "kedge",
        "sub": "job",
        "exp": int(time.time()) + 7200,
    }
    signed = ".".join(
        encode(json.dumps(it).encode())
        for it in ({"alg": "RS256", "kid": "one"}, claims)
    )
    signature = openssl("dgst", "-sha256", "-sign", "issuer.key", feed=signed.encode())
    token, profile = cluster.dir / "token", cluster.dir / "jobs.toml"
    token.write_text(f"{signed}.{encode(signature)}")
    cluster.must("ca", "profile", "jobs", "--token-file", token, "--out", profile)
    need(
        until(lambda: cluster.cli(profile, "derive", "db/main").returncode == 0, 15),
        "no login passed",
    )
    return profile


class Local(http.client.HTTPConnection):
    def __init__(self, path):
        super().__init__("localhost", timeout=20)
        self.path = str(path)

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.path)


class Agent:
    """`with` starts it among the clients. It is reached at its Unix socket."""

    numbers = itertools.count()

    def __init__(self, network, profile, *options):
        self.socket = profile.with_name(f"agent-{next(self.numbers)}.sock")
        self.log = self.socket.with_suffix(".log")
        command = (
            *network.inside,
            KEDGE,
            "--profile",
            profile,
            "agent",
            "--socket",
            self.socket,
            *options,
        )
        self.command = [str(it) for it in command]

    def __enter__(self):
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(
                self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        if not until(self.socket.exists, 20):
            self.__exit__()
            raise Untested(f"the agent did not start: {self.log.read_text()}")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def call(self, method, path, body=None, headers=None):
        return exchange(Local(self.socket), method, path, body, headers)

    def derive(self):
        """Returns the status, the text and the seconds."""
        began = time.monotonic()
        return *self.call(
            "POST", "/v1/derive", '{"path": "db/main"}'
        ), time.monotonic() - began
