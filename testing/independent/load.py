"""The clients: two apps that use the same names, straight at every node and through agents.

Requests leave at a steady rate, and also go to nodes that are cut off or revoked, since those have stale answers to give.
"""

import asyncio
import json
import random
import re
import signal
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Sequence
from contextlib import asynccontextmanager
from dataclasses import replace
from functools import partial
from itertools import count
from math import inf
from pathlib import Path
from time import monotonic

from .cluster import PATIENCE, REGIONS, Cluster, Stuck
from .host import DIRECT_PORT, METRICS_PORT, Host
from .record import INFORMATIVE, Call, Figure, Record, Sample, Span, Stream
from .recorder import digest, send, send_together, watch
from .wire import BROKEN, Route

APPS = ("red", "blue")
# In every name and every value, to be looked for on the disks.
MARK = "kingfisher"
HOT = [f"hot/{MARK}{end}" for end in ("", "/a b", "/a+b", "/100%41", "/é鍵", "2")]
MOST_IN_FLIGHT = 12  # on one route
LONGEST_TTL = 4
CUT_OFF = "cannot reach a majority of the registry"
# After a cut a node refuses until its quorum checks are back from the farthest replicas.
HEALING_S = 0.5

Ask = Callable[[Route], Coroutine[None, None, None]]


async def demand(
    cluster: Cluster, record: Record, asks: Sequence[Callable[[], Awaitable[Call]]]
) -> None:
    """A calm cluster refuses no read. It is not calm while a proxy finds that its own stall has cut the links."""
    deadline = monotonic() + PATIENCE
    while monotonic() < deadline:
        calls = await asyncio.gather(*(ask() for ask in asks))
        refused = {a: c for a, c in zip(asks, calls) if c.status not in (200, 404)}
        if not refused:
            return
        for call in refused.values():
            is_cut = call.status == 503 and CUT_OFF in call.message
            if not (is_cut and await cluster.has_stalled(call.sent - HEALING_S)):
                raise Stuck(f"the calm cluster refused a read: {call} {call.message}")
        asks, what = list(refused), "reads that a stalled proxy got refused"
        record.figures.append(Figure("timely", what, len(asks), most=0))
        await asyncio.sleep(HEALING_S)
    raise Stuck("the proxies keep stalling, so the cluster is never calm")


