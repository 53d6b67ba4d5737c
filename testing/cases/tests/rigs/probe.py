"""A probe that derives, reads and writes on kept connections, and a meter of the servers' CPU time and memory."""

import http.client
import multiprocessing
import os
import resource
import threading
import time
from pathlib import Path

from rigs.cluster import said
from rigs.verdict import CONTROL, need

CALLS = {
    "derive": ("POST", "/v1/derive", '{"path": "db/main"}', 0.25),
    "read": ("GET", "/v1/secrets/probe", None, 2),
    "write": ("PUT", "/v1/secrets/probe", "value", 2),
}


def size(control, usual):
    return int(os.environ.get("SIZE", control if CONTROL else usual))


def connect(client, node, seconds=30):
    return http.client.HTTPSConnection(
        client.cluster.host, node.port, context=client.tls, timeout=seconds
    )


def ask(link, method, path, body=None):
    try:
        link.request(method, path, body)
        answer = link.getresponse()
        answer.read()
        return answer.status
    except (OSError, http.client.HTTPException):
        link.close()
        return 0


def probe(client, nodes, stop, out):
    """For each kind: the longest time from a request to the next success on its connection, and the refusals."""
    results = {kind: [0, 0, 0] for kind in CALLS}

    def repeat(node, kind):
        link, result, since = connect(client, node), results[kind], None
        ask(link, *CALLS[kind][:3])
        while not stop.is_set():
            since = since or time.monotonic()
            is_answered = ask(link, *CALLS[kind][:3]) == 200
            result[:] = (
                max(result[0], time.monotonic() - since),
                result[1] + (not is_answered),
                result[2] + 1,
            )
            since = None if is_answered else since
            time.sleep(0.1 if kind == "write" else 0.03)

    threads = [
        threading.Thread(target=repeat, args=(node, kind))
        for node in nodes
        for kind in CALLS
    ]
    [it.start() for it in threads]
    [it.join() for it in threads]
    out.put(results)


def threads_of(server):
    """The seconds of CPU that each thread has used."""
    used = {}
    for task in (
        Path(f"/proc/{server.process.pid}/task").glob("*") if server.process else []
    ):
        try:
            used[task.name, (task / "comm").read_text().strip()] = (
                int((task / "schedstat").read_text().split()[0]) / 1e9
            )
        except OSError:
            pass
    return used


def mebibytes(server):
    lines = (
        Path(f"/proc/{server.process.pid}/status").read_text().splitlines()
        if server.process
        else []
    )
    return max(
        [int(it.split()[1]) // 1024 for it in lines if it.startswith("VmHWM")],
        default=0,
    )


class Watch:
    """`with` measures what its body costs the servers and the probe."""

    def __init__(self, cluster, client, after=1.0, nodes=None):
        self.cluster, self.client, self.after, self.nodes = (
            cluster,
            client,
            after,
            nodes or cluster.nodes,
        )

    def __enter__(self):
        context = multiprocessing.get_context("fork")
        self.stop, self.out = context.Event(), context.Queue()
        self.prober = context.Process(
            target=probe,
            args=(self.client, self.nodes, self.stop, self.out),
            daemon=True,
        )
        self.prober.start()
        time.sleep(0.3)
        self.before = {
            it: threads_of(it) for it in self.cluster.registry + self.cluster.nodes
        }
        self.began, self.own = (
            time.monotonic(),
            resource.getrusage(resource.RUSAGE_CHILDREN),
        )
        return self

    def __exit__(self, *_):
        self.seconds, own = (
            time.monotonic() - self.began,
            resource.getrusage(resource.RUSAGE_CHILDREN),
        )
        self.command_cpu = (
            own.ru_utime + own.ru_stime - self.own.ru_utime - self.own.ru_stime
        )
        time.sleep(self.after)
        self.stop.set()
        self.results = self.out.get()
        self.prober.join()
        self.replica, self.node = (
            self.busiest(self.cluster.registry),
            self.busiest(self.cluster.nodes),
        )

    def busiest(self, servers):
        """The busiest thread's CPU seconds and name, and the highest peak of memory."""
        before = lambda server, thread: self.before.get(server, {}).get(thread, 0)
        used = [
            (cpu - before(it, thread), thread[1])
            for it in servers
            for thread, cpu in threads_of(it).items()
        ]
        return *max(used), max(map(mebibytes, servers))

    def stall(self, kind):
        return self.results[kind][0]

    def is_on_time(self):
        return all(self.stall(kind) <= CALLS[kind][3] for kind in CALLS)

    def __str__(self):
        cpu = lambda it: f"{it[0]:.2f} s ({it[1]}), {it[2]} MiB"
        stalls = ", ".join(
            f"{kind} {it[0] * 1000:.0f} ms ({it[1]}/{it[2]} refused)"
            for kind, it in self.results.items()
        )
        return (
            f"took {self.seconds:.1f} s, command's CPU {self.command_cpu:.1f} s; busiest thread of a replica {cpu(self.replica)},"
            f" of a node {cpu(self.node)}; longest stalls: {stalls}"
        )


def start(cluster, nodes=3):
    """Boots it, and returns the probe's client, whose app takes no part in the test."""
    cluster.boot(nodes)
    client = cluster.new_app("probe")
    client.put(cluster.nodes[0], "probe", "value")
    return client


def must(result, what):
    need(result.returncode == 0, f"{what}: {said(result)}")
    return result


def create_apps(cluster, count):
    names = [f"app{it}" for it in range(count)]
    for at in range(0, count, 10_000):
        must(
            cluster.order("app", "create", *names[at : at + 10_000], seconds=90),
            "app create",
        )
    return names


def apply_policy(cluster, text, seconds=90):
    (cluster.dir / "policy.toml").write_text(text)
    return cluster.order("policy", "apply", "policy.toml", "--yes", seconds=seconds)
