"""The steps that bring a key from elsewhere: a file, Vault or a backup."""

import hmac
import subprocess
import time
import uuid
from copy import deepcopy

from testing.secret_lives.cluster import Word

from .interfaces import b64, done
from .life import Life
from .model import Key, Made
from .world import Differs

PRIVATE_KEYS = {
    "ed25519": "ED25519",
    "p256": "EC -pkeyopt ec_paramgen_curve:P-256",
    "p384": "EC -pkeyopt ec_paramgen_curve:P-384",
    "rsa2048": "RSA -pkeyopt rsa_keygen_bits:2048",
    "oaep2048": "RSA -pkeyopt rsa_keygen_bits:2048",
}


def bring(life: Life, name: str, source: Key, *words: Word) -> None:
    """Runs the command, perhaps after one that was killed, and then once more."""
    key = life.keys.get(name)
    is_anothers = any(
        life.meanings.get((name, number), material) != material
        for number, material in source.versions.items()
    )
    newest = max(key.versions) if key else 0
    follows = not key or source.versions.get(newest) == key.versions[newest]
    if not key and any(
        life.remembered.get((name, at), it) != it for at, it in source.versions.items()
    ):
        if life.world.command(*words).returncode == 0:
            raise Differs(f"{source} has taken the numbers of a destroyed key")
        return
    if is_anothers and follows:
        # No cluster knows a lost history's numbers, so the manual says to use a new name.
        life.story[-1] += " (left out)"
        return
    if life.rng.random() < 0.3:
        life.story[-1] += " (killed first)"
        with life.world.cluster.start(life.world.profile, *words) as killed:
            time.sleep(life.rng.uniform(0, 0.08))
            killed.kill()
    ran = life.world.command(*words)
    life.story[-1] += f" (exit {ran.returncode})"
    if not (shown := life.shown(name)):
        raise Differs(f"refused: {ran.stderr!r}")
    if not key:
        key = life.keys[name] = deepcopy(source)
        key.imported = {*key.versions}
        # It is not announced again, and the manual does not say whether it is in use.
        if key.state == "to_be_destroyed":
            key.state = "enabled" if shown.state == "enabled" else "disabled"
    elif key.state != "to_be_destroyed":
        later = {
            it: material for it, material in source.versions.items() if it > newest
        }
        if (
            later
            and follows
            and (newest in key.imported or max(shown.versions) > newest)
        ):
            key.versions |= later
            key.imported |= {*later}
            key.retired |= source.retired
        elif (
            key.retired <= shown.retired <= key.retired | source.retired
            and not is_anothers
        ):
            key.retired = shown.retired
    life.meanings |= {(name, it): material for it, material in key.versions.items()}
    if ran.returncode == 0 and not source.versions.items() <= key.versions.items():
        raise Differs(f"it exits with 0, but {name} is {key}, and the source {source}")
    life.check_state(name)
    life.world.command(*words)


def import_file(life: Life, name: str) -> None:
    kind = life.rng.choice(["aes256", "aes256", "hmac", *PRIVATE_KEYS])
    source, file = Key(kind, {1: uuid.uuid4().hex}), life.world.new_path()
    if kind in PRIVATE_KEYS:
        line = f"openssl genpkey -algorithm {PRIVATE_KEYS[kind]}".split()
        data = subprocess.run(line, capture_output=True, check=True).stdout
        words = ["--oaep" if kind.startswith("oaep") else "--pkcs8"]
    else:
        data = life.rng.randbytes(life.rng.choice([16, 32]))
        words = ["--encoding=raw", f"--{kind.removesuffix('256')}"]
    if kind == "hmac":
        text = b64(hmac.digest(data, b"before", "sha256"))
        life.made.append(
            Made(
                "hmac",
                "a file",
                kind,
                b"before",
                "native",
                {},
                text,
                1,
                source.versions[1],
            )
        )
    file.write_bytes(data)
    life.story[-1] += f" ({kind})"
    bring(life, name, source, "keys", "import", name, *words, file)


def import_from_vault(life: Life, name: str) -> None:
    assert life.in_vault
    backup = done(life.world.vault(f"backup/{life.names[0]}"))["data"]["backup"]
    (file := life.world.new_path()).write_text(backup)
    bring(life, name, life.in_vault, "keys", "import", name, "--vault-backup", file)


def restore_key(life: Life, name: str) -> None:
    backup, former = life.rng.choice(life.restorable())
    life.story[-1] += f" ({former} of backup {backup})"
    words = [life.world.backups[backup], *life.world.share(backup), "--app=demo"]
    words += [f"--key={former}"] + [f"--as={name}"] * (name != former)
    bring(life, name, life.backups[backup][former], "restore", *words)
