"""A large cluster on loopback, with an autoscaler's issuer and witnesses, and a checked load of plain clients."""

import collections
import http.client
import itertools
import json
import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rigs import cluster as base
from rigs.cluster import Server, exchange, kill, said, start, until
from rigs.verdict import need

BEGAN = time.monotonic()


def note(*words):
    print(f"[{time.monotonic() - BEGAN:6.1f}]", *words, file=sys.stderr, flush=True)


def each(job, items, threads=8):
    with ThreadPoolExecutor(threads) as pool:
        return list(pool.map(job, items))


def thread_cpu(server):
    """CPU seconds by the threads' names."""
    times = collections.Counter()
    for task in Path(f"/proc/{server.process.pid}/task").iterdir():
        try:
            name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
        except OSError:
            continue
        times[name] += (int(rest.split()[11]) + int(rest.split()[12])) / os.sysconf(
            "SC_CLK_TCK"
        )
    return times


class Big(base.Cluster):
    def __init__(self, **options):
        super().__init__(**options)
        self.witnesses, self.issued = [], 0

    def __exit__(self, *_):
        for server in [*self.nodes, *self.registry, *self.witnesses]:
            if server.process:
                server.process.kill()
        kill(*self.witnesses)
        super().__exit__()

    def must(self, *args, **options):
        made = self.order(*args, **options)
        need(made.returncode == 0, f"{args[:2]}: {said(made)}")
        return made

    def issuer(self, cap):
        self.must("platform", "delegate", "--cap", cap, out=self.dir / "issuer")
        return self.dir / "issuer" / "issuer.toml"

    def new_nodes(self, count, issuer=None, leaves=False, regions="abc"):
        def make(index):
            folder, port = (
                self.dir / f"node-{index}",
                17100 + 10 * (index if index < 300 else 300 + index % 900),
            )
            args = [
                "platform",
                "issue",
                "--region",
                regions[index % len(regions)],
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
            return Server("node", folder, port, json.loads(made.stdout)["id"])

        made = each(make, range(self.issued, self.issued + count), 8 if issuer else 1)
        self.issued += count
        self.nodes += made
        return made

    def boot(self, nodes=3):
        start(self.authority, *self.registry)
        start(*self.new_nodes(nodes))
        need(
            until(lambda: self.ready(self.nodes) == nodes, 90),
            f"{nodes} nodes were not serving in 90 s",
        )
        return self

    def probe(self, node, path):
        return exchange(
            http.client.HTTPConnection(self.host, node.port + 1, timeout=3), "GET", path
        )

    def ready(self, nodes, path="/readyz"):
        return sum(each(lambda it: self.probe(it, path)[0] == 200, nodes))

    def metrics(self, node):
        lines = self.probe(node, "/metrics")[1].splitlines()
        return {
            line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
            for line in lines
            if line[:6] == "kedge_"
        }

    def app(self, name, *options):
        self.must("app", "create", name, *options)
        client = base.Client(self, name)
        need(until(lambda: client.derive(self.nodes[0]), 20), f"app {name} got no key")
        return client

    def status(self):
        return json.loads(self.admin("status").stdout or "{}")

    def status_text(self):
        command = [base.KEDGE, "--profile", self.home / "admin.toml", "status"]
        made = base.subprocess.run(command, capture_output=True, text=True)
        return made.stdout + made.stderr

    def export(self, *options, seconds=280):
        made = self.admin("audit", "export", *options, seconds=seconds)
        return (
            made.returncode,
            [json.loads(line) for line in made.stdout.splitlines() if line],
            made.stderr,
        )


class Link:
    """One connection that is kept open."""

    def __init__(self, client, node, timeout=7):
        self.link = http.client.HTTPSConnection(
            client.cluster.host, node.port, context=client.tls, timeout=timeout
        )

    def call(self, method, path, body=None, headers=None):
        try:
            self.link.request(method, path, body, headers or {})
            answer = self.link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            self.link.close()
            return 0, str(error).encode()


class Load:
    """Each thread counts up in a secret of its own, and reads it at any node. No read may be below an acknowledged count."""

    def __init__(self, client, nodes, threads=4, pause=0.02, size=100):
        self.client, self.nodes, self.pause, self.size = client, nodes, pause, size
        self.stop, self.wrong, self.codes = False, [], collections.Counter()
        self.acks, self.reads, self.acked = [], [], {}
        self.threads = [
            threading.Thread(target=self.run, args=[it], daemon=True)
            for it in range(threads)
        ]
        for thread in self.threads:
            thread.start()

    def run(self, me):
        links, count, name = {}, 0, f"/v1/secrets/count/{id(self)}/{me}"

        def call(*args):
            node = random.choice(self.nodes)
            link = links.get(node) or links.setdefault(node, Link(self.client, node))
            status, body = link.call(*args)
            self.codes[args[0], status] += 1
            return status, body, node

        while not self.stop:
            time.sleep(self.pause)
            count += 1
            if call("PUT", name, f"{count} ".ljust(self.size, "x"))[0] == 200:
                self.acked[name] = count
                self.acks.append(time.monotonic())
            id_ = f"r{id(self)}-{me}-{count}"
            status, body, node = call("GET", name, None, {"X-Request-Id": id_})
            if status == 200:
                self.reads.append((id_, node.id, time.monotonic()))
            got = int(body.split()[0]) if status == 200 else 0
            if status in (200, 404) and got < self.acked.get(name, 0):
                self.wrong.append((name, got, self.acked[name], node.port))

    def longest_gap(self, since=0):
        times = sorted(
            [
                max(since, self.acks[0]),
                *(it for it in self.acks if it > since),
                time.monotonic(),
            ]
        )
        return max(b - a for a, b in itertools.pairwise(times))

    def finish(self):
        self.stop = True
        for thread in self.threads:
            thread.join()


def come_and_go(cluster, issuer, count, at_once=140):
    """An autoscaler's nodes join, serve, and leave in good order. Their machines are then discarded."""
    while count > 0:
        spares = cluster.new_nodes(min(count, at_once), issuer, leaves=True)
        count -= len(spares)
        start(*spares)
        need(
            until(
                lambda spares=spares: cluster.ready(spares, "/servingz") == len(spares),
                90,
            ),
            "the spare nodes did not serve",
        )
        time.sleep(0.7)
        leave(cluster, spares)


def leave(cluster, spares, pause=0):
    """Returns their exit codes."""
    for spare in spares:
        spare.process.terminate()
        time.sleep(pause)
    need(
        until(lambda: all(it.process.poll() is not None for it in spares), 90),
        "the spare nodes did not stop",
    )
    codes = [it.process.poll() for it in spares]
    for spare in spares:
        spare.kill()
        base.shutil.rmtree(spare.folder)
        cluster.nodes.remove(spare)
    return codes
