"""Secrets' histories, through the agents' Vault interface: the clients, and the check of what they saw."""

import asyncio
import json
from collections import defaultdict
from itertools import count
from time import monotonic

from .cluster import REGIONS
from .load import MARK, Load
from .record import NO_ANSWER, VaultCall
from .recorder import PATIENCE
from .verdict import Verdict
from .wire import BROKEN, Route

APP, NAMES, KEPT = "green", 12, 10
DONE, OPEN = (200, 204), (200, 204, 504, NO_ANSWER)
OPS = {"write": 8, "read": 12, "delete": 2, "undelete": 2, "destroy": 1}


class Keeper:
    """An app of its own, which no watch follows."""

    def __init__(self, load: Load) -> None:
        self.load, self.routes = load, list[Route]()
        self.newest: defaultdict[str, int] = defaultdict(int)
        self.numbers = count()

    async def start(self) -> None:
        load, cluster = self.load, self.load.cluster
        await cluster.admin("app", "create", APP)
        for region, name in enumerate(REGIONS):
            profile = await cluster.issue(APP, f"{APP}-{name}", True)
            path = await cluster.start_agent(profile, region, [])
            self.routes.append(Route(APP, profile.stem, "", path))
        load.add_sideline(self.run)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for route in self.routes * 2:
                group.create_task(self.work(route))

    async def work(self, route: Route) -> None:
        rng = self.load.rng
        while True:
            await asyncio.sleep(rng.uniform(0, 0.3))
            op = rng.choices(list(OPS), list(OPS.values()))[0]
            call = VaultCall(op, f"{MARK}{rng.randrange(NAMES)}")
            newest = self.newest[call.name]
            if op == "write":
                call.value = f"{MARK} {next(self.numbers)}"
                call.asked = rng.choice((0, newest))
            elif not newest:
                continue
            elif op != "read" or rng.random() < 0.7:
                call.asked = max(1, newest - int(rng.expovariate(0.25)))
            await self.send(route, call)
            if op != "read" and call.status in DONE:
                again = VaultCall("read", call.name, call.number or call.asked)
                await self.send(rng.choice(self.routes), again)

    async def send(self, route: Route, call: VaultCall) -> None:
        method, target = "POST", f"{call.op}/{call.name}"
        body: object = {"versions": [call.asked]}
        if call.op == "write":
            options = {"cas": call.asked} if call.asked else {}
            body = {"data": {"text": call.value}, "options": options}
            target = f"data/{call.name}"
        elif call.op == "read":
            method, target = "GET", f"data/{call.name}?version={call.asked}"
        text = b"" if method == "GET" else json.dumps(body).encode()
        connection, call.sent = None, monotonic()
        try:
            connection = await route.connect()
            call.status = NO_ANSWER
            async with asyncio.timeout(PATIENCE):
                connection.send(method, f"/v1/secret/{target}", {}, text)
                status = await connection.status()
                answer = b"" if status == 204 else await connection.body()
            call.status = status
            if status == 200:
                data = json.loads(answer)["data"]
                call.number = data.get("metadata", data)["version"]
                call.value = call.value or data["data"]["text"]
                self.newest[call.name] = max(call.number, self.newest[call.name])
        except BROKEN:
            pass
        finally:
            if connection:
                connection.close()
            call.ended = monotonic()
            self.load.record.vault.append(call)


def check_histories(calls: list[VaultCall], verdict: Verdict) -> None:
    by_name: defaultdict[str, list[VaultCall]] = defaultdict(list)
    for call in calls:
        by_name[call.name].append(call)
    for own in by_name.values():
        _numbers(own, verdict)
        for call in own:
            if call.op == "read" and call.status in (200, 404):
                _read(call, own, verdict)


def _range(call: VaultCall, calls: list[VaultCall]) -> tuple[int, int]:
    """The least that the newest number was when the call began, and the most when it ended."""
    least, writes = 0, 0
    for other in calls:
        if other.ended < call.sent:
            least = max(least, other.number)
        writes += (
            other.op == "write" and other.status in OPEN and other.sent < call.ended
        )
    # Numbers rise by one, so a later write's shows how many unknown outcomes came to nothing.
    later = (
        other.number - 1
        for other in calls
        if other.op == "write" and other.number and other.sent > call.ended
    )
    return least, min([writes, *later])


def _numbers(calls: list[VaultCall], verdict: Verdict) -> None:
    authors = {call.value: call for call in calls if call.op == "write"}
    values, numbers = dict[int, str](), dict[str, int]()
    for call in calls:
        if call.status == 200:
            author = authors.get(call.value)
            holds = (
                author is not None
                and author.status in OPEN
                and author.asked in (0, call.number - 1)
                and values.setdefault(call.number, call.value) == call.value
                and numbers.setdefault(call.value, call.number) == call.number
            )
            verdict.require(
                "histories", holds, call, "is not what was written:", author
            )
        if call.op == "write" and call.status in (200, 400):
            least, most = _range(call, calls)
            holds = least < call.number <= most
            if call.status == 400:
                holds = call.asked > 0 and not least == most == call.asked
            verdict.require("histories", holds, call, "is not within", least, most)


def _read(read: VaultCall, calls: list[VaultCall], verdict: Verdict) -> None:
    least, most = _range(read, calls)

    def may_show(number: int, found: bool) -> bool:
        ops = [c for c in calls if c.asked == number and c.op not in ("write", "read")]
        begun = [c for c in ops if c.status in OPEN and c.sent < read.ended]
        over = [c for c in ops if c.status in DONE and c.ended < read.sent]

        def may_be_last(call: VaultCall, opposite: str) -> bool:
            undone = (c.op == opposite and c.sent > call.ended for c in over)
            return call.status not in DONE or not any(undone)

        if found:
            shown = all(c.op != "delete" for c in over) or any(
                c.op == "undelete" and may_be_last(c, "delete") for c in begun
            )
            kept = number > least - KEPT and all(c.op != "destroy" for c in over)
            return shown and kept
        return number <= most - KEPT or any(
            c.op == "destroy" or (c.op == "delete" and may_be_last(c, "undelete"))
            for c in begun
        )

    numbers = [read.asked] if read.asked else range(least, most + 1)
    if read.status == 200:
        holds = read.number in numbers and may_show(read.number, True)
    else:
        holds = any(may_show(number, False) for number in numbers)
    verdict.require("histories", holds, read, "while the newest was", least, "to", most)
