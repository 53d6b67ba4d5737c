"""Request ids, `Server-Timing`, `app slow`, `app usage` and `audit unused`, against what their app's clients saw."""

import json
import re
from asyncio import gather, sleep, timeout
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from subprocess import CompletedProcess
from time import monotonic
from typing import Any

from .cluster import attempt
from .faults import Hosts, at_format_5
from .host import Host
from .load import MARK
from .record import NO_ANSWER, NOT_SENT
from .recorder import PATIENCE
from .rotations import new_app
from .wire import BROKEN, Route

PHASES = {"queue", "quorum", "body", "commit", "disk", "peer", "work", "total"}
ROUNDING_MS = 0.01
SLOW_MS = {"derive": 250, "read": 500, "write": 500}
# The log takes eight a second on each of two threads, but a node's own seconds overlap two of those that it shows.
MAY_BE_FULL, MOST_A_SECOND = 8 // 2, 8 * 2 * 2
# Of reads, a killed node's trail loses "about a second's worth".
UNSEALED_S = 2
LEFT_OUT = 5
RATE = 40

Line = dict[str, Any]


@dataclass
class Traced:
    kind: str  # derive, read or write
    name: str
    id: str
    client: str
    via: str
    sent: float = 0
    ended: float = inf
    status: int = NOT_SENT
    echo: str = ""
    phases: dict[str, float] = field(default_factory=dict)

    def is_timed_rightly(self) -> bool:
        if not self.id or "total" not in self.phases:
            return not self.id and not self.phases
        total, waited = self.phases["total"], 1000 * (self.ended - self.sent)
        parts = sum(self.phases.values()) - total
        return self.phases.keys() <= PHASES and parts - ROUNDING_MS <= total <= waited

    def fits(self, slow: Line, node: str) -> bool:
        if (slow["kind"], slow["instance"]) != (self.kind, self.client):
            return False
        # An agent may try any node, and a node may go on after its client has left.
        is_agents = self.via.startswith("agent")
        if self.phases and not is_agents:
            agrees = (slow["result"] == "ok") == (self.status == 200)
            if not agrees or slow["ms"] > 1000 * (self.ended - self.sent):
                return False
        return slow["ms"] >= SLOW_MS[self.kind] and (is_agents or node == self.via)


class Tracer:
    """An app whose secrets are each written once, and read once at most."""

    def __init__(self, hosts: Hosts, app: str) -> None:
        self.hosts, self.cluster, self.app = hosts, hosts.cluster, app
        self.calls: list[Traced] = []
        self.unread: list[str] = []

    async def ask(self, route: Route) -> None:
        rng, number = self.hosts.load.rng, len(self.calls) + 1
        kind = rng.choice(["derive", "write", "write", *["read"] * bool(self.unread)])
        name = self.unread.pop() if kind == "read" else f"{MARK}{number}"
        header, text = rng.choice(
            (
                (
                    "x-request-id",
                    f'{MARK} "{number}\\%41'.ljust(rng.randint(1, 128), "~"),
                ),
                ("traceparent", f"00-{number:032x}-{number:016x}-01"),
                ("", ""),
            )
        )
        method, target, body = {
            "derive": ("POST", "/v1/derive", json.dumps({"path": name}).encode()),
            "read": ("GET", f"/v1/secrets/{name}", b""),
            "write": ("PUT", f"/v1/secrets/{name}", MARK.encode()),
        }[kind]
        call = Traced(kind, name, text, route.client, route.via, monotonic())
        self.calls.append(call)
        await _exchange(
            route, call, method, target, {header: text} if text else {}, body
        )
        if kind == "write" and call.status == 200:
            self.unread.append(name)

    async def command(self, *words: str) -> CompletedProcess[str]:
        return await attempt(*self.cluster.admin_command, *words)

    def forbid(self, what: str, cases: Sequence[object]) -> None:
        example = f", such as {cases[0]}" if cases else ""
        self.hosts.measured("tracing", what + example, len(cases), most=0)

    def check_answers(self) -> None:
        answered = [call for call in self.calls if call.status > NO_ANSWER]
        self.hosts.measured("tracing", "traced answers", len(answered), least=1)
        self.forbid("wrong ids", [c for c in answered if c.echo != c.id])
        self.forbid("wrong timings", [c for c in answered if not c.is_timed_rightly()])

    async def check_usage(self, silent: Sequence[Host] = ()) -> None:
        writes = [c for c in self.calls if c.kind == "write"]
        least = sum(c.status == 200 and c.ended < monotonic() - 1 for c in writes)
        done = await self.command("app", "usage", self.app)
        unnamed = [
            node.name
            for node in silent
            if done.returncode != LEFT_OUT or node.id not in done.stderr
        ]
        self.forbid("silent nodes that `app usage` does not name", unnamed)
        may_apply = (200, 504, NO_ANSWER)
        most = sum(c.kind == "write" and c.status in may_apply for c in self.calls)
        shown = json.loads(done.stdout)["apps"][self.app]["secrets"]["used"]
        self.hosts.measured("tracing", "secrets by `app usage`", shown, least, most)

    async def check_slow(self, running: Sequence[Host]) -> None:
        """Only the `running` nodes have never restarted."""
        names = {node.id: node.name for node in self.cluster.nodes}
        slow = [c for c in self.calls if c.phases.get("total", 0) > SLOW_MS[c.kind]]
        done = await self.command("app", "slow", self.app, "--limit", "100000")
        log: list[Line] = json.loads(done.stdout)["requests"]
        by_id = {call.id: call for call in self.calls}
        named = [entry for entry in log if entry["request_id"]]
        untrue = [
            e for e in named if not by_id[e["request_id"]].fits(e, names[e["node"]])
        ]
        self.hosts.measured("tracing", "slow requests logged", len(log), least=1)
        self.forbid("untrue slow requests", untrue)
        seconds = Counter((names[entry["node"]], entry["time"]) for entry in log)
        self.forbid(
            "overfull seconds", [s for s, n in seconds.items() if n > MOST_A_SECOND]
        )
        sampled = {node for (node, _), n in seconds.items() if n >= MAY_BE_FULL}
        whole = {node.name for node in running} - sampled
        logged = {entry["request_id"] for entry in log}
        missed = [c for c in slow if c.via in whole and c.id not in logged]
        self.forbid("slow requests that a log with room lacks", missed)

    async def check_trail(self, killed: dict[str, float]) -> None:
        """`killed` says when nodes died. Unless the export finds a gap, only their last records may be missing."""
        await sleep(UNSEALED_S)
        done = await self.command("audit", "export")
        trail = self.cluster.folder.parent / f"{self.app}.jsonl"
        trail.write_text(done.stdout)
        every: list[Line] = [json.loads(line) for line in done.stdout.splitlines()]
        lines = [line for line in every if line.get("app") == self.app]
        kinds = {"get": "read", "put": "write", "write_id": "write"}
        found = {
            (kinds[e["event"]], e["name"], e["instance"], e.get("request_id") or "")
            for e in lines
            if e["event"] in kinds and not e["from_block"]
        }
        asked = {(c.kind, c.name, c.client, c.id): c for c in self.calls}
        self.forbid("records of no request", sorted(found - asked.keys()))
        # A write with no id may be exported only as another node's copy.
        found |= {
            ("write", e["name"], e["instance"], "") for e in lines if e["from_block"]
        }

        def may_be_lost(call: Traced) -> bool:
            return any(
                call.sent < at < call.ended + UNSEALED_S
                for node, at in killed.items()
                if call.via == node or call.via.startswith("agent")
            )

        due = {
            key: call
            for key, call in asked.items()
            if call.kind != "derive" and call.status == 200 and not may_be_lost(call)
        }
        if done.returncode == 0:
            self.forbid("requests with no record", [due[k] for k in due.keys() - found])

        since = min(line["time"] for line in lines)
        words = "audit", "unused", "--app", self.app, "--since", since, str(trail)
        unused = await self.command(*words)
        trail.unlink()
        listed = {each["name"] for each in json.loads(unused.stdout)["unused"]}
        self.forbid(
            "unread secrets that are not listed", sorted({*self.unread} - listed)
        )
        if unused.returncode == 0:
            read = [c for c in due.values() if c.kind == "read" and c.name in listed]
            self.forbid("read secrets that are called unused", read)


