"""One life: what its names should hold, all that they have made, and the checks after each step."""

import uuid
from copy import deepcopy
from dataclasses import replace
from random import Random

from .interfaces import checks_of, done
from .model import Key, Made
from .world import Differs, World


class Life:
    def __init__(self, world: World, seed: int) -> None:
        self.world, self.seed, self.rng = world, seed, Random(seed)
        self.names = [f"k{seed}", f"k{seed}-copy"]
        self.keys: dict[str, Key] = {}
        self.backups: list[dict[str, Key]] = []
        self.in_vault: Key | None = None
        self.made: list[Made] = []
        # The material that each name and number has ever meant, also in histories that a restore gave up.
        self.meanings: dict[tuple[str, int], str] = {}
        # The same for the present history alone, and as each backup has it.
        self.remembered: dict[tuple[str, int], str] = {}
        self.remembered_by: list[dict[tuple[str, int], str]] = []
        self.public_keys: dict[str, str] = {}
        self.story: list[str] = []

    def shown(self, name: str) -> Key | None:
        """Its materials are its public keys, if it shows any."""
        answer = self.world.ask("GET", f"/v1/keys/{name}")
        if answer.status == 404:
            return None
        versions = done(answer)["versions"]
        return Key(
            answer.json["kind"],
            {it["version"]: it.get("public_key") or "" for it in versions},
            {it["version"] for it in versions if it["imported"]},
            {it["version"] for it in versions if it["retired"]},
            answer.json["state"],
        )

    def take_new_version(self, name: str) -> None:
        key, shown = self.keys[name], self.shown(name)
        number = max(shown.versions if shown else [0])
        if number <= max(key.versions, default=0):
            raise Differs(f"{name} has no new version")
        if (name, number) in self.meanings:
            raise Differs(f"version {number} of {name} has been another key's")
        key.versions[number] = self.meanings[name, number] = uuid.uuid4().hex

    def back_up(self) -> None:
        self.backups.append(deepcopy(self.keys))
        self.remembered_by.append({**self.remembered})

    def go_back_to(self, backup: int) -> None:
        self.keys = deepcopy(self.backups[backup])
        self.remembered = {**self.remembered_by[backup]}

    def restorable(self) -> list[tuple[int, str]]:
        backups = sorted({*self.world.of_first, *self.world.of_present})
        return [(at, name) for at in backups for name in self.backups[at]]

    def check(self) -> None:
        for name in self.names:
            self.check_state(name)
            for made in self.made:
                if (
                    name == made.name
                    or self.meanings.get((name, made.number)) == made.material
                ):
                    self.try_again(made, name)

    def check_state(self, name: str) -> None:
        def outline(key: Key | None) -> object:
            return key and (
                key.kind,
                key.state,
                sorted(key.versions),
                key.retired,
                key.imported,
            )

        key, shown = self.keys.get(name), self.shown(name)
        if outline(key) != outline(shown):
            raise Differs(f"{name} is {outline(shown)}, and not {outline(key)}")
        if key:
            self.remembered |= {(name, at): it for at, it in key.versions.items()}
        for number, public in shown.versions.items() if shown else []:
            if (
                key
                and public
                and self.public_keys.setdefault(key.versions[number], public) != public
            ):
                raise Differs(f"version {number} of {name} has another public key")

    def try_again(self, made: Made, name: str) -> None:
        key = self.keys.get(name) or Key("")
        has_it = key.versions.get(made.number) == made.material
        checks = checks_of(made)
        [check] = self.rng.choices([*checks], [*checks.values()])
        if has_it and key.context == "ignored" and self.rng.random() < 0.5:
            options = {
                it: value for it, value in made.options.items() if it != "context"
            }
            made = replace(made, options=options)
        is_altered = has_it and made.use != "encrypt" and self.rng.random() < 0.1
        if is_altered:
            made = replace(made, message=b"another")
        verdict = check(self.world, made, name)
        if has_it and key.state == "enabled" and made.number not in key.retired:
            # For all that AWS's say, a false one could be a retired version's.
            is_open = is_altered and made.family == "kms" and bool(key.retired)
            fits = isinstance(verdict, str) if is_open else verdict == (not is_altered)
        else:
            # AWS's name no version, so any key that lacks theirs can only call them false.
            may_be_false = is_altered or (made.family == "kms" and not has_it)
            fits = isinstance(verdict, str) or (
                may_be_false and made.use != "encrypt" and not verdict
            )
        if not fits:
            raise Differs(
                f"{check.__name__} gives {verdict!r} at {name}, {key}, for {made}"
            )
