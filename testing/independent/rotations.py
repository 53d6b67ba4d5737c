"""Keys that change: generations of the master secret, and named keys."""

import base64
import json
from asyncio import gather, sleep
from contextlib import suppress
from dataclasses import replace
from email.utils import formatdate
from functools import partial
from itertools import cycle
from math import inf
from time import monotonic
from typing import Any

from .cluster import PATIENCE, Stuck
from .datagrams import RATE_EACH
from .faults import REVOCATION, Hosts, fault
from .load import MARK
from .record import Call, Silence
from .recorder import send
from .rights import withdraw
from .wire import BROKEN, Route


async def new_app(hosts: Hosts) -> tuple[str, list[Route], Route]:
    """With a plain client at every node, and an agent."""
    cluster, load = hosts.cluster, hosts.load
    app = f"violet-{next(load.numbers)}"
    await cluster.admin("app", "create", app)
    await cluster.issue(app, f"{app}-plain", True)
    profile = await cluster.issue(app, f"{app}-agent", True)
    agent = await load.new_agent(app, profile, hosts.rng.randrange(3))
    await sleep(1)
    return app, load.at_every_node(app, f"{app}-plain"), agent


def outdates(
    hosts: Hosts, promise: str, op: str, below: int, plain: Route, agent: Route
) -> None:
    """At once for the plain client, and within a lease for the agent."""
    for client, start in (
        (plain.client, monotonic()),
        (agent.client, monotonic() + REVOCATION),
    ):
        silence = Silence(
            promise,
            f"{below} is the newest:",
            start,
            inf,
            [],
            [client],
            [op],
            below=below,
        )
        hosts.record.silences.append(silence)


@fault
async def rotate_the_secret_while_leaders_die(hosts: Hosts) -> None:
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    app, plain, agent = await new_app(hosts)
    known = [0]

    async def ask(ops: tuple[str, ...], route: Route) -> None:
        call = Call(rng.choice(ops), app, keys=[(MARK, "", 32, "")])
        call.wanted = rng.choice(known) if call.op == "numbered" else 0
        if (await send(hosts.record, route, call)).version not in known:
            known.append(call.version)

    async def harm() -> None:
        await sleep(rng.uniform(0.1, 0.6))
        for victim in rng.sample(
            (cluster.sequencer, cluster.leader), rng.randint(1, 2)
        ):
            await victim.lose_power()
            victim.start()

    routes = [*plain, *[agent] * 3]
    asking = load.spawn(
        load.keep_asking(
            routes, partial(ask, ("newest", "newest", "numbered")), 3 * RATE_EACH
        ),
        load.background,
    )
    for _ in range(2):
        rotated, _ = await gather(cluster.admin("secret", "rotate"), harm())
        number = json.loads(rotated)["generation"]
        outdates(hosts, "rotation", "newest", number, plain[0], agent)
        await cluster.wait_safe()
    retire, restore = (
        partial(cluster.admin, "secret", verb, "0", "--app", app)
        for verb in ("retire", "restore")
    )
    why = "a generation is retired:"
    silence = await withdraw(
        hosts,
        why,
        routes,
        partial(ask, ("derive",)),
        retire,
        restore,
        "rotation",
        confines_agents=True,
    )
    silence.below = 1
    asking.cancel()
    load.forget([agent.client])


async def post(
    routes: list[Route], target: str, fields: dict[str, Any], repeat_key: str = ""
) -> dict[str, Any]:
    """Tries each route in turn, until one gives an answer that is no 429 or 5xx."""
    deadline = monotonic() + PATIENCE
    headers = {"Idempotency-Key": repeat_key} if repeat_key else {}
    if fields.get("action") == "confirm":
        headers["Date"] = formatdate(usegmt=True)
    for route in cycle(routes):
        if monotonic() > deadline:
            break
        with suppress(*BROKEN):
            answer = json.loads(
                await route.fetch(target, headers, json.dumps(fields).encode())
            )
            if answer.get("code") not in (
                "overloaded",
                "unavailable",
                "outcome_unknown",
            ):
                return dict(answer)
        await sleep(0.1)
    raise Stuck(f"no node answered {target}")


@fault
async def rotate_and_disable_a_named_key(hosts: Hosts) -> None:
    """Another client makes the changes, since the users' own would bite at once."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    app, plain, agent = await new_app(hosts)
    await cluster.issue(app, f"{app}-manager", True)
    managers, routes = load.at_every_node(app, f"{app}-manager"), [*plain, *[agent] * 3]

    async def change(action: str) -> int:
        done = await post(
            managers, f"/v1/keys/{MARK}", {"action": action}, f"w{next(load.numbers)}"
        )
        return int(done["version"])

    async def ask(route: Route) -> None:
        await send(
            hosts.record,
            route,
            Call("hmac", app, keys=[(MARK, "x" * rng.randrange(3), 32, "")]),
        )

    async def use(route: Route, op: str, data: str) -> str:
        return str(
            (await post([route], "/v1/use", {"op": op, "key": MARK, "data": data})).get(
                "data"
            )
        )

    await change("create")
    secret = base64.b64encode(MARK.encode()).decode()
    sealed = await use(plain[0], "encrypt", secret)
    await sleep(REVOCATION / 2)
    asking = load.spawn(load.keep_asking(routes, ask, 3 * RATE_EACH), load.background)
    cluster.sequencer.kill()
    outdates(hosts, "named keys", "hmac", await change("rotate"), plain[0], agent)
    await cluster.wait_safe()
    asking.cancel()
    why = "a named key is disabled:"
    silence = await withdraw(
        hosts,
        why,
        routes,
        ask,
        partial(change, "disable"),
        partial(change, "enable"),
        "named keys",
        confines_agents=True,
    )
    hosts.record.silences.append(
        replace(silence, start=silence.ordered, clients=[plain[0].client], ordered=0)
    )
    opened = [await use(route, "decrypt", sealed) for route in routes]
    hosts.measured(
        "named keys",
        "routes that did not open a ciphertext",
        len(opened) - opened.count(secret),
        most=0,
    )
    load.forget([agent.client])
