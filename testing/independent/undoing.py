"""A bad deploy, undone by `kedge rollback` and then by `restore --app`, while servers fail."""

import asyncio
import json
import os
import subprocess
from asyncio import gather, sleep
from collections.abc import Awaitable, Callable
from pathlib import Path
from time import monotonic
from typing import Any

from .check import KEPT
from .cluster import PATIENCE, Stuck, attempt
from .faults import Hosts, fault
from .load import MARK
from .record import INFORMATIVE, Call, Record, Undone
from .recorder import digest, send
from .rotations import new_app
from .wire import Route

PREFIX, EACH = f"deploy/{MARK}/", 4
# For each kind of secret: whether it was there before the deploy, and how often that overwrites it.
KINDS = {
    "untouched": (True, 0),
    "overwritten": (True, 1),
    "oldest kept": (True, KEPT - 1),
    "too old": (True, KEPT),
    "erased": (True, 0),
    "new": (False, 1),
    "contested": (True, 1),
    "new and contested": (False, 1),
}
# Cluster time is about half a second behind, and versions bear whole seconds.
BETWEEN_TIMES = 2


class Secrets:
    """An app of its own, outside the record, since the commands' writes are not in it."""

    def __init__(self, hosts: Hosts, routes: list[Route]) -> None:
        self.hosts, self.routes = hosts, routes
        self.values: dict[str, str] = {}

    async def ask(
        self, routes: list[Route], op: str, name: str, body: bytes = b""
    ) -> Call:
        key, deadline = f"w{next(self.hosts.load.numbers)}", monotonic() + PATIENCE
        while monotonic() < deadline:
            route = self.hosts.rng.choice(routes)
            call = Call(op, route.app, name, idempotency_key=key)
            if (await send(Record(), route, call, body)).status in INFORMATIVE:
                return call
            await sleep(0.1)
        raise Stuck(f"no node answered {op} {name}")

    async def put(self, name: str, times: int = 1) -> None:
        for _ in range(times):
            body = MARK.encode() + self.hosts.rng.randbytes(20)
            await self.ask(self.routes, "put", name, body)
            self.values[name] = digest(body)

    async def read(self, name: str) -> list[str]:
        calls = await gather(*(self.ask([each], "get", name) for each in self.routes))
        return [call.value for call in calls]


async def confirmed_after(
    command: tuple[str | Path, ...], meanwhile: Callable[[], Awaitable[None]]
) -> dict[str, Any]:
    """Runs it at a terminal, and says yes to its plan only after `meanwhile`. Returns its last report."""
    ours, its = os.openpty()
    run = await asyncio.create_subprocess_exec(
        *command, stdin=its, stderr=its, stdout=subprocess.PIPE
    )
    os.close(its)
    said = b""
    try:
        while b"Type yes" not in said:
            said += await asyncio.to_thread(os.read, ours, 1000)
        await meanwhile()
        os.write(ours, b"yes\n")
        reports = (await run.communicate())[0].decode()
    except OSError:
        raise Stuck(f"rollback asked nothing: {said!r}") from None
    finally:
        os.close(ours)
    _, plan_ends = json.JSONDecoder().raw_decode(reports)
    return dict(json.loads(reports[plan_ends:]))


@fault
async def undo_a_deploy_while_leaders_die(hosts: Hosts) -> None:
    cluster, rng = hosts.cluster, hosts.rng
    app, plain, agent = await new_app(hosts)
    hosts.load.forget([agent.client])
    secrets, backup = Secrets(hosts, plain), cluster.folder / f"{app}.backup"
    kinds = {f"{PREFIX}{kind}{n}": kind for kind in KINDS for n in range(EACH)}
    outside = f"{PREFIX[:-1]}-outside"
    kinds[outside] = "overwritten"
    await gather(*(secrets.put(name, KINDS[kind][0]) for name, kind in kinds.items()))
    then = dict(secrets.values)
    await gather(cluster.admin("backup", "--out", backup), sleep(BETWEEN_TIMES))
    time = json.loads(await cluster.admin("time", "show"))["cluster_ms"] // 1000
    await sleep(BETWEEN_TIMES)
    await gather(*(secrets.put(name, KINDS[kind][1]) for name, kind in kinds.items()))
    for name in (name for name, kind in kinds.items() if kind == "erased"):
        await secrets.ask(plain, "delete", name)
        del secrets.values[name]

    async def harm() -> None:
        await sleep(rng.uniform(0, 0.2))
        for victim in {cluster.sequencer, cluster.leader, rng.choice(cluster.nodes)}:
            await victim.lose_power()
            victim.start()

    async def contest() -> None:
        await gather(*(secrets.put(n) for n in kinds if "contested" in kinds[n]))
        hosts.load.spawn(harm(), hosts.load.requests)

    lost = {"too old", "erased"}

    async def note(by: str, report: dict[str, Any] | None, was: dict[str, str]) -> None:
        await sleep(0.3)
        await cluster.wait_safe()
        listed = {
            each["name"]: each["action"] for each in (report or {}).get("secrets", [])
        }
        for name, shown in zip(kinds, await gather(*map(secrets.read, kinds))):
            before, latest = was.get(name, ""), secrets.values.get(name, "")
            due = before if name == outside else then.get(name, "")
            entry = Undone(by, name, due, before, latest, shown, listed.get(name, ""))
            if report:
                entry.is_lost = kinds[name] in lost
                # Most nodes run throughout, so one remembers every change.
                entry.must_say = True
            hosts.record.undone.append(entry)
            secrets.values[name] = shown[0]

    client = (
        cluster.kedge,
        "--json",
        "--profile",
        cluster.folder / f"{agent.client}.toml",
    )
    rollback = *client, "rollback", PREFIX, "--to", str(time)
    planned = dict(secrets.values)
    await note("rollback", await confirmed_after(rollback, contest), planned)
    again = await attempt(*rollback, "--yes")
    if not again.stdout:
        raise Stuck(f"a second rollback failed: {again.stderr}")
    report = json.loads(again.stdout)
    # Its own write has pushed the oldest version out, so only the nodes' memory of the changes can vouch for it.
    await note("a second rollback", report, dict(secrets.values))
    await secrets.put(f"{PREFIX}new0")
    which = "--app", app, "--prefix", PREFIX, "--prune", *await cluster.shares(backup)
    await gather(cluster.admin("restore", backup, *which), harm())
    await note("restore --app", None, dict(secrets.values))
