"""Roles and shares: clients that ask inside and outside their rights, and lose them while nodes can't hear of it."""

from asyncio import sleep
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from math import inf
from time import monotonic

from .cluster import AGENTS
from .faults import REVOCATION, Hosts, at_format_5, fault
from .load import APPS, HOT, MARK, Ask, Load
from .record import Call, Silence
from .recorder import send
from .wire import Route

OWNER, GUEST = APPS[0], "amber"
MOUNT = f"@{OWNER}/"
SHARE = "app", "share", OWNER, "hot/", "cold/", "--with", GUEST
# Narrower than the share, in which it lacks `cold/`. Wider too, since `brief/` is not shared.
ROLE = (
    "app",
    "role",
    GUEST,
    "guest",
    "--list",
    f"{MOUNT}hot/",
    "--read",
    f"{MOUNT}brief/",
)

Order = Callable[[], Awaitable[object]]


async def start(load: Load) -> None:
    """What a guest reads is recorded under the owner's app, and so must fit the owner's history."""
    cluster = load.cluster
    for order in (("app", "create", GUEST), SHARE, ROLE):
        await cluster.admin(*order)
    await cluster.issue(GUEST, "guest-plain", False, "--role", "guest")
    profile = await cluster.issue(GUEST, "guest-agent", False, "--role", "guest")
    agent = await load.new_agent(OWNER, profile, 2)
    routes = [*load.at_every_node(OWNER, "guest-plain"), agent]
    load.guests = [replace(route, mount=MOUNT) for route in routes]
    await sleep(1)
    load.add_sideline(
        partial(load.keep_asking, load.guests, partial(visit, load), load.rate / 10)
    )


async def visit(load: Load, route: Route) -> None:
    rng = load.rng
    if rng.random() < 0.7:
        op = rng.choice(("get", "get", "previous", "list"))
        await send(
            load.record,
            route,
            Call(op, OWNER, "hot/" if op == "list" else rng.choice(HOT)),
        )
        return
    forbidden = rng.choice(
        (
            Call("get", OWNER, f"cold/{MARK}{rng.randrange(300)}"),
            Call("get", OWNER, f"brief/{MARK}{rng.randrange(40)}"),
            Call("list", OWNER, rng.choice(("", "ho", "cold/"))),
            Call("derive", GUEST, keys=[load.key_request()]),
            Call("delete", OWNER, rng.choice(HOT), write=f"w{next(load.numbers)}"),
        )
    )
    await send(load.record, route, replace(forbidden, must_refuse=403))


async def withdraw(
    hosts: Hosts,
    why: str,
    routes: list[Route],
    ask: Ask,
    order: Order,
    undo: Order,
    promise: str = "P3",
    confines_agents: bool = False,
) -> Silence:
    """Takes a right away while some nodes are deaf and have no clock, asks on, and gives it back."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    clients = sorted({route.client for route in routes})
    deaf = rng.choice((hosts.minority_of_nodes(), rng.sample(cluster.nodes, 2)))
    asking = load.spawn(load.keep_asking(routes, ask, 30), load.background)
    await sleep(1)
    for node in deaf:
        node.freeze()
    cuts = [(a, b) for a in cluster.replicas for b in deaf]
    if confines_agents:
        # They reach only the deaf, which hear no peer either, and get their leases from the beacon.
        cuts += [(a, b) for a in cluster.nodes for b in deaf]
        cuts += [(AGENTS, node) for node in cluster.nodes if node not in deaf]
    await cluster.cut(cuts)
    await order()
    ordered = monotonic()
    silence = Silence(promise, why, ordered + REVOCATION, inf, [], clients, [], ordered)
    hosts.record.silences.append(silence)
    await sleep(REVOCATION + 2)
    await cluster.cut([])
    for node in deaf:
        node.mend()
    await sleep(1)
    silence.end = monotonic()
    await undo()
    start, refused = monotonic(), set(clients)
    while refused and monotonic() < start + REVOCATION:
        await sleep(0.5)
        recent = hosts.record.calls[-2000:]
        refused -= {c.client for c in recent if c.sent > start and c.status == 200}
    asking.cancel()
    hosts.measured(
        "goes on",
        f"{why} clients still refused after its undoing",
        len(refused),
        most=0,
    )
    return silence


@fault
async def stop_a_share_or_delete_a_role(hosts: Hosts) -> None:
    load, admin = hosts.load, hosts.cluster.admin
    why, order, undo = hosts.rng.choice(
        (
            ("a share is stopped:", (*SHARE[:3], "--with", GUEST, "--stop"), SHARE),
            ("a role is deleted:", (*ROLE[:4], "--delete"), ROLE),
        )
    )
    await withdraw(
        hosts,
        why,
        load.guests,
        partial(visit, load),
        partial(admin, *order),
        partial(admin, *undo),
        confines_agents=True,
    )


@at_format_5
async def apply_a_policy_without_the_role(hosts: Hosts) -> None:
    load, admin = hosts.load, hosts.cluster.admin
    file = hosts.cluster.folder / "policy.toml"
    file.write_text(f"[apps.{GUEST}]\n")
    await withdraw(
        hosts,
        "a policy leaves the role out:",
        load.guests,
        partial(visit, load),
        partial(admin, "policy", "apply", file, "--yes"),
        partial(admin, *ROLE),
        confines_agents=True,
    )
