"""The same transit requests, with every optional field, to a real Vault and to the agent, which has a copy of its key.

The agent may refuse what Vault takes, if it names a field that was sent. Whatever it takes must mean what it does to Vault.
"""

import json
import re
from random import Random
from typing import Any

from testing.secret_lives.wire import Answer, InDoubt

from .interfaces import SHA_2, b64, done
from .model import VAULTS_TYPES
from .world import Differs, World

Fields = dict[str, Any]

HASHES = [f"sha2-{it}" for it in SHA_2] * 2 + ["sha1", "sha3-256", "none", "md5"]
VALUES: dict[str, list[Any]] = {
    "algorithm": HASHES,
    "allow_plaintext_backup": [True, False],
    "associated_data": [b64(b"row 7"), b64(b"row 8"), ""],
    "auto_rotate_period": [0, "0", 7200, "24h", "30d", "1m"],
    "bits": [128, 256, 512, 100],
    "bytes": [1, 32, "48", 0],
    "context": [b64(b"tenant"), b64(b"another"), ""],
    "convergent_encryption": [True, False],
    "deletion_allowed": [True, False, "true"],
    "derived": [True, False],
    "exportable": [True, False],
    "format": ["hex", "base64", "raw"],
    "hash_algorithm": HASHES,
    "key_size": [0, 32],
    "key_version": [0, 1, 2, 3, "2", 4, -1],
    "marshaling_algorithm": ["asn1", "jws"],
    "min_decryption_version": [0, 1, 2, 3, 4, -1],
    "min_encryption_version": [0, 1, 3],
    "nonce": [b64(bytes(12)), ""],
    "padding_scheme": ["oaep", "pkcs1v15"],
    "partial_failure_response_code": [200, 207, 400],
    "prehashed": [True, False, "true"],
    "reference": ["mine"],
    "salt_length": ["auto", "hash", "20", 32, "0", "-1"],
    "signature_algorithm": ["pss", "pkcs1v15"],
    "signature_context": [b64(b"purpose")],
    "source": ["platform", "all", "seal"],
    "type": ["aes256-gcm96", "aes128-gcm96", "ed25519", "ecdsa-p256", "ecdsa-p521"],
}
CIPHER = "context nonce padding_scheme associated_data"
PROOF = "context algorithm hash_algorithm prehashed signature_algorithm marshaling_algorithm salt_length signature_context"
OPTIONS = {
    "encrypt": f"{CIPHER} key_version type convergent_encryption reference partial_failure_response_code",
    "decrypt": f"{CIPHER} reference partial_failure_response_code",
    "rewrap": f"{CIPHER} key_version reference",
    "datakey/plaintext": f"{CIPHER} key_version bits",
    "hmac": "algorithm hash_algorithm key_version reference",
    "sign": f"{PROOF} key_version reference",
    "verify": f"{PROOF} reference",
    "hash": "algorithm format",
    "random": "bytes format source",
    "create": "type derived convergent_encryption exportable allow_plaintext_backup auto_rotate_period key_size",
    "config": "min_decryption_version min_encryption_version deletion_allowed auto_rotate_period",
}
# What the agent's refusals may call a field.
OTHER_NAMES = {
    "algorithm": ["hash", "SHA-1"],
    "hash_algorithm": ["hash", "SHA-1"],
    "prehashed": ["digest"],
    "context": ["takes no associated data"],
}
# Vault's refusals of a request that has only one meaning, which the agent may take.
ONLY_OF_FORM = "unconvertible type|or in none"
RESULTS = {"ciphertext": "decrypt", "hmac": "verify", "signature": "verify"}
SETTINGS = ["type", "derived", "deletion_allowed", "auto_rotate_period"]
SETTINGS += ["supports_encryption", "supports_signing"]


def options(rng: Random, call: str) -> Fields:
    names = OPTIONS[call].split()
    chosen = rng.sample(names, min(rng.choice([0, 1, 1, 2, 3]), len(names)))
    return {it: rng.choice(VALUES[it]) for it in chosen}


def results(answer: Answer, count: int) -> list[Fields]:
    """One for each item. A refusal has `error`."""
    whole = json.loads(answer.text or "{}")
    data = whole.get("data") or {}
    if answer.status >= 300 and "batch_results" not in data:
        return [{"error": str(whole.get("errors"))}] * count
    found: list[Fields] = data.get("batch_results") or [data]
    return found