class Load:
    def __init__(
        self, cluster: Cluster, record: Record, rng: random.Random, rate: float
    ) -> None:
        self.cluster, self.record, self.rng, self.rate = cluster, record, rng, rate
        self.plain: dict[str, tuple[str, list[ssl.SSLContext]]] = {}
        self.routes: list[Route] = []
        self.writers: set[str] = set()
        # Agents that ask so little that they use datagrams, and clients with roles. They have sidelines of their own.
        self.light: list[Route] = []
        self.guests: list[Route] = []
        self.versions: dict[tuple[str, str], int] = {}
        self.names: set[tuple[str, str]] = set()
        self.numbers = count()
        self.requests: set[asyncio.Task[object]] = set()
        self.background: set[asyncio.Task[object]] = set()
        self.steady: set[asyncio.Task[object]] = set()
        self.failures: list[BaseException] = []
        # Further clients, which run whenever the steady load does.
        self.sidelines: list[Callable[[], Coroutine[None, None, None]]] = []

    async def start(self) -> None:
        await self.cluster.admin("app", "create", *APPS)
        for app in APPS:
            await self.add_client(app, f"{app}-plain", True)
            for region, name in enumerate(REGIONS):
                await self.add_client(app, f"{app}-{name}", True, region)
        await self.add_client(APPS[0], "reader-plain", False)
        await self.add_client(APPS[0], "reader-agent", False, 1)
        for number in range(3):
            lasting = Call("put", APPS[0], f"lasting/{MARK}{number}", ttl=86_400)
            await self.write(self.agents_of(APPS[0])[number], lasting)
        self.spawn(self.measure_own_delays(), self.background)
        self.resume()

    @asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Ends every client and server afterwards, and records what went wrong."""
        try:
            yield
        except Stuck as stuck:
            self.record.troubles.append(str(stuck))
        finally:
            tasks = self.background | self.steady | self.requests
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            self.cluster.stop()
        self.record.troubles += [f"a client failed: {each!r}" for each in self.failures]

    def resume(self) -> None:
        self.sending = self.spawn(self.run(), self.steady)
        for sideline in self.sidelines:
            self.spawn(sideline(), self.steady)
        for app in APPS:
            for prefix in ("", "", "", "hot/"):
                self.spawn(self.follow(app, prefix), self.steady)

    async def finish_requests(self) -> None:
        self.sending.cancel()
        while self.requests:
            await asyncio.wait(self.requests)

    @asynccontextmanager
    async def quiet(self) -> AsyncIterator[None]:
        """No requests, no watches, and no agent that renews its lease."""
        await self.finish_requests()
        for task in self.steady:
            task.cancel()
        for agent in self.cluster.agents.values():
            agent.send_signal(signal.SIGSTOP)
        yield
        for agent in self.cluster.agents.values():
            agent.send_signal(signal.SIGCONT)
        self.resume()

    async def add_client(
        self,
        app: str,
        client: str,
        may_write: bool,
        agent_in: int | None = None,
        seeds: Sequence[str] = (),
        profile: Path | None = None,
    ) -> list[Route]:
        profile = profile or await self.cluster.issue(app, client, may_write)
        if may_write:
            self.writers.add(client)
        if agent_in is None:
            self.plain[client] = app, self.both_protocols(client)
            routes = [self.route(client, node) for node in self.cluster.nodes]
        else:
            path = await self.cluster.start_agent(profile, agent_in, list(seeds))
            routes = [Route(app, client, f"agent-{client}", path)]
        self.routes += routes
        return routes

    def tls(self, client: str, ca: Path | None = None) -> ssl.SSLContext:
        tls = ssl.create_default_context(cafile=ca or self.cluster.folder / "ca.pem")
        tls.load_cert_chain(self.cluster.folder / f"{client}.pem")
        return tls

    def both_protocols(self, client: str) -> list[ssl.SSLContext]:
        http2 = self.tls(client)
        http2.set_alpn_protocols(["h2"])
        return [self.tls(client), http2]

    def at_every_node(self, app: str, client: str) -> list[Route]:
        """Routes that the steady load does not use."""
        both = self.both_protocols(client)
        return [
            Route(app, client, node.name, (node.ip, DIRECT_PORT), self.rng.choice(both))
            for node in self.cluster.nodes
        ]

    async def new_agent(self, app: str, profile: Path, region: int) -> Route:
        """Of the newest release. The steady load does not use it."""
        path = await self.cluster.start_agent(profile, region, [], self.cluster.newest)
        return Route(app, profile.stem, f"agent-{profile.stem}", path)

    def add_sideline(self, sideline: Callable[[], Coroutine[None, None, None]]) -> None:
        self.sidelines.append(sideline)
        self.spawn(sideline(), self.steady)

    async def keep_asking(
        self, routes: Sequence[Route], ask: Ask, rate: float, seconds: float = inf
    ) -> None:
        end = monotonic() + seconds
        while monotonic() < end and not self.sending.done():
            route = self.rng.choice(routes)
            if route.busy < MOST_IN_FLIGHT:
                self.spawn(ask(route), self.requests)
            await asyncio.sleep(self.rng.expovariate(rate))

    def add_node(self, node: Host) -> None:
        self.routes += [self.route(client, node) for client in self.plain]

    def forget(self, names: list[str]) -> None:
        """Stops using these nodes and clients."""
        self.plain = {c: each for c, each in self.plain.items() if c not in names}
        self.routes = [r for r in self.routes if not {r.via, r.client} & set(names)]
        for name in self.cluster.agents.keys() & names:
            self.cluster.agents[name].terminate()

    def route(self, client: str, node: Host) -> Route:
        app, both = self.plain[client]
        return Route(
            app, client, node.name, (node.ip, DIRECT_PORT), self.rng.choice(both)
        )

    def spawn(
        self, work: Coroutine[None, None, object], group: set[asyncio.Task[object]]
    ) -> asyncio.Task[object]:
        def done(task: asyncio.Task[object]) -> None:
            group.discard(task)
            if not task.cancelled() and (failure := task.exception()):
                self.failures.append(failure)

        task = asyncio.create_task(work)
        group.add(task)
        task.add_done_callback(done)
        return task

    async def run(self) -> None:
        due = monotonic()
        while True:
            due = max(due, monotonic() - 0.1) + self.rng.expovariate(self.rate)
            await asyncio.sleep(due - monotonic())
            route = self.rng.choice(self.routes)
            if route.busy < MOST_IN_FLIGHT:
                self.spawn(self.act(route), self.requests)

    async def press(self, routes: Sequence[Route], seconds: float) -> None:
        """Many more requests on these routes, so that no short moment passes without one."""
        end = monotonic() + seconds
        while monotonic() < end:
            route = self.rng.choice(routes)
            if route.busy < 4 * MOST_IN_FLIGHT:
                self.spawn(self.act(route), self.requests)
            await asyncio.sleep(self.rng.expovariate(self.rate))

    async def volleys(self, route: Route, seconds: float) -> None:
        """A write elsewhere, then so many reads of it at once that the node's threads gather them into shared rounds."""
        end, name = monotonic() + seconds, f"volley/{MARK}/{route.via}"
        while monotonic() < end:
            await self.put(self.other(route), name, 20)
            await asyncio.gather(*(self.read(route, "get", name) for _ in range(40)))

    async def chase(self, route: Route, seconds: float) -> None:
        """One write after another, each read on all its app's routes the moment that it is acknowledged."""
        end, name = monotonic() + seconds, f"chase/{MARK}/{route.via}"
        while monotonic() < end:
            if (await self.put(route, name, 20)).status != 200:
                await asyncio.sleep(0.1)
                continue
            for other in self.routes:
                if other.app == route.app and other.busy < MOST_IN_FLIGHT:
                    self.spawn(self.read(other, "get", name), self.requests)

    def agents_of(self, app: str) -> list[Route]:
        clients = [f"{app}-{name}" for name in REGIONS]
        return [route for route in self.routes if route.client in clients]

    async def enrol(self) -> Path:
        """A newcomer's profile. In custody, only a running registry can issue one."""
        return await self.cluster.issue(APPS[0], f"newcomer-{next(self.numbers)}", True)

    async def newcomer(
        self, seed: Host, replicas: Sequence[Host] = (), profile: Path | None = None
    ) -> Route:
        """A new agent, which knows only this node, and perhaps some replicas."""
        seeds = self.cluster.seeds(seed, replicas)
        profile = profile or await self.enrol()
        region = self.rng.randrange(len(REGIONS))
        (route,) = await self.add_client(
            APPS[0], profile.stem, True, region, seeds, profile
        )
        return route

    def at(self, nodes: Sequence[Host]) -> Sequence[Route]:
        names = {node.name for node in nodes}
        return [route for route in self.routes if route.via in names]

    async def act(self, route: Route) -> None:
        rng, app = self.rng, route.app
        # Hot names are contended. A cold one keeps its state through many faults.
        name = (
            rng.choice(HOT)
            if rng.random() < 0.6
            else f"cold/{MARK}{rng.randrange(300)}"
        )
        kinds = {
            "derive": 20,
            "get": 35,
            "previous": 6,
            "list": 4,
            "batch": 5,
            "history": 5,
            "put": 25,
            "delete": 6,
            "ttl": 2,
        }
        kind = rng.choices(list(kinds), list(kinds.values()))[0]
        if kind == "derive":
            keys = [self.key_request() for _ in range(rng.choice((1, 1, 1, 5)))]
            await send(self.record, route, Call(kind, app, keys=keys))
        elif kind == "list":
            await self.list(route, "hot/", rng.choice((1, 3, 1000)))
        elif kind == "batch":
            cold = (f"cold/{MARK}{rng.randrange(300)}" for _ in range(10))
            if rng.random() < 0.5:
                await self.batch(route, "", sorted({*HOT, *cold}))
            else:
                await self.batch(route, rng.choice(["cold/", *["hot/"] * 30]), [])
        elif kind in ("get", "previous"):
            await self.read(route, kind, name)
        elif kind == "history":
            if kept := (await self.read(route, kind, name)).writers:
                old = Call("version", app, name, wanted=rng.choice(kept)[0])
                await send(self.record, route, old)
        elif kind == "ttl":
            name, ttl = f"brief/{MARK}{rng.randrange(40)}", rng.randint(0, LONGEST_TTL)
            await self.write(route, Call("put", app, name, ttl=ttl))
        else:
            call, roll = Call(kind, app, name), rng.random()
            call.if_match = self.versions.get((app, name), 1) if roll < 0.3 else 0
            call.if_absent = kind == "put" and roll > 0.9
            await self.write(route, call)

    def key_request(self) -> tuple[str, str, int, str]:
        """Few enough that each is asked of many nodes, and alike enough to collide if fields ran together."""
        path, context = self.rng.choice(
            (("a", "bc"), ("ab", "c"), ("abc", ""), ("é", "é"))
        )
        length = self.rng.choice((16, 32, 1024 if self.rng.random() < 0.05 else 33))
        return MARK + path, context + "x" * self.rng.randrange(4), length, ""

    async def read(self, route: Route, op: str, name: str) -> Call:
        call = await send(self.record, route, Call(op, route.app, name))
        if op == "get" and call.version:
            self.versions[route.app, name] = call.version
        return call

    async def batch(self, route: Route, prefix: str, names: list[str]) -> None:
        page = Call("batch", route.app, prefix, names=names)
        while after := (await send(self.record, route, page)).next:
            page = Call("batch", route.app, prefix, names=names, after=after)

    async def list(self, route: Route, prefix: str, limit: int) -> Call:
        page = Call("list", route.app, prefix)
        while (await send(self.record, route, page, limit=limit)).next:
            page = Call("list", route.app, prefix, after=page.next or "")
        return page

    async def put(self, route: Route, name: str, size: int) -> Call:
        """One attempt, and nothing after it."""
        call = Call("put", route.app, name, write=f"w{next(self.numbers)}")
        return await send(self.record, route, call, self.fill(call, size))

    async def put_together(self, route: Route, folder: str, size: int) -> None:
        """Nothing else writes these names."""
        puts = [
            Call("put", route.app, f"{folder}/{part}", write=f"w{next(self.numbers)}")
            for part in range(3)
        ]
        parts = [(put, self.fill(put, size)) for put in puts]
        await send_together(self.record, route, parts)

    async def delete(self, route: Route, name: str) -> Call:
        call = Call("delete", route.app, name, write=f"w{next(self.numbers)}")
        return await send(self.record, route, call)

    def fill(self, put: Call, size: int) -> bytes:
        self.names.add((put.app, put.name))
        body = f"{MARK} {put.write}\r\n".encode() + self.rng.randbytes(size)
        put.value = digest(body)
        return body

    async def write(self, route: Route, asked: Call, size: int = 0) -> None:
        rng, asked.write = self.rng, f"w{next(self.numbers)}"
        body = b""
        if asked.op == "put":
            body = self.fill(asked, size or rng.choice((60_000, *[20, 1000] * 40)))
        if route.client not in self.writers:
            asked.must_refuse = 403
        elif rng.random() < 0.5:
            asked.idempotency_key = asked.write
        if asked.idempotency_key and rng.random() < 0.1:
            twin = send(self.record, self.other(route), replace(asked), body)
            self.spawn(twin, self.requests)
        call = await send(self.record, route, replace(asked), body)
        for _ in range(3 if asked.idempotency_key else 0):
            if call.status not in INFORMATIVE:
                await asyncio.sleep(rng.random())
                call = await send(self.record, self.other(route), replace(asked), body)
        if call.status == 200 and asked.op == "put":
            self.versions[asked.app, asked.name] = call.version
        if call.status in INFORMATIVE and rng.random() < 0.5:
            # At once and elsewhere: the likeliest moment for a stale answer.
            await self.read(self.other(route), "get", asked.name)
        if call.status in INFORMATIVE and asked.idempotency_key and rng.random() < 0.2:
            await asyncio.sleep(rng.random() * 5)
            if body and rng.random() < 0.3:
                body, name = body + b"!", asked.write + "!"
                asked = replace(asked, write=name, value=digest(body), must_refuse=409)
            await send(self.record, self.other(route), replace(asked), body)

    def other(self, route: Route) -> Route:
        mates = [
            r for r in self.routes if r.app == route.app and r.client in self.writers
        ]
        return self.rng.choice([r for r in mates if r.busy < MOST_IN_FLIGHT] or mates)

    async def burst(self) -> None:
        """More at once than the registry will carry."""
        routes = [route for route in self.routes if route.client in self.writers]
        for number, route in enumerate(self.rng.choices(routes, k=30)):
            call = Call("put", route.app, f"cold/{MARK}{number}")
            self.spawn(self.write(route, call, 60_000), self.requests)

    async def begin_lifetimes(self) -> None:
        for route in self.routes:
            name = f"brief/{MARK}/{next(self.numbers)}"
            call = Call("put", route.app, name, ttl=LONGEST_TTL)
            self.spawn(self.write(route, call), self.requests)

    async def follow(self, app: str, prefix: str) -> None:
        """Lists, then watches from there, moving from node to node and through agents."""
        earlier = (s for s in self.record.streams if (s.app, s.prefix) == (app, prefix))
        after, too_old = max((stream.reached for stream in earlier), default=0), 0
        while True:
            route = self.rng.choice([r for r in self.routes if r.app == app])
            if too_old > 20:
                page = await send(
                    self.record, route, Call("list", app, prefix), limit=1
                )
                if page.status == 200:
                    after, too_old = page.version, 0
            stream = Stream(app, prefix, after)
            status = await watch(self.record, route, stream, self.rng.uniform(0, 6))
            too_old = 0 if stream.events else too_old + (status == 410)
            after = stream.reached
            await asyncio.sleep(self.rng.choice((0.02, 0.02, 0.5)))

    async def stay(self, route: Route) -> None:
        """A watch that stays on one route for as long as it is served, as a revoked client's would."""
        page = await send(self.record, route, Call("list", route.app), limit=1)
        await watch(self.record, route, Stream(route.app, "hot/", page.version), 20)

    async def sample(self, node: Host) -> None:
        at = monotonic()
        try:
            page = await Route("", "", "", (node.ip, METRICS_PORT)).fetch("/metrics")
            status = json.loads(await self.route("red-plain", node).fetch("/v1/status"))
        except BROKEN:
            return
        if MARK.encode() in page:
            self.record.leaks.append(f"the metrics of {node.name}")
        good = rb'(?m)^kedge_requests_total\{op="((?!status)\w+)",result="ok"\} (\d+)'
        answers = b" ".join(map(b"=".join, sorted(re.findall(good, page)))).decode()
        if "height" in status:
            own = status["secret_hash"] or "", status["height"] or 0
            self.record.samples.append(Sample(node.name, at, *own, answers))

    async def read_back(self) -> None:
        """Reads each secret once more, and lists them all at every node."""
        insist = partial(demand, self.cluster, self.record)
        for app in APPS:
            routes = [self.route(f"{app}-plain", node) for node in self.cluster.nodes]
            await insist([partial(self.list, route, "", 100) for route in routes])
            names = [name for owner, name in self.names if owner == app]
            for start in range(0, len(names), 50):
                some = names[start : start + 50]
                await insist(
                    [
                        partial(self.read, self.rng.choice(routes), "get", n)
                        for n in some
                    ]
                )

    async def measure_own_delays(self) -> None:
        while True:
            due = monotonic() + 0.02
            await asyncio.sleep(0.02)
            if monotonic() > due + 0.02:
                self.record.stalls.append(Span("recorder", due, monotonic()))
