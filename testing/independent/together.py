"""A client that writes several secrets at once, and reads them in one page."""

from functools import partial

from .load import APPS, MARK, Load
from .wire import Route


async def start(load: Load) -> None:
    profile = await load.cluster.issue(APPS[0], "together-agent", True)
    agent = await load.new_agent(APPS[0], profile, 1)
    ask = partial(write_or_read, load)
    load.add_sideline(partial(load.keep_asking, [agent], ask, load.rate / 15))


async def write_or_read(load: Load, agent: Route) -> None:
    rng = load.rng
    route = rng.choice([agent, *(r for r in load.routes if r.client == "red-plain")])
    if rng.random() < 0.4:
        size = rng.choice((60_000, *[20] * 30))
        await load.put_together(route, f"sets/{MARK}{rng.randrange(2)}", size)
    else:
        await load.batch(route, "sets/", [])
