"""What the manual says that a key is, and what it has made."""

from dataclasses import dataclass, field
from typing import Literal

Use = Literal["encrypt", "hmac", "sign"]

RSA = ["2048", "3072", "4096"]
KINDS = ["aes256", "hmac", "ed25519", "p256", "p384"]
KINDS += [kind + bits for kind in ("rsa", "oaep") for bits in RSA]
VAULTS_TYPES = {
    "aes128-gcm96": "aes256",
    "chacha20-poly1305": "aes256",
    "aes256-gcm96": "aes256",
    "hmac": "hmac",
    "ed25519": "ed25519",
    "ecdsa-p256": "p256",
    "ecdsa-p384": "p384",
} | {f"rsa-{bits}": f"rsa{bits}" for bits in RSA}


@dataclass
class Key:
    kind: str
    # Each number's material, as a token that no other material has.
    versions: dict[int, str] = field(default_factory=dict)
    imported: set[int] = field(default_factory=set)
    retired: set[int] = field(default_factory=set)
    state: str = "enabled"
    # What transit's `context` is to it.
    context: Literal["bound", "ignored", "needed"] = "bound"

    def uses(self) -> list[Use]:
        found: list[Use] = ["hmac"]
        if self.kind.startswith(("aes", "rsa", "oaep")):
            found.append("encrypt")
        if self.kind.startswith(("ed", "p", "rsa")):
            found.append("sign")
        return found


@dataclass
class Made:
    """A ciphertext, an HMAC or a signature."""

    use: Use
    name: str
    kind: str
    message: bytes
    # The interfaces of one family take the same text and options.
    family: str
    options: dict[str, object] = field(default_factory=dict)
    text: str = ""
    number: int = 0
    material: str = ""
