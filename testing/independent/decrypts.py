"""Leased decrypts, for a revoked client that lies about its time to a frozen node."""

import base64
import json
from asyncio import gather, sleep, timeout
from contextlib import suppress
from time import time

from .faults import Hosts, at_format_5
from .load import MARK
from .rotations import new_app, post
from .wire import BROKEN, Route

MOST_DECRYPTS = 16
PLAINTEXT = base64.b64encode(MARK.encode()).decode()


async def count_answers(route: Route, use: dict[str, str], date: str, most: int) -> int:
    """On one connection, since a lease belongs to that, until a use fails."""
    answers, connection = 0, await route.connect()
    with suppress(*BROKEN):
        while answers < most:
            async with timeout(2):
                body = json.dumps(use).encode()
                connection.send("POST", "/v1/use", {"Kedge-Time": date}, body)
                if await connection.status() != 200:
                    break
                await connection.body()
            answers += 1
    if answers == most:
        route.keep(connection)
    else:
        connection.close()
    return answers


@at_format_5
async def revoke_a_client_whose_decrypts_are_leased(hosts: Hosts) -> None:
    cluster, load = hosts.cluster, hosts.load
    app, plain, agent = await new_app(hosts)
    load.forget([agent.client])
    await cluster.admin("app", "lease-decrypts", app, "leased")
    uses = [{"op": "hmac", "key": "leased", "data": PLAINTEXT}]
    for key, connections in (("other", 1), ("leased", 6)):
        await post(plain, f"/v1/keys/{key}", {"action": "create"}, key)
        use = {"op": "encrypt", "key": key, "data": PLAINTEXT}
        sealed = (await post(plain, "/v1/use", use))["data"]
        uses += [{"op": "decrypt", "key": key, "data": sealed}] * connections
    node, route = hosts.rng.choice(list(zip(cluster.nodes, plain)))
    thief, date = route.client, str(int(time()))
    ways = [Route(app, thief, node.name, route.address, load.tls(thief)) for _ in uses]

    async def ask(most: int) -> list[int]:
        return await gather(*(count_answers(*it, date, most) for it in zip(ways, uses)))

    await ask(2)
    await sleep(0.5)
    node.freeze()
    await cluster.isolate([node])
    await cluster.admin("app", "revoke", app, "--instance", thief)
    hmacs, unleased, *leased = await ask(10 * MOST_DECRYPTS)
    why = "a revoked client at a frozen node:"
    hosts.measured("leased", f"{why} leased decrypts", sum(leased), most=MOST_DECRYPTS)
    hosts.measured("leased", f"{why} other uses", hmacs + unleased, most=0)
