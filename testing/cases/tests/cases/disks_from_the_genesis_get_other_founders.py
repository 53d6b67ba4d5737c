"""The replicas and founder A start from snapshots of the genesis's last step, while founders B and C are cut off and run on. Two new
nodes become founders there. A stops, and the replicas get their later disks back. B and C vouch, and nobody waits for A. So the early
disks must have acknowledged no write of this cluster's clients. CONTROL=1: the snapshots are from just after the genesis.
"""

import asyncio
import http.client
import json
import os
import re
import shutil
import signal
import sys
import tempfile
import threading
import time
from pathlib import Path

from rigs import cluster as _cluster
from rigs.cluster import Client, Server, exchange, kill, said, start, until
from rigs.verdict import CONTROL, judge, need

PORT, PEER_PORT, HIDDEN_PORT = 17000, 17002, 17009
ADMIN = "127.0.0.1"


class Network:
    """A cut passes nothing and closes nothing. When it ends, the links that it crossed break, and what they held is lost."""

    def __init__(self):
        self.side, self.pairs, self.links, self.ports = set(), set(), set(), []
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def call(self, work):
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()

    def relay(self, ip, port):
        self.ports.append(
            self.call(
                asyncio.start_server(lambda *near: self.link(ip, *near), ip, port)
            )
        )

    def is_cut(self, ends):
        return len(self.side & ends) == 1 or ends in self.pairs

    async def link(self, ip, reader, writer):
        ends, writers, is_spoiled = (
            frozenset([ip, writer.get_extra_info("peername")[0]]),
            [writer],
            False,
        )

        async def pump(source, sink):
            nonlocal is_spoiled
            while data := await source.read(65536):
                is_spoiled |= self.is_cut(ends)
                if not is_spoiled:
                    sink.write(data)

        task = asyncio.current_task()
        self.links.add((ends, task))
        try:
            if self.is_cut(ends):
                return await reader.read()
            far_reader, far_writer = await asyncio.open_connection(ip, HIDDEN_PORT)
            writers.append(far_writer)
            pumps = [
                asyncio.create_task(it)
                for it in (pump(reader, far_writer), pump(far_reader, writer))
            ]
            try:
                await asyncio.wait(pumps, return_when=asyncio.FIRST_COMPLETED)
                if self.is_cut(ends):
                    await asyncio.Future()
            finally:
                [it.exception() if it.done() else it.cancel() for it in pumps]
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            self.links.discard((ends, task))
            [it.close() for it in writers]

    def cut_off(self, *servers):
        """From all the others, and from the admin. With no servers, it ends every cut."""

        async def change():
            [task.cancel() for ends, task in self.links if self.is_cut(ends)]
            self.side, self.pairs = {it.ip for it in servers}, set()

        self.call(change())

    def sever(self, these, those):
        """Adds to the cut."""
        self.pairs = self.pairs | {
            frozenset([one.ip, other.ip]) for one in these for other in those
        }

    def reset(self, one, other):
        """Breaks their links, as a firewall does that answers with resets."""

        async def change():
            [task.cancel() for ends, task in self.links if ends == {one.ip, other.ip}]

        self.call(change())

    def close(self):
        async def end():
            [it.close() for it in self.ports], [task.cancel() for _, task in self.links]
            await asyncio.sleep(0.1)

        self.call(end())
        self.loop.call_soon_threadsafe(self.loop.stop)


