"""The steps that make something with a key, here or in Vault."""

import uuid
from dataclasses import replace

from . import interfaces
from .interfaces import done
from .life import Life
from .model import VAULTS_TYPES, Key, Made
from .world import Differs


def keep(life: Life, key: Key, made: Made) -> None:
    if made.number != max(key.versions):
        raise Differs(f"{made} is not of the newest version of {key}")
    made.material = key.versions[made.number]
    life.made.append(made)
    if made.family == "transit":
        life.made += interfaces.as_native(made, key, key is life.in_vault)
    life.story[-1] += f" ({made.use} by {made.family})"


def drawn(life: Life, key: Key, name: str) -> Made:
    use = life.rng.choice(key.uses() + key.uses()[1:])
    return Made(use, name, key.kind, life.rng.randbytes(32), "transit")


def make(life: Life, name: str) -> None:
    key, rng = life.keys[name], life.rng
    made = drawn(life, key, name)
    of_kms = interfaces.kms_options(rng, made)
    if key.context != "needed":
        made.family = rng.choice(["native", "transit"] + ["kms"] * (of_kms is not None))
    if made.family == "native":
        interfaces.make_native(life.world, rng, made)
    elif made.family == "transit":
        made.options = interfaces.transit_options(rng, key, made)
        ways = [life.world.transit, life.world.transit_at_a_node]
        interfaces.make_transit(ways[made.message[0] % 2], made)
    else:
        made.options, made.number = of_kms or {}, max(key.versions)
        interfaces.make_kms(life.world, made)
    keep(life, key, made)


def rewrap(life: Life, name: str) -> None:
    key, world = life.keys[name], life.world
    in_use = {
        material for it, material in key.versions.items() if it not in key.retired
    }
    sealed = [it for it in life.made if it.use == "encrypt" and it.material in in_use]
    if not sealed:
        return make(life, name)
    made = replace(life.rng.choice(sealed), name=name)
    if made.family == "native":
        asked = made.options | {"op": "rewrap", "key": name, "data": made.text}
        answer = done(world.ask("POST", "/v1/use", asked))
        made.text, made.number = answer["data"], answer["version"]
    elif made.family == "kms":
        sides = ("Source", "Destination")
        asked = {
            side + it: value
            for it, value in (made.options | {"KeyId": name}).items()
            for side in sides
        }
        answer = done(world.kms("ReEncrypt", CiphertextBlob=made.text, **asked))
        made.text, made.number = answer["CiphertextBlob"], max(key.versions)
    elif "associated_data" in made.options:
        # Vault's rewrap has no such field.
        return make(life, name)
    else:
        asked = made.options | {"ciphertext": made.text}
        interfaces.take_transits(
            made, done(world.transit(f"rewrap/{name}", asked))["data"]
        )
    keep(life, key, made)


def work_in_vault(life: Life, _: str) -> None:
    """Makes or rotates the key there, perhaps past what one write imports, and uses it."""
    rng, vault, path = life.rng, life.world.vault, f"keys/{life.names[0]}"
    if not (key := life.in_vault):
        [type_] = rng.choices([*VAULTS_TYPES], [8, 8, 20, 8, 8, 8, 8, 6, 0.5, 0.2])
        key = life.in_vault = Key(VAULTS_TYPES[type_], {1: uuid.uuid4().hex})
        derived = key.kind == "aes256" and rng.random() < 0.4
        key.context = "needed" if derived else "ignored"
        asked = {"type": type_, "derived": derived, "key_size": 32 * (type_ == "hmac")}
        done(vault(path, asked | {"exportable": True, "allow_plaintext_backup": True}))
    for _turn in range(rng.choice([0, 1, 1, 1 if key.kind.startswith("rsa") else 9])):
        done(vault(f"{path}/rotate", {}))
        key.versions[len(key.versions) + 1] = uuid.uuid4().hex
    if rng.random() < 0.15:
        below = rng.choice([*key.versions])
        done(vault(f"{path}/config", {"min_decryption_version": below}))
        key.retired = set(range(1, below))
    made = drawn(life, key, life.names[0])
    made.options = interfaces.transit_options(rng, key, made)
    interfaces.make_transit(vault, made)
    keep(life, key, replace(made, name="in Vault"))
