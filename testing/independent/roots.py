"""The registry's root is replaced, as in docs/operate/custody.md."""

from asyncio import gather, sleep
from functools import partial
from time import monotonic

from .datagrams import APP, RATE_EACH, ask
from .faults import Hosts, fault


@fault
async def replace_the_root_while_leaders_die(hosts: Hosts) -> None:
    """The clients go on as they are. One moves to the new root, which must then outlast a power loss."""
    cluster, load, rng = hosts.cluster, hosts.load, hosts.rng

    async def harm() -> None:
        await sleep(rng.uniform(0.1, 0.6))
        for victim in (cluster.leader, cluster.sequencer):
            await victim.lose_power()
            victim.start()

    await gather(cluster.admin("root", "replace"), harm())
    await cluster.wait_safe()
    profile = await load.enrol()
    await cluster.admin("repoint", profile)
    await gather(*(host.lose_power() for host in cluster.servers))
    await cluster.wait_safe()
    moved = await load.new_agent(APP, profile, rng.randrange(3))
    load.writers.add(moved.client)
    start = monotonic()
    await load.keep_asking([moved], partial(ask, load), 2 * RATE_EACH, 6)
    for via in (moved.via, cluster.sequencer.name, load.agents_of(APP)[0].via):
        hosts.goes_on("the root is replaced:", start, [via], {"get": 5})
    load.forget([moved.client])