class Cluster(_cluster.Cluster):
    """`regions` has a letter for each replica. The authority is on both sides of every cut."""

    def __init__(self, regions="abc"):
        super().__init__()
        self.regions, self.subnet = regions, self.host.rsplit(".", 1)[0]

    def __enter__(self):
        need(
            _cluster.KEDGE.exists(),
            f"there is no {_cluster.KEDGE}: build it, or set KEDGE_BINARY",
        )
        self.dir, self.network = (
            Path(tempfile.mkdtemp(prefix="kedge-fault-")),
            Network(),
        )
        self.home = self.dir / "prod"
        self.authority = Server("authority", self.home / "authority-0")
        self.registry = [
            Server("registry", self.home / f"registry-{slot}")
            for slot in range(len(self.regions))
        ]
        _cluster.CLUSTERS.append(self)
        args = [
            "--authority",
            f"{self.subnet}.1:{PORT}",
            "--seed",
            f"{self.subnet}.10:{PORT}",
        ]
        for slot, (replica, region) in enumerate(zip(self.registry, self.regions)):
            replica.ip, replica.region = f"{self.subnet}.{2 + slot}", region
            args += ["--registry", f"{region}={replica.ip}:{PORT}"]
        made = self.cli(None, "init", self.home, *args)
        if made.returncode:
            self.__exit__()
        need(made.returncode == 0, f"init: {said(made)}")
        for replica in self.registry:
            self.hide(replica, PORT)
        start(self.authority, *self.registry)
        return self

    def __exit__(self, *_):
        super().__exit__()
        self.network.close()

    def hide(self, server, port):
        file = server.folder / "server.toml"
        text, count = re.subn(
            f'listen = "{server.ip}:{port}"',
            f'listen = "{server.ip}:{HIDDEN_PORT}"',
            file.read_text(),
        )
        need(count == 1, f"{file.name} does not listen on port {port}")
        file.write_text(text)
        self.network.relay(server.ip, port)

    def add_nodes(self, regions, issuer=None):
        """One for each letter. They start together."""
        first = len(self.nodes)
        for index, region in enumerate(regions, first):
            folder, ip = self.dir / f"node-{index}", f"{self.subnet}.{10 + index}"
            args = [
                "platform",
                "issue",
                "--region",
                region,
                "--address",
                f"{ip}:{PORT}",
                "--threads",
                1,
            ]
            made = (
                self.cli(issuer, *args, "--out", folder)
                if issuer
                else self.order(*args, out=folder)
            )
            need(made.returncode == 0, f"platform issue: {said(made)}")
            node = Server("node", folder, PORT, json.loads(made.stdout)["id"])
            node.ip, node.region = ip, region
            self.hide(node, PEER_PORT)
            self.nodes.append(node)
        start(*self.nodes[first:])
        need(
            until(lambda: self.serving() == len(self.nodes), 60),
            "the nodes were not serving in 60 s",
        )
        time.sleep(3)
        return self.nodes[first:]

    def is_ready(self, node):
        return (
            exchange(
                http.client.HTTPConnection(node.ip, PORT + 1, timeout=2),
                "GET",
                "/readyz",
            )[0]
            == 200
        )

    def new_app(self, name):
        made = self.order("app", "create", name)
        need(made.returncode == 0, f"app create: {said(made)}")
        return App(self, name)

    def status(self):
        return json.loads(self.admin("status").stdout or "{}")

    def sequencer(self):
        leads = [
            it["id"] for it in self.status().get("nodes", []) if it.get("sequencer")
        ]
        return next((it for it in self.nodes if it.id in leads), None)

    def snapshot(self, server):
        """A copy of a running replica's `data/`, or of a stopped node's."""
        return shutil.copytree(
            server.data, Path(tempfile.mkdtemp(dir=self.dir)) / "data"
        )


class App(Client):
    """Clients reach every node, also across a cut."""

    def connect(self, node):
        return http.client.HTTPSConnection(node.ip, PORT, context=self.tls, timeout=7)

    def call(self, node, method, path, body=None, headers=None):
        return exchange(self.connect(node), method, path, body, headers)

    def is_written(self, node, name, value, seconds):
        return until(
            lambda: self.call(node, "PUT", f"/v1/secrets/{name}", value)[0] == 200,
            seconds,
        )


