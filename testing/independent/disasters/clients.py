"""Clients that put each name once, and keep asking for the newest, for old ones and for keys."""

from asyncio import gather, sleep
from functools import partial
from time import monotonic

from ..load import APPS, MARK, Load, demand
from ..record import LEASE, Call, Figure, Stream
from ..recorder import send, watch
from ..rotations import post
from ..wire import Route

APP, PLAIN = APPS[0], "plain"


class Clients(Load):
    async def start(self) -> None:
        self.thieves: list[Route] = []
        self.agents: list[tuple[Route, float]] = []
        await self.cluster.admin("app", "create", APP)
        self.direct = await self.add_client(APP, PLAIN, True)
        await self.replace_an_agent()
        await self.change_key("create")

    def resume(self) -> None:
        self.sending = self.spawn(self.run(), self.steady)

    async def replace_an_agent(self) -> None:
        """Each lives through three disasters."""
        self.forget([agent.client for agent, _ in self.agents[:-2]])
        name = f"a{next(self.numbers)}"
        (agent,) = await self.add_client(APP, name, True, self.rng.randrange(3))
        self.agents.append((agent, monotonic()))

    async def change_key(self, action: str) -> None:
        once = f"w{next(self.numbers)}"
        await post(self.direct, f"/v1/keys/{MARK}", {"action": action}, once)

    async def act(self, route: Route) -> None:
        rng, calls, roll = self.rng, self.record.calls, self.rng.random()
        if roll < 0.15:
            await self.put(route, f"{MARK}{next(self.numbers)}", 20)
        elif roll < 0.18:
            await self.put_together(route, f"{MARK}{next(self.numbers)}", 20)
        elif roll < 0.28:
            await self.ask_key(route, rng.choice(("derive", "newest", "hmac")))
        elif roll < 0.33 and self.thieves:
            await self.ask_key(rng.choice(self.thieves), "derive")
        else:
            end = rng.choice((len(calls), rng.randint(0, len(calls))))
            earlier = (calls[index] for index in reversed(range(end)))
            puts = (c for c in earlier if c.op == "put" and c.status == 200)
            if put := next((c for c in puts if route.tls or c.via == route.via), None):
                await self.read(route, "get", put.name)

    async def ask_key(self, route: Route, op: str) -> None:
        await send(self.record, route, Call(op, APP, keys=[(MARK, "", 32, "")]))

    async def read_back(self) -> None:
        """Every secret at every node, a key for each revoked client, and a watch from the last lost write."""
        listed: set[str] = set()

        async def read_all(route: Route) -> Call:
            page = await send(self.record, route, Call("batch", APP))
            listed.update(dict(page.listed))
            while page.next:
                page = Call("batch", APP, after=page.next)
                listed.update(dict((await send(self.record, route, page)).listed))
            return page

        # A write whose outcome is unknown may still be on its way.
        await sleep(1)
        routes = self.at_every_node(APP, PLAIN)
        await demand(self.cluster, self.record, [partial(read_all, r) for r in routes])
        await gather(*(self.ask_key(thief, "derive") for thief in self.thieves))
        puts = (c for c in self.record.calls if c.op == "put" and c.status == 200)
        gone = [put for put in puts if put.name not in listed]
        for agent, start in self.agents[-3:]:
            if all(put.ended < start for put in gone):
                await self._must_go_on(agent)
        for lost in gone[-1:]:
            stream = Stream(APP, "", lost.version)
            await watch(self.record, self.rng.choice(routes), stream, 0)
            what = f"events of a watch from the lost {lost}"
            self.record.figures.append(Figure("watch", what, len(stream.events), 0, 0))

    async def _must_go_on(self, agent: Route) -> None:
        deadline, page = monotonic() + 2 * LEASE, Call("list", APP)
        while page.status != 200 and monotonic() < deadline:
            page = await send(self.record, agent, Call("list", APP), limit=1)
            await sleep(0.1)
        what = f"nothing is lost, and an agent is refused: {page} {page.message}"
        self.record.figures.append(Figure("goes on", what, page.status != 200, 0, 0))
