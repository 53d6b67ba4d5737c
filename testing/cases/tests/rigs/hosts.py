"""A cluster whose servers each have their own clocks, disk and links. It needs `unshare -rm` and a C compiler."""

import http.client
import itertools
import json
import mmap
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from rigs import cluster as _cluster
from rigs.cluster import Cluster, Server, exchange, kill, said, start, until
from rigs.verdict import need

HERE = Path(__file__).absolute().parent


ROUND_TRIPS = {"ab": 0.065, "ac": 0.080, "bc": 0.140}
DISK_AT, FILES_AT = 88, 256


def in_own_mount_namespace():
    """Runs the script again where it may mount, with its temporary folder in memory."""
    if not os.environ.get("KEDGE_CASE_MAY_MOUNT"):
        if (
            not shutil.which("unshare")
            or subprocess.run(["unshare", "-rm", "true"], check=False).returncode
        ):
            print("UNTESTED: no mount namespace")
            sys.exit(2)
        with tempfile.TemporaryDirectory(prefix="kedge-case-") as folder:
            env = os.environ | {"KEDGE_CASE_MAY_MOUNT": folder, "TMPDIR": folder}
            child = subprocess.Popen(
                ["unshare", "-rm", sys.executable, *sys.argv], env=env
            )
            for number in signal.SIGINT, signal.SIGTERM:
                signal.signal(number, lambda number, _: child.send_signal(number))
            code = child.wait()
        sys.exit(code)
    if subprocess.run(
        [
            "mount",
            "-t",
            "tmpfs",
            "-o",
            "size=6g",
            "none",
            os.environ["KEDGE_CASE_MAY_MOUNT"],
        ],
        check=False,
    ).returncode:
        print("UNTESTED: mount failed")
        sys.exit(2)


class Host:
    """One server's machine."""

    def __init__(self, site, server, name, region, port, number):
        self.server, self.shadow = (
            server,
            site.dir / f"{name}.shadow" if site.loses_power else None,
        )
        server.host, server.name, server.region, server.port = self, name, region, port
        file = site.dir / f"{name}.knobs"
        file.write_bytes(bytes(FILES_AT + 4096 * 40))
        with open(file, "r+b") as opened:
            self.knobs = mmap.mmap(opened.fileno(), 0)
        self.pace = (0, 0, 1000, 0, 1)
        self.set_clock(), self.set_disk()
        server.env = {
            "LD_PRELOAD": str(site.dir / "host.so"),
            "HOST_KNOBS": str(file),
            "HOST_DISK": str(server.folder),
        }
        if site.relay:
            server.env["HOST_RELAY"] = str(20000 + 300 * number)
        if self.shadow:
            server.env["HOST_SHADOW"] = str(self.shadow)

    def set_clock(self, rate=1, ahead=0, wall_keeps_pace=False, skip=0):
        """From now on its clocks run at `rate`, and its wall clock starts `ahead` seconds from the truth."""
        now, (since, shown, thousandths, *_) = time.monotonic_ns(), self.pace
        self.pace = (
            now,
            shown + (now - since) * thousandths // 1000 + int(skip * 1e9),
            int(rate * 1000),
            int(ahead * 1e9),
            wall_keeps_pace,
        )
        turn = struct.unpack_from("q", self.knobs)[0] + 1
        struct.pack_into("5q", self.knobs, 8 + 40 * (turn & 1), *self.pace)
        self.knobs[0:8] = struct.pack("q", turn)

    def set_disk(
        self,
        reads=0,
        writes=0,
        syncs=0,
        sync_s=0.0005,
        jitter_s=0.001,
        full=False,
        only="",
    ):
        """`reads`, `writes` and `syncs` are the thousandths that fail."""
        values = (
            reads,
            writes,
            syncs,
            int(sync_s * 1e6),
            int(jitter_s * 1e6),
            full,
            only.encode(),
        )
        self.knobs[DISK_AT:FILES_AT] = struct.pack("6q120s", *values)

    def give_volume(self, mib, options=""):
        data, kept = self.server.data, self.server.folder / "data-before"
        data.mkdir(exist_ok=True), data.rename(kept), data.mkdir()
        need(
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", f"size={mib}m{options}", "none", data],
                check=False,
            ).returncode
            == 0,
            "mount failed",
        )
        shutil.copytree(kept, data, dirs_exist_ok=True), shutil.rmtree(kept)

    def names(self, folder):
        """{name: (is a folder, identity)}"""
        found = {it.name: it.lstat() for it in folder.iterdir() if it.name[0] != "."}
        return {
            name: (it.st_mode >> 12 == 4, f"{it.st_dev}-{it.st_ino}")
            for name, it in found.items()
        }

    def settle(self):
        """All that is on its disk now is durable."""
        if not self.shadow:
            return
        shutil.rmtree(self.shadow, ignore_errors=True), self.shadow.mkdir()
        self.knobs[FILES_AT:] = bytes(4096 * 40)
        for folder in [
            self.server.folder,
            *(it for it in self.server.folder.rglob("*") if it.is_dir()),
        ]:
            names, about = self.names(folder), folder.stat()
            lines = [
                f"{'fd'[is_folder]} {key} {name}\n"
                for name, (is_folder, key) in names.items()
            ]
            (self.shadow / f"{about.st_dev}-{about.st_ino}").write_text("".join(lines))
            for name, (is_folder, key) in names.items():
                if not is_folder and not name.startswith("ballast"):
                    shutil.copyfile(folder / name, self.shadow / key)


