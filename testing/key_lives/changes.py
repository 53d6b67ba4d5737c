"""The steps that change a key where it is, each through any interface that can."""

from collections.abc import Callable

from testing.secret_lives.cluster import wait_until

from .interfaces import done
from .life import Life
from .model import KINDS, VAULTS_TYPES, Key
from .world import Differs

CONFLICT = 4


def change(
    life: Life,
    name: str,
    request: dict[str, object],
    words: str,
    **more: Callable[[], object],
) -> None:
    def command() -> None:
        ran = life.world.command("keys", *words.split(), name)
        if ran.returncode:
            raise Differs(f"refused: {ran.stderr!r}")

    ways = more | {
        "command": command,
        "agent": lambda: done(life.world.ask("POST", f"/v1/keys/{name}", request)),
    }
    way = life.rng.choice([*ways])
    life.story[-1] += f" ({words}, by {way})"
    ways[way]()


def create(life: Life, name: str) -> None:
    # Long RSA keys take seconds to make.
    [kind] = life.rng.choices(KINDS, [40, 10, 10, 10, 10, 8, 1, 0.3, 8, 1, 0.3])
    more = {}
    if types := [it for it, own in VAULTS_TYPES.items() if own == kind != "hmac"]:
        more["transit"] = lambda: done(
            life.world.transit(f"keys/{name}", {"type": types[-1]})
        )
    change(
        life, name, {"action": "create", "kind": kind}, f"create --kind={kind}", **more
    )
    life.keys[name] = Key(kind)
    life.take_new_version(name)


def rotate(life: Life, name: str) -> None:
    more = {"transit": lambda: done(life.world.transit(f"keys/{name}/rotate", {}))}
    if life.keys[name].kind == "aes256":
        more["kms"] = lambda: done(life.world.kms("RotateKeyOnDemand", KeyId=name))
    change(life, name, {"action": "rotate"}, "rotate", **more)
    life.take_new_version(name)


def retire(life: Life, name: str) -> None:
    key = life.keys[name]
    below = life.rng.choice(sorted(key.versions))
    config = {"min_decryption_version": below}
    change(
        life,
        name,
        {"action": "retire", "below": below},
        f"retire --below={below}",
        transit=lambda: done(life.world.transit(f"keys/{name}/config", config)),
    )
    key.retired = {it for it in key.versions if it < below}


def switch(life: Life, name: str) -> None:
    key = life.keys[name]
    action = "disable" if key.state == "enabled" else "enable"
    call = f"{action.title()}Key"
    change(
        life,
        name,
        {"action": action},
        action,
        kms=lambda: done(life.world.kms(call, KeyId=name)),
    )
    key.state = f"{action}d"


def announce(life: Life, name: str) -> None:
    change(
        life,
        name,
        {"action": "destroy"},
        "destroy",
        kms=lambda: done(life.world.kms("ScheduleKeyDeletion", KeyId=name)),
    )
    life.keys[name].state = "to_be_destroyed"


def cancel(life: Life, name: str) -> None:
    def by_kms() -> None:
        done(life.world.kms("CancelKeyDeletion", KeyId=name))
        states.remove("enabled")

    # Only AWS says in which of the two it ends.
    states = ["disabled", "enabled"]
    change(life, name, {"action": "cancel"}, "destroy --cancel", kms=by_kms)
    shown = life.shown(name)
    life.keys[name].state = (
        shown.state if shown and shown.state in states else states[0]
    )


def destroy(life: Life, name: str) -> None:
    change(life, name, {"action": "destroy", "wait": 0}, "destroy --wait=0s")
    confirm = ["keys", "destroy", name, "--confirm"]
    wait_until(lambda: life.world.command(*confirm).returncode != CONFLICT)
    del life.keys[name]
