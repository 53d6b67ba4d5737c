"""A backup and an increment, taken under load while their sources die, and then restored and read."""

import json
from asyncio import sleep, to_thread
from dataclasses import replace
from pathlib import Path
from time import monotonic
from urllib.parse import urlsplit

from .cluster import PATIENCE, Stuck
from .faults import Hosts, fault
from .host import start_tied
from .load import APPS
from .record import Call, Record
from .recorder import send
from .shocks import chase
from .wire import Route

# None of these has a lifetime, which could end before the copy is read.
PREFIXES = ("hot/", "cold/", "chase/", "light/")


@fault
async def back_up_while_nodes_die_and_restore(hosts: Hosts) -> None:
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng
    copy = cluster.folder / f"restored-{next(load.numbers)}"
    full, increment = copy.with_suffix(".full"), copy.with_suffix(".increment")

    async def harm() -> None:
        for node in rng.sample(cluster.nodes, 3):
            await sleep(rng.uniform(0, 0.5))
            node.kill()
            node.start()

    chase(hosts, 8)
    for options in (("--out", full), ("--out", increment, "--after", full)):
        await cluster.wait_safe()
        harming, start = load.spawn(harm(), load.requests), monotonic()
        await cluster.admin("backup", *options)
        end = monotonic()
        await harming
    await cluster.admin("backup", "verify", full, increment)
    shares = await cluster.shares(full, increment)
    await cluster.admin("restore", full, increment, *shares, "--dev", copy)
    server = start_tied((cluster.kedge, "dev", "--dir", copy), copy.with_suffix(".log"))
    try:
        await read_copy(hosts, copy / "cluster.json", start, end)
    finally:
        server.terminate()
        await to_thread(server.wait)


async def read_copy(hosts: Hosts, manifest: Path, start: float, end: float) -> None:
    """All its pages go into the record as one read, which lasted as long as the increment took."""
    load, deadline = hosts.load, monotonic() + PATIENCE
    while not manifest.exists():
        if monotonic() > deadline:
            raise Stuck(f"{manifest} did not appear")
        await sleep(0.2)
    copy = json.loads(manifest.read_text())
    url = urlsplit(hosts.rng.choice(copy["nodes"])["url"])
    for app in APPS:
        client = f"{app}-plain"
        tls = load.tls(client, Path(copy["ca"]))
        route = Route(app, client, manifest.parent.name, (url.hostname, url.port), tls)
        names = sorted(n for a, n in load.names if a == app and n.startswith(PREFIXES))
        whole = Call("backup", app, "", client, route.via, start, end, 200, names=names)
        page = Call("batch", app, names=names, next="")
        while page.next is not None:
            page = await send(Record(), route, replace(page, after=page.next))
            if page.status != 200:
                raise Stuck(f"the restored cluster refused {page}")
            whole.listed += page.listed
            whole.values += page.values
            whole.missing += page.missing
        hosts.record.calls.append(whole)
        keys = [load.key_request() for _ in range(20)]
        derived = await send(hosts.record, route, Call("derive", app, keys=keys))
        hosts.measured(
            "backup",
            "the status of a restored cluster's derive",
            derived.status,
            200,
            200,
        )