class Site(Cluster):
    """`replicas` and `nodes` give each server's region, as a letter."""

    def __init__(
        self,
        replicas="abc",
        nodes="abc",
        relayed=False,
        far=False,
        loses_power=False,
        mib=None,
        replica_mib=None,
    ):
        super().__init__()
        self.plan, self.far, self.loses_power, self.mib, self.replica_mib = (
            (replicas, nodes),
            far,
            loses_power,
            mib,
            replica_mib,
        )
        self.relay, self.cuts, self.extra = relayed or far, set(), {}

    def __enter__(self):
        need(
            _cluster.KEDGE.exists(),
            f"there is no {_cluster.KEDGE}: build it, or set KEDGE_BINARY",
        )
        self.dir = Path(tempfile.mkdtemp(prefix="kedge-fault-"))
        self.home, (replicas, nodes) = self.dir / "prod", self.plan
        self.authority = Server("authority", self.home / "authority-0")
        self.registry = [
            Server("registry", self.home / f"registry-{slot}")
            for slot in range(len(replicas))
        ]
        _cluster.CLUSTERS.append(self)
        try:
            self.lay_out(replicas, nodes)
        except BaseException:
            self.__exit__()
            raise
        return self

    def lay_out(self, replicas, nodes):
        built = subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                "-O1",
                "-w",
                HERE / "host.c",
                "-o",
                self.dir / "host.so",
                "-ldl",
            ],
            check=False,
        )
        need(built.returncode == 0, "it needs a C compiler")
        args = ["--authority", f"{self.host}:17000", "--admins", 1, "--threshold", 1]
        for slot, region in enumerate(replicas):
            args += ["--registry", f"{region}={self.host}:{17010 + 10 * slot}"]
        for index in range(len(nodes)):
            args += ["--seed", f"{self.host}:{17100 + 10 * index}"]
        need(
            (made := self.cli(None, "init", self.home, *args)).returncode == 0,
            f"init: {said(made)}",
        )
        for slot, replica in enumerate(self.registry):
            Host(self, replica, f"r{slot}", replicas[slot], 17010 + 10 * slot, slot)
            self.replica_mib and replica.host.give_volume(self.replica_mib)
            replica.host.settle()
        if self.relay:
            ports = {f"r{it}": [17010 + 10 * it] for it in range(len(replicas))}
            ports |= {
                f"n{it}": [17100 + 10 * it + step for step in (0, 2)]
                for it in range(len(nodes))
            } | {"auth": [17000]}
            number = lambda name: int(name[1:]) + 5 * (name[0] == "n")
            listeners = [
                (3000 + 300 * number(a) + port, f"{a}-{b}", port)
                for a in ports
                if a != "auth"
                for b in ports
                for port in ports[b]
            ]
            self.relay = subprocess.Popen(
                [sys.executable, HERE / "relay.py"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            print(json.dumps([self.host, listeners]), file=self.relay.stdin, flush=True)
            need(self.relay.stdout.readline(), "the relay did not start")
            self.regions = {f"r{at}": it for at, it in enumerate(replicas)} | {
                f"n{at}": it for at, it in enumerate(nodes)
            }
            self.route()
        start(self.authority, *self.registry)
        for index, region in enumerate(nodes):
            folder, port = self.dir / f"node-{index}", 17100 + 10 * index
            made = self.order(
                "platform",
                "issue",
                "--region",
                region,
                "--address",
                f"{self.host}:{port}",
                "--threads",
                1,
                out=folder,
            )
            need(made.returncode == 0, f"platform issue: {said(made)}")
            self.nodes.append(
                node := Server("node", folder, port, json.loads(made.stdout)["id"])
            )
            Host(self, node, f"n{index}", region, port, 5 + index)
            self.mib and node.host.give_volume(self.mib)
            node.host.settle()
        start(*self.nodes)
        need(
            until(lambda: self.serving() == len(nodes), 60),
            f"{len(nodes)} nodes were not serving in 60 s",
        )

    def __exit__(self, *_):
        kill(*self.nodes, *self.registry, self.authority)
        if isinstance(self.relay, subprocess.Popen):
            self.relay.kill(), self.relay.wait()
        if logs := os.environ.get("KEEP_LOGS"):
            os.makedirs(logs, exist_ok=True)
            for server in self.servers:
                server.log.exists() and shutil.copy(server.log, logs)
        for server in self.servers:
            if os.path.ismount(server.data):
                subprocess.run(
                    ["umount", "-l", server.data], capture_output=True, check=False
                )
        shutil.rmtree(self.dir, ignore_errors=True)

    @property
    def servers(self):
        return self.registry + self.nodes

    def route(self):
        """Gives the relay the regions' distances, `cuts` (pairs of names) and `extra` (a rule for a pair)."""
        rules = {}
        for a, here in self.regions.items():
            for b, there in self.regions.items():
                delay = (
                    ROUND_TRIPS.get("".join(sorted(here + there)), 0) / 2
                    if self.far
                    else 0
                )
                rules[f"{a}-{b}"] = {
                    "delay": delay,
                    "cut": (a, b) in self.cuts,
                } | self.extra.get((a, b), {})
        print(json.dumps(rules), file=self.relay.stdin, flush=True)

    def page(self, server, path, seconds=2):
        status, text = exchange(
            http.client.HTTPConnection(self.host, server.port + 1, timeout=seconds),
            "GET",
            path,
        )
        return status, text.strip()

    def metric(self, server, name):
        lines = self.page(server, "/metrics", 0.5)[1].splitlines()
        return sum(float(it.split()[-1]) for it in lines if it.startswith(name))

    def leader(self):
        leaders = lambda: [
            it
            for it in self.registry
            if it.process and self.metric(it, "kedge_registry_lead")
        ]
        return need(until(leaders, 10), "no replica leads")[0]

    def words(self, *args, seconds=20):
        """What a command prints for a person."""
        command = [_cluster.KEDGE, "--profile", self.home / "admin.toml", *args]
        done = subprocess.run(
            command,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=seconds,
            check=False,
        )
        return done.stdout + done.stderr


def send(number, *servers):
    for server in servers:
        server.process and server.process.send_signal(number)


class Plain:
    """One thread's connections."""

    def __init__(self, client, seconds=6):
        self.client, self.links, self.seconds = client, {}, seconds

    def call(self, node, method, path, body=None, headers=None):
        """Returns (status, text, the ETag's number). Status 0 means that no answer came, and -1 that nothing was sent."""
        link = self.links.pop(node.port, None)
        try:
            if not link or not link.sock:
                link = http.client.HTTPSConnection(
                    self.client.cluster.host,
                    node.port,
                    context=self.client.tls,
                    timeout=self.seconds,
                )
                link.connect()
        except OSError as error:
            return -1, type(error).__name__, None
        try:
            link.request(
                method,
                path,
                json.dumps(body) if isinstance(body, dict) else body,
                headers or {},
            )
            answer = link.getresponse()
            text = answer.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            link.close()
            return 0, type(error).__name__, None
        self.links[node.port] = link
        return answer.status, text, int(answer.getheader("ETag", "0").strip('"'))


def brief(status, text):
    try:
        text = json.loads(text)["message"]
    except (ValueError, KeyError, TypeError):
        pass
    return f"{status} {text[:110]}"


class Probes:
    """Asks each node for a key, a read and a write, again and again, until the `with` ends."""

    def __init__(self, client, nodes, kinds=("derive", "read", "write"), pause=0.05):
        self.client, self.pause, self.is_over, self.seen = client, pause, False, []
        self.threads = [
            threading.Thread(target=self.ask, args=(node, kind), daemon=True)
            for node in nodes
            for kind in kinds
        ]

    def ask(self, node, kind):
        plain = Plain(self.client)
        request = {
            "derive": ("POST", "/v1/derive", {"path": "p"}),
            "read": ("GET", "/v1/secrets/probe"),
            "write": ("PUT", "/v1/secrets/busy", "x"),
        }[kind]
        while not self.is_over:
            began = time.monotonic()
            status, text, _ = plain.call(node, *request)
            self.seen.append(
                (
                    node,
                    kind,
                    began,
                    time.monotonic(),
                    status in (200, 404) or brief(status, text),
                )
            )
            time.sleep(random.uniform(0, 2 * self.pause))

    def __enter__(self):
        [it.start() for it in self.threads]
        return self

    def __exit__(self, *_):
        self.is_over = True
        [it.join() for it in self.threads]

    def outage(self, node, kind, since, to):
        """The longest stretch without an answer, and the commonest refusal."""
        mine = [
            it
            for it in list(self.seen)
            if it[:2] == (node, kind) and since <= it[3] <= to
        ]
        times, refusals = (
            [since, *(it[3] for it in mine if it[4] is True), to],
            [it[4] for it in mine if it[4] is not True],
        )
        return round(max(b - a for a, b in itertools.pairwise(times)), 1), max(
            set(refusals), key=refusals.count, default=""
        )
