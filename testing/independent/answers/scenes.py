"""What the clients go through."""

import asyncio
import json
import signal
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, closing, suppress
from functools import partial
from math import inf
from time import monotonic

from ..host import PORT
from ..wire import BROKEN, Connection, Route
from .clients import Plain, Program
from .folder import look
from .link import DOWN, UP, Cut
from .stage import APP, NEIGHBOUR, ONE_PAGE, Stage, until
from .story import OK, SHELF, Call

SCENES = ("steady", "cuts", "lossy", "narrow", "slow", "faults")
Job = Callable[[], Awaitable[object]]
# One page then takes the library 2.4 s of its 4.8, and plain HTTP 3.2 s.
NARROW_RATE = 400_000
PLAIN_IN_TIME_S = 4
# A node closes a connection after 10 s without a reader.
LONGEST_STALL_S = 12
# An agent's whole answer to a `get` is shorter, so it is cut at every byte.
SHORT = 400


class Scenes:
    """`seconds` is the length of a scene that has no end of its own, and `cuts` the number for each kind of call."""

    def __init__(self, stage: Stage, seconds: float, writers: int, cuts: int) -> None:
        self.stage, self.story, self.rng = stage, stage.story, stage.rng
        self.seconds, self.cut_count = seconds, cuts
        self.writers = [stage.plain(f"plain-{it}", it % 3) for it in range(writers)]

    async def play(self, names: list[str]) -> None:
        async with asyncio.TaskGroup() as tasks:
            watches = [tasks.create_task(self._watch(it)) for it in self.stage.programs]
            for name in names:
                print(f"{monotonic():.1f} {name}", flush=True)
                self.story.scene = name
                await getattr(self, name)()
                await self._settle()
            for watch in watches:
                watch.cancel()

    async def raise_format(self) -> None:
        self.story.raised = inf
        async with self._traffic():
            await asyncio.sleep(1)
            await self.stage.order("format", "raise")
            self.story.raised = monotonic()
            await asyncio.sleep(3)

    async def steady(self) -> None:
        """Nothing fails, so no read may."""
        first = len(self.story.reads)
        async with self._traffic():
            await asyncio.sleep(self.seconds)
        for read in self.story.reads[first:]:
            if read.client != "folder":
                self._need(str(read), read.outcome == OK)

    async def cuts(self) -> None:
        self.stage.to_nodes.datagrams.weather = {"lost": 1}

        async def in_turn(programs: list[Program]) -> None:
            for program in programs:
                for call in (program.get, program.rotate, program.read):
                    await self._cut_through(program, call)

        programs = self.stage.programs
        await asyncio.gather(in_turn(programs[:-1]), in_turn(programs[-1:]))

    async def lossy(self) -> None:
        for link in self.stage.links:
            link.loss, link.breakage = 0.03, 0.02
            link.datagrams.weather = {"lost": 0.2, "late": 0.1, "replayed": 0.1}
        async with self._traffic():
            await asyncio.sleep(self.seconds)

    async def narrow(self) -> None:
        """What plain HTTP can read over the link, each client must, in one of three tries."""
        self.stage.to_nodes.rate = NARROW_RATE
        plain = await self.stage.plain("plain", 0, PORT).read(ONE_PAGE)
        is_possible = plain.outcome == OK and plain.ended - plain.sent < PLAIN_IN_TIME_S
        self._need(f"the link carries a page in time: {plain}", is_possible)
        for program in self.stage.programs:
            for _ in range(3):
                if (read := await program.read(ONE_PAGE)).outcome == OK:
                    break
            self._need(str(read), read.outcome == OK)

    async def slow(self) -> None:
        """Readers of two apps tie up a node's memory for answers, while long answers to writes need it too."""
        stage, stall = self.stage, min(self.seconds, LONGEST_STALL_S)
        routes = 80 * [stage.route(APP, 0)] + 10 * [stage.route(NEIGHBOUR, 0)]
        names = (f"tenants/{it:03}/{'long-' * 8}password" for it in range(99))
        wide = partial(stage.plain("wide", 0).write, dict.fromkeys(names, "."))
        dawdlers = [partial(self._dawdle, route) for route in routes]
        async with self._traffic(), _repeating([*dawdlers, wide, wide, wide]):
            self._signal_watchers(signal.SIGSTOP)
            stage.to_agent.stalled_until = monotonic() + stall
            await asyncio.sleep(stall)
            self._signal_watchers(signal.SIGCONT)
            await asyncio.sleep(self.seconds - stall)

    async def faults(self) -> None:
        cluster, end = self.stage.cluster, monotonic() + self.seconds
        async with self._traffic():
            while monotonic() < end:
                hosts = self.rng.sample(cluster.servers, self.rng.choice((1, 1, 2, 3)))
                fault = self.rng.choice(("kill", "stop", "pause", "cut"))
                if fault == "cut":
                    await cluster.isolate(hosts)
                for host in hosts:
                    if fault == "kill":
                        host.kill()
                    elif fault != "cut":
                        await (host.stop() if fault == "stop" else host.pause())
                await asyncio.sleep(self.rng.uniform(0, min(self.seconds, 8)))
                await cluster.cut([])
                for host in hosts:
                    host.mend()
                await cluster.wait_safe()

    async def _cut_through(
        self, program: Program, call: Callable[[], Awaitable[Call]]
    ) -> None:
        link, before = program.link, program.link.carried.copy()
        await call()
        lengths = link.carried - before
        ways = [way for way in (DOWN, UP, DOWN) if lengths[way]] * self.cut_count
        cuts = [
            Cut(way, self.rng.randrange(lengths[way]), self.rng.random() < 0.5)
            for way in ways[: self.cut_count]
        ]
        if program.has_cache and call == program.get:
            cuts += [Cut(DOWN, at, False) for at in range(min(lengths[DOWN], SHORT))]
        for link.cut in cuts:
            await call()
        link.cut = None

    async def _dawdle(self, route: Route) -> None:
        with suppress(*BROKEN), closing(await route.connect()) as connection:
            assert isinstance(connection, Connection)
            own = connection.writer.get_extra_info("socket")
            own.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
            request = json.dumps({"prefixes": [ONE_PAGE]}).encode()
            # The kernel takes the first few answers.
            for _ in range(4):
                connection.send("POST", "/v1/read", {}, request)
            await asyncio.sleep(self.rng.uniform(1, 3))

    def _signal_watchers(self, number: signal.Signals) -> None:
        for program in self.stage.programs:
            if program.watcher:
                with suppress(ProcessLookupError):
                    program.watcher.send_signal(number)

    @asynccontextmanager
    async def _traffic(self) -> AsyncIterator[None]:
        async def write(plain: Plain) -> None:
            if (await plain.rotate()).outcome == OK and self.rng.random() < 0.3:
                await plain.withdraw()

        async def use(program: Program) -> None:
            calls = program.read, program.read, program.rotate, program.get
            await self.rng.choice(calls)()

        jobs: list[Job] = [partial(look, self.stage.rendered, self.story)]
        jobs += [partial(write, each) for each in self.writers]
        jobs += [partial(use, each) for each in self.stage.programs]
        async with _repeating(jobs):
            yield
            for link in self.stage.links:
                link.mend()

    async def _watch(self, program: Program) -> None:
        plain = self.stage.plain("", 1)
        while True:
            listing = await plain.insist("GET", f"/v1/secrets?prefix={SHELF}&limit=1")
            await program.watch(listing["version"])

    async def _settle(self) -> None:
        """On sound links, each client writes and reads, and the watches and the folder get there too."""
        stage, plain = self.stage, self.writers[0]
        for link in stage.links:
            link.mend()

        async def passes(call: Callable[[], Awaitable[Call]]) -> bool:
            return (await call()).outcome == OK

        async def is_served(program: Program) -> None:
            for call in (program.rotate, program.read, program.get):
                what = f"the {program.name} can {call.__name__}"
                self._need(what, await until(partial(passes, call)))

        await asyncio.gather(*map(is_served, stage.programs))
        self._need("a last write", await until(partial(passes, plain.rotate)))
        last = plain.token(plain.count)
        version: int = (await plain.insist("GET", f"/v1/history/{last}"))["version"]

        async def has_watched(program: Program) -> bool:
            return program.watched >= version

        async def is_rendered() -> bool:
            shown = (await look(stage.rendered, self.story)).shown
            return last in shown and await stage.agent_is_ready()

        for program in stage.programs:
            what = f"the {program.name}'s watch catches up"
            self._need(what, await until(partial(has_watched, program)))
        self._need("the folder catches up", await until(is_rendered))

    def _need(self, what: str, was_met: bool) -> None:
        self.story.needs.append((f"{self.story.scene}: {what}", was_met))


@asynccontextmanager
async def _repeating(jobs: list[Job]) -> AsyncIterator[None]:
    """At the end each job finishes its turn, so that no call goes unrecorded."""
    is_over = False

    async def repeat(job: Job) -> None:
        while not is_over:
            await job()
            await asyncio.sleep(0.05)

    async with asyncio.TaskGroup() as tasks:
        for job in jobs:
            tasks.create_task(repeat(job))
        yield
        is_over = True
