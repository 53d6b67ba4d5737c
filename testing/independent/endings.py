"""Orders that end something for good: nodes are removed, and an app or a named key is destroyed."""

import base64
import json
from asyncio import gather, sleep
from contextlib import suppress
from math import inf
from time import monotonic

from .cluster import PATIENCE, Stuck, attempt
from .faults import REVOCATION, Hosts, fault
from .host import Host
from .load import MARK
from .record import Call, Silence
from .recorder import send
from .rotations import new_app, post
from .shocks import chase, names
from .wire import Route

# What RFC 8410 puts before an Ed25519 public key.
ED25519 = bytes.fromhex("302a300506032b6570032100")


@fault
async def lose_most_nodes_and_remove_them(hosts: Hosts) -> None:
    """In mid-write, so the rest may lack an acknowledged write. The removal must then wait until the lost return."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    lost = rng.sample(cluster.nodes, len(cluster.nodes) // 2 + 1)
    rest = [node for node in cluster.nodes if node not in lost]
    chase(hosts, 3)
    await sleep(0.5)
    if rng.random() < 0.5:
        await cluster.isolate(rest, among=cluster.nodes)
    await sleep(rng.uniform(0.5, 1.5))
    await gather(*(node.lose_power() for node in lost))
    await cluster.cut([])

    async def order() -> None:
        # It may give up waiting, and the order stands.
        with suppress(Stuck):
            await cluster.admin("node", "remove", *(node.id for node in lost))

    async def are_gone(seconds: float) -> bool:
        deadline = monotonic() + seconds
        while monotonic() < deadline:
            listed = {node["id"] for node in (await cluster.status()).get("nodes", [])}
            if listed == {node.id for node in rest}:
                return True
            await sleep(0.3)
        return False

    ordering = load.spawn(order(), load.requests)
    waited = not await are_gone(6)
    hosts.measured("P2", "removals that waited for the lost nodes", waited)
    if waited:
        for node in lost:
            node.start()
        if not await are_gone(PATIENCE):
            raise Stuck("the lost nodes were not removed")
    await ordering
    load.forget(names(lost))
    for node in lost:
        node.wipe()
        cluster.nodes.remove(node)
        cluster.revoked.append(node)
        load.add_node(await cluster.add_node(node.region))


async def roll_back_to_before(hosts: Hosts, nodes: list[Host]) -> None:
    for node in nodes:
        node.kill()
    await gather(*(node.restore_disk("good") for node in nodes))
    for node in nodes:
        node.start()


@fault
async def destroy_a_key_and_an_app_and_roll_back(hosts: Hosts) -> None:
    """Most nodes then get their disks from before."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    app, plain, agent = await new_app(hosts)
    doomed, doomed_plain, doomed_agent = await new_app(hosts)
    data = base64.b64encode(MARK.encode()).decode()

    async def change(**fields: object) -> None:
        key = f"w{next(load.numbers)}"
        if "code" in (done := await post(plain, f"/v1/keys/{MARK}", fields, key)):
            raise Stuck(f"{fields} failed: {done}")

    async def signature(route: Route) -> str:
        use = {"op": "sign", "key": MARK, "data": data}
        return str((await post([route], "/v1/use", use)).get("data", ""))

    async def ask(route: Route) -> None:
        op = "hmac" if route.app == app else "derive"
        await send(hosts.record, route, Call(op, route.app, keys=[(MARK, "", 32, "")]))

    await change(action="create", kind="ed25519")
    signatures = set(await gather(*map(signature, plain)))
    (public,) = json.loads(await plain[0].fetch(f"/v1/jwks/{MARK}"))["keys"]
    bad = [not await verifies(hosts, public["x"], each) for each in signatures]
    hosts.measured("named keys", "signatures that OpenSSL refuses", sum(bad), most=0)
    routes = [*plain, agent, *doomed_plain, doomed_agent]
    asking = load.spawn(load.keep_asking(routes, ask, 60), load.background)
    most = rng.sample(cluster.nodes, len(cluster.nodes) // 2 + 1)
    for node in most:
        await node.save_disk("good")
    await cluster.wait_safe()

    await cluster.admin("app", "quota", app, "--min-destroy-wait", "1s")
    await change(action="destroy", wait=1)
    await cluster.admin("app", "revoke", doomed)
    ordered = monotonic()
    await cluster.admin("app", "destroy", doomed, "--wait", "5s")
    await sleep(7.5)
    await change(action="confirm")
    await cluster.admin("app", "destroy", doomed, "--confirm")
    hosts.record.silences += [
        Silence("destroyed", "a key or an app is destroyed:", start, inf, [], clients)
        for start, clients in (
            (ordered, [plain[0].client, doomed_plain[0].client]),
            (ordered + REVOCATION, [agent.client, doomed_agent.client]),
        )
    ]
    await roll_back_to_before(hosts, most)
    undone = 0
    for verb in ("restore", "create"):
        with suppress(Stuck):
            await cluster.admin("app", verb, doomed)
            undone += 1
    hosts.measured("destroyed", "orders that took up a destroyed app", undone, most=0)
    await sleep(ordered + REVOCATION + 2 - monotonic())
    await cluster.wait_safe()
    asking.cancel()
    # A use that is still under way could meet the new key.
    await sleep(0.1)
    while any(route.busy for route in routes):
        await sleep(0.1)
    await change(action="create", kind="ed25519")
    same = signatures & set(await gather(*map(signature, plain)))
    hosts.measured("destroyed", "a new key's old signatures", len(same), most=0)
    load.forget([agent.client, doomed_agent.client])


async def verifies(hosts: Hosts, public: str, signature: str) -> bool:
    files = {
        "-inkey": ED25519 + base64.urlsafe_b64decode(public + "="),
        "-sigfile": base64.b64decode(signature),
        "-in": MARK.encode(),
    }
    options = []
    for option, content in files.items():
        # Outside the folder that is searched for leaks.
        path = hosts.cluster.folder.parent / f"signed{option}"
        path.write_bytes(content)
        options += [option, str(path)]
    verify = "pkeyutl", "-verify", "-rawin", "-pubin", "-keyform", "DER"
    return not (await attempt("openssl", *verify, *options)).returncode