class Comparison:
    def __init__(self, world: World, seed: int) -> None:
        self.world, self.rng, self.name = world, Random(seed), f"t{seed}"
        self.type = [*VAULTS_TYPES][seed % len(VAULTS_TYPES)]
        is_cipher = VAULTS_TYPES[self.type] == "aes256"
        self.needed = {"context": b64(b"tenant")} if is_cipher and seed % 2 else {}
        self.calls = ["hmac"]
        if is_cipher or self.type.startswith("rsa"):
            self.calls += ["encrypt", "decrypt", "rewrap", "datakey/plaintext"]
        if not is_cipher and self.type != "hmac":
            self.calls += ["sign", "sign", "verify"]
        self.differences: list[str] = []
        # How many results both have given.
        self.compared = 0

    def copy_key(self) -> None:
        vault, name = self.world.vault, self.name
        asked = {
            "type": self.type,
            "derived": bool(self.needed),
            "key_size": 32 * (self.type == "hmac"),
        }
        done(
            vault(
                f"keys/{name}",
                asked | {"exportable": True, "allow_plaintext_backup": True},
            )
        )
        for _ in range(2):
            done(vault(f"keys/{name}/rotate", {}))
        done(
            self.world.transit(f"restore/{name}", done(vault(f"backup/{name}"))["data"])
        )

    def both(self, path: str, body: Fields) -> list[tuple[Fields, Fields, Fields]]:
        """Each item that both have taken, with Vault's result and the agent's."""
        self.asked = f"{self.type} {self.needed}: {path} {json.dumps(body)}"
        items = body.get("batch_input", [body])
        theirs = results(self.world.vault(path, body), len(items))
        ours = results(self.world.transit(path, body), len(items))
        if len(theirs) != len(ours) and not ours[0].get("error"):
            raise Differs(f"Vault gives {theirs}, and the agent {ours}")
        sent = [
            it for fields in [body, *items] for it in fields.items() if it[0] in VALUES
        ]
        words = [str(word) for pair in sent for word in pair if len(str(word)) > 2]
        words += [word for name, _ in sent for word in OTHER_NAMES.get(name, [])]
        if path.count("/") > 1:
            words += OTHER_NAMES["algorithm"]
        taken = []
        for item, their, our in zip(items, theirs, ours):
            if their.get("error") and not our.get("error"):
                # As the manual says, only the agent rewraps what has associated data.
                binds = path.startswith("rewrap") and item.get("associated_data")
                if binds or re.search(ONLY_OF_FORM, their["error"]):
                    continue
                raise Differs(
                    f"Vault refuses, with {their['error']}, and the agent gives {our}"
                )
            if not our.get("error"):
                taken.append((item, their, our))
            elif not their.get("error") and not any(it in our["error"] for it in words):
                raise Differs(f"the agent's refusal names no field: {our['error']}")
        self.compared += len(taken)
        return taken

    def item(self, call: str, message: str) -> Fields:
        """What the call needs. That of one which opens or checks is Vault's work, with the options that made it."""
        if call not in ("decrypt", "rewrap", "verify"):
            field = "plaintext" if call == "encrypt" else "input"
            fields = {} if call.startswith("datakey") else {field: message}
            return fields if call == "hmac" else fields | self.needed
        maker = (
            "encrypt"
            if call != "verify"
            else "sign"
            if "sign" in self.calls
            else "hmac"
        )
        while True:
            asked = options(self.rng, maker) | self.item(maker, message)
            if made := self.world.vault(f"{maker}/{self.name}", asked).json:
                kept = ["input", *OPTIONS[call].split()]
                asked = {it: value for it, value in asked.items() if it in kept}
                return asked | {
                    it: made["data"][it] for it in RESULTS if it in made["data"]
                }

    def use(self) -> None:
        rng, call = self.rng, self.rng.choice([*self.calls, "verify"])
        message = b64(rng.randbytes(rng.choice([0, 5, 32, 32, 32, 48, 64])))
        path, body = f"{call}/{self.name}", self.item(call, message)
        if rng.random() < 0.7:
            body |= options(rng, call)
        if call in ("hmac", "sign", "verify") and rng.random() < 0.15:
            path += f"/{rng.choice(HASHES)}"
        if rng.random() < 0.3 and not call.startswith("datakey"):
            own = [
                "input",
                "plaintext",
                "context",
                "associated_data",
                "nonce",
                "reference",
                *RESULTS,
            ]
            item = {
                it: body.pop(it)
                for it in [*body]
                if (it in own) != (rng.random() < 0.1 and it in VALUES)
            }
            body["batch_input"] = [item, item | options(rng, call)]
        for item, theirs, ours in self.both(path, body):
            self.compare(path, body, item, theirs, ours)

    def compare(
        self, path: str, body: Fields, item: Fields, theirs: Fields, ours: Fields
    ) -> None:
        def outline(result: Fields) -> Fields:
            plain = {
                it: result.get(it) or None
                for it in ["valid", "hmac", "reference", "key_version"]
            }
            text = result.get("plaintext", "")
            plain["plaintext"] = len(text) if path.startswith("datakey") else text
            for field in ("ciphertext", "signature"):
                if made := result.get(field):
                    plain[field] = made.split(":")[1]
                    opened = self.in_vault(path, body, item, field, made)
                    plain["in Vault"] = (
                        opened == text if path.startswith("datakey") else opened
                    )
            return plain

        # As the manual says, a check that names no padding also takes the other.
        is_lenient = self.type.startswith("rsa") and "signature_algorithm" not in body
        if is_lenient and ours.get("valid") and not theirs.get("valid"):
            body = body | {"signature_algorithm": "pkcs1v15"}
            theirs["valid"] = self.in_vault(
                path, body, item, "signature", item["signature"]
            )
        if outline(theirs) != outline(ours):
            raise Differs(
                f"Vault gives {outline(theirs)}, and the agent {outline(ours)}"
            )

    def in_vault(
        self, path: str, body: Fields, item: Fields, field: str, made: str
    ) -> object:
        """What Vault makes of a result, given the request's own options."""
        path = re.sub(f"^.*?(?=/{self.name})", RESULTS[field], path)
        given = (
            {"batch_input": [item | {field: made}]}
            if "batch_input" in body
            else {field: made}
        )
        [result] = results(self.world.vault(path, body | given), 1)
        return (
            "refused"
            if result.get("error")
            else result.get("plaintext", result.get("valid", False))
        )

    def tool(self) -> None:
        call = self.rng.choice(["hash", "random"])
        body = options(self.rng, call) | (
            {"input": b64(b"text")} if call == "hash" else {}
        )
        for _, *both in self.both(call, body):
            if (
                len({(it.get("sum"), len(it.get("random_bytes", ""))) for it in both})
                > 1
            ):
                raise Differs(f"Vault and the agent give {both}")

    def settings(self, path: str, call: str, fields: list[str]) -> None:
        if self.both(path, options(self.rng, call)):
            path = path.removesuffix("/config")
            both = [
                done(ask(path))["data"]
                for ask in (self.world.vault, self.world.transit)
            ]
            theirs, ours = ({it: key.get(it) for it in fields} for key in both)
            if theirs != ours:
                raise Differs(f"Vault then shows {theirs}, and the agent {ours}")

    def create(self) -> None:
        self.settings(
            f"keys/{self.name}-{self.rng.getrandbits(40)}", "create", SETTINGS
        )

    def configure(self) -> None:
        """On a copy of its own, since only one of the two may take the change."""
        name = f"{self.name}-{self.rng.getrandbits(40)}"
        backup = done(self.world.vault(f"backup/{self.name}"))["data"]
        for ask in (self.world.vault, self.world.transit):
            done(ask(f"restore/{name}", backup))
        numbers = ["latest_version", "min_decryption_version"]
        self.settings(f"keys/{name}/config", "config", SETTINGS + numbers)


def compare(world: World, requests: int, seed: int) -> Comparison:
    it = Comparison(world, seed)
    it.copy_key()
    for step in it.rng.choices(
        [it.use, it.tool, it.create, it.configure], [30, 1, 1, 1], k=requests
    ):
        try:
            step()
        except InDoubt:
            continue
        except Differs as difference:
            it.differences.append(f"{difference}\n    {it.asked}")
    return it