def cut_power(*servers):
    """All stop at one moment. Their disks keep everything."""
    running = [it for it in servers if it.process]
    [it.process.send_signal(signal.SIGSTOP) for it in running]
    kill(*running)


def log(*what):
    if os.environ.get("VERBOSE"):
        print(time.strftime("%T"), *what, file=sys.stderr, flush=True)


def words(cluster, *args, seconds=40):
    import subprocess

    try:
        ran = subprocess.run(
            [
                str(it)
                for it in [
                    _cluster.KEDGE,
                    "--profile",
                    cluster.home / "admin.toml",
                    *args,
                ]
            ],
            check=False,
            capture_output=True,
            text=True,
            timeout=seconds,
            stdin=subprocess.DEVNULL,
            cwd=cluster.dir,
        )
        return ran.returncode, (ran.stdout + ran.stderr).strip()
    except subprocess.TimeoutExpired as late:
        return 124, ((late.stdout or b"") + (late.stderr or b"")).decode()


def issue(cluster, region):
    """A node's folder. It is not started."""
    index = len(cluster.nodes)
    folder, ip = cluster.dir / f"node-{index}", f"{cluster.subnet}.{10 + index}"
    made = cluster.order(
        "platform",
        "issue",
        "--region",
        region,
        "--address",
        f"{ip}:{PORT}",
        "--threads",
        1,
        out=folder,
    )
    need(made.returncode == 0, f"platform issue: {said(made)}")
    node = Server("node", folder, PORT, json.loads(made.stdout)["id"])
    node.ip, node.region = ip, region
    cluster.hide(node, PEER_PORT)
    cluster.nodes.append(node)
    return node


def other_founders():
    with Cluster() as cluster:
        *three, d, e = [issue(cluster, it) for it in "abcbc"]
        replicas, end = cluster.registry, time.time() + 60
        start(*three)
        while not (
            holders := [it for it in three if "holds the claimed" in it.log.read_text()]
        ):
            need(time.time() < end, "no claim"), time.sleep(0.003)
        time.sleep(3 if CONTROL else 0.08)
        a = holders[0]
        b, c = [it for it in three if it is not a]

        def snapshot(name, *servers):
            return {
                it: shutil.copytree(
                    it.folder,
                    cluster.dir / name / it.folder.name,
                    ignore=shutil.ignore_patterns("ballast*"),
                )
                for it in servers
            }

        def put_back(copies):
            [
                (shutil.rmtree(it.folder), shutil.copytree(copy, it.folder))
                for it, copy in copies.items()
            ]

        [it.process.send_signal(signal.SIGSTOP) for it in (a, *replicas)]
        early = snapshot("early", a, *replicas)
        [it.process.send_signal(signal.SIGCONT) for it in (a, *replicas)]
        need(until(lambda: cluster.serving() == 3, 60), "the founders did not serve")
        client = cluster.new_app("pay")
        client.put(b, "db", "old"), time.sleep(3)

        cluster.network.cut_off(b, c), cut_power(a, *replicas)
        late = snapshot("late", *replicas)
        put_back(early), start(*replicas, a, d, e)
        need(until(lambda: cluster.is_ready(a), 20) or CONTROL, "A did not serve")
        log(words(cluster, "app", "create", "pay"))
        is_written = client.is_written(a, "db", "new", 15)
        refusal = client.call(a, "PUT", "/v1/secrets/other", "new")
        need(
            is_written or "another master secret" in refusal[1],
            f"the early disks failed the write for another reason: {refusal}",
        )
        time.sleep(2), cut_power(a, d, e, *replicas)
        put_back(late), cluster.network.cut_off(), start(*replicas)
        answer = client.read(b, "db", 20)
        if is_written:
            wanted = '"new", which founder A has on its disk, or a refusal'
            yield answer != (200, "old"), wanted, answer
        else:
            yield (
                answer == (200, "old"),
                '"old", the last that was acknowledged',
                answer,
            )


judge(other_founders)