async def _exchange(
    route: Route,
    call: Traced,
    method: str,
    target: str,
    headers: dict[str, str],
    body: bytes,
) -> None:
    route.busy += 1
    connection = None
    with suppress(*BROKEN):
        connection = await route.connect()
        call.status = NO_ANSWER
        async with timeout(PATIENCE):
            connection.send(method, target, headers, body)
            status, _ = await connection.status(), await connection.body()
        call.status, call.echo = status, connection.headers.get("x-request-id", "")
        timing = connection.headers.get("server-timing", "")
        call.phases = {
            k: float(v) for k, v in re.findall(r"(\w+);dur=([\d.]+)", timing)
        }
        route.keep(connection)
        connection = None
    if connection:
        connection.close()
    route.busy -= 1
    call.ended = monotonic()


@at_format_5
async def trace_requests_while_nodes_fail(hosts: Hosts) -> None:
    cluster, load = hosts.cluster, hosts.load
    app, plain, agent = await new_app(hosts)
    tracer, routes = Tracer(hosts, app), [*plain, agent]
    paused, cut, dead, emptied, old = hosts.some(cluster.nodes, cluster.sequencer, 5)
    killed: dict[str, float] = {}

    def kill(*nodes: Host) -> None:
        for node in nodes:
            node.kill()
            killed[node.name] = monotonic()

    async def spare_the_trails() -> None:
        await sleep(2)
        await gather(paused.pause(), cluster.isolate([cut]))
        await tracer.check_usage([paused])
        await hosts.mend()
        await sleep(2)
        kill(dead)
        await tracer.check_usage([dead])

    async def lose_trails() -> None:
        await sleep(2)
        kill(emptied, old)
        emptied.wipe()
        await old.restore_disk("old")

    for harm in (spare_the_trails, lose_trails):
        asking = load.spawn(load.keep_asking(routes, tracer.ask, RATE), load.background)
        await harm()
        await hosts.mend()
        await cluster.wait_safe()
        await sleep(2)
        asking.cancel()
        while any(route.busy for route in routes):
            await sleep(0.1)
        tracer.check_answers()
        await tracer.check_slow([n for n in cluster.nodes if n.name not in killed])
        await tracer.check_trail(killed)
        await tracer.check_usage()
    load.forget([agent.client])
