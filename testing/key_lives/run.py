"""Lives that share a cluster. They take their steps at once, and between those it starts cold or is restored."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from random import Random

from testing.secret_lives.wire import InDoubt

from . import changes, moves, uses
from .life import Life
from .world import Differs, World

# The seeds of one such run share their cluster's events.
PER_CLUSTER = 50

Step = Callable[[Life, str], None]


def events_of(seed: int) -> list[str]:
    rng = Random(seed // PER_CLUSTER)
    later = [
        "backup",
        "cold start",
        "restore 0",
        rng.choice(["restore 0", "restore -1"]),
    ]
    return ["backup", *rng.sample(later, len(later))]


def steps_at(life: Life, name: str) -> dict[Step, float]:
    """Those that the manual allows now, with their weights."""
    steps: dict[Step, float] = {
        uses.work_in_vault: 2,
        moves.import_from_vault: 0
        if not life.in_vault
        else 2
        if name in life.keys
        else 12,
        moves.restore_key: any(life.restorable()) * (2 if name in life.keys else 8),
    }
    if not (key := life.keys.get(name)):
        return steps | {changes.create: 3, moves.import_file: 1}
    if key.state == "to_be_destroyed":
        return steps | {changes.cancel: 6}
    steps |= {moves.import_file: 0.2, changes.announce: 0.5, changes.destroy: 1.2}
    if key.state == "disabled":
        return steps | {changes.switch: 8}
    return steps | {
        uses.make: 5,
        uses.rewrap: 2,
        changes.rotate: 4,
        changes.retire: 2,
        changes.switch: 0.7,
    }


def advance(life: Life, count: int) -> None:
    life.check()
    for _ in range(count):
        [name] = life.rng.choices(life.names, [4, 1])
        steps = steps_at(life, name)
        [step] = life.rng.choices([*steps], [*steps.values()])
        life.story.append(f"{step.__name__} {name}")
        step(life, name)
        life.world.fence()
        key = life.keys.get(name)
        # No version goes unused.
        if key and key.state == "enabled":
            newest = key.versions[max(key.versions)]
            if all(it.material != newest for it in life.made):
                uses.make(life, name)
        life.check()


def live(
    world: World, seeds: Iterable[int], events: list[str], steps: int, jobs: int
) -> dict[int, Exception]:
    """The lives that differ, or that a write in doubt has ended. `steps` come before each event, and after the last."""
    lives, ended = [Life(world, it) for it in seeds], dict[int, Exception]()

    def go_on(life: Life) -> None:
        try:
            advance(life, steps)
        except (Differs, InDoubt) as error:
            ended[life.seed] = type(error)("\n    ".join([str(error), *life.story]))

    for event in [*events, ""]:
        with ThreadPoolExecutor(jobs) as pool:
            list(pool.map(go_on, lives))
        lives = [it for it in lives if it.seed not in ended]
        for life in lives:
            life.story.append(event)
        match event.split():
            case ["backup"]:
                world.back_up()
                for life in lives:
                    life.back_up()
            case ["restore", backup]:
                world.restore(int(backup))
                for life in lives:
                    life.go_back_to(int(backup))
            case ["cold", "start"]:
                world.start_cold()
    return ended
