"""Named keys, which never leave the cluster."""

import base64
import json
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Literal
from urllib.parse import quote, urlencode

from ._errors import KedgeError, parse_error
from ._transport import App

Op = Literal[
    "encrypt",
    "decrypt",
    "data_key",
    "rewrap",
    "hmac",
    "check_hmac",
    "sign",
    "verify",
    "sign_digest",
    "verify_digest",
]
Kind = Literal[
    "aes256",
    "ed25519",
    "p256",
    "p384",
    "hmac",
    "rsa2048",
    "rsa3072",
    "rsa4096",
    "oaep2048",
    "oaep3072",
    "oaep4096",
]
Hash = Literal["sha1", "sha224", "sha256", "sha384", "sha512"]
Padding = Literal["pkcs1", "pss", "pss_max"]


@dataclass(frozen=True)
class Use:
    """`extra` is the associated data, or the HMAC or signature to check. Version 0 is the newest."""

    op: Op
    key: str
    data: bytes = field(default=b"", repr=False)
    extra: bytes = b""
    version: int = 0
    hash: Hash | None = None
    padding: Padding | None = None


@dataclass(frozen=True)
class Used:
    """`plaintext` is a data key in the clear, and `valid` what a check found."""

    data: bytes = field(repr=False)
    version: int
    plaintext: bytes = field(repr=False)
    valid: bool


class Keys:
    """`client.keys`. Each change returns the number of the key's newest version."""

    def __init__(
        self,
        ask: Callable[..., Any],
        write: Callable[[str, object], Any],
    ) -> None:
        self._ask, self._write = ask, write

    def create(self, name: str, kind: Kind = "aes256") -> int:
        return self._change(name, action="create", kind=kind)

    def rotate(self, name: str) -> int:
        return self._change(name, action="rotate")

    def rotate_every(self, name: str, seconds: int) -> int:
        """It then rotates whenever its newest version is that old. 0 ends that."""
        return self._change(name, action="rotate_every", period=seconds)

    def retire(self, name: str, *, below: int) -> int:
        return self._change(name, action="retire", below=below)

    def disable(self, name: str) -> int:
        return self._change(name, action="disable")

    def enable(self, name: str) -> int:
        return self._change(name, action="enable")

    def destroy(self, name: str, *, wait: int | None = None) -> int:
        """Disables it. After `wait` seconds, or 7 days, `confirm_destroy` erases it."""
        return self._change(name, action="destroy", wait=wait)

    def confirm_destroy(self, name: str) -> int:
        return self._change(name, action="confirm")

    def cancel_destroy(self, name: str) -> int:
        return self._change(name, action="cancel")

    def describe(self, name: str) -> dict[str, Any]:
        return dict(self._ask("GET", "/v1/keys/" + quote(name, safe=""), None))

    def jwks(self, name: str) -> dict[str, Any]:
        return dict(self._ask("GET", "/v1/jwks/" + quote(name, safe=""), None))

    def names(self, prefix: str = "") -> Sequence[str]:
        names, query, app = [], {"prefix": prefix}, App()
        while True:
            page = self._ask("GET", "/v1/keys?" + urlencode(query), app=app)
            names += page["keys"]
            if page["next"] is None:
                return names
            query["after"] = page["next"]

    def encrypt(self, key: str, plaintext: bytes, associated: bytes = b"") -> bytes:
        return self.use(Use("encrypt", key, plaintext, associated)).data

    def decrypt(
        self,
        key: str,
        ciphertext: bytes,
        associated: bytes = b"",
        *,
        bare: int | None = None,
        hash: Hash | None = None,
    ) -> bytes:
        """`bare` is the version with which another program made a ciphertext that names none."""
        if bare is not None:
            ciphertext = b"\2" + bare.to_bytes(4, "big") + ciphertext
        return self.use(Use("decrypt", key, ciphertext, associated, hash=hash)).data

    def rewrap(self, key: str, ciphertext: bytes, associated: bytes = b"") -> bytes:
        return self.use(Use("rewrap", key, ciphertext, associated)).data

    def data_key(self, key: str, associated: bytes = b"") -> Used:
        return self.use(Use("data_key", key, extra=associated))

    def hmac(self, key: str, message: bytes) -> Used:
        return self.use(Use("hmac", key, message))

    def check_hmac(self, key: str, message: bytes, hmac: bytes, version: int) -> bool:
        return self.use(Use("check_hmac", key, message, hmac, version)).valid

    def sign(
        self,
        key: str,
        message: bytes,
        version: int = 0,
        *,
        hash: Hash | None = None,
        padding: Padding | None = None,
    ) -> Used:
        return self.use(Use("sign", key, message, b"", version, hash, padding))

    def verify(
        self,
        key: str,
        message: bytes,
        signature: bytes,
        version: int,
        *,
        hash: Hash | None = None,
        padding: Padding | None = None,
    ) -> bool:
        asked = Use("verify", key, message, signature, version, hash, padding)
        return self.use(asked).valid

    def use(self, use: Use) -> Used:
        return _used(self._ask("POST", "/v1/use", _request(use)))

    def use_many(self, uses: Iterable[Use]) -> Sequence[Used | KedgeError]:
        """Up to 1,000 uses and 1 MiB. Each has its own result, or error."""
        batch = {"requests": [_request(use) for use in uses]}
        return [
            parse_error(json.dumps(result).encode())
            if "code" in result
            else _used(result)
            for result in self._ask("POST", "/v1/use/batch", batch)["results"]
        ]

    def _change(self, name: str, **change: object) -> int:
        return int(self._write(name, change)["version"])


def _request(use: Use) -> dict[str, object]:
    is_check = use.op in ("check_hmac", "verify", "verify_digest")
    extra = "signature" if is_check else "associated_data"
    method = {"hash": use.hash, "padding": use.padding}
    return {
        **{name: it for name, it in method.items() if it is not None},
        "op": use.op,
        "key": use.key,
        "data": base64.b64encode(use.data).decode(),
        extra: base64.b64encode(use.extra).decode(),
        "version": use.version,
    }


def _used(result: dict[str, Any]) -> Used:
    return Used(
        base64.b64decode(result.get("data", "")),
        result.get("version", 0),
        base64.b64decode(result.get("plaintext", "")),
        result.get("valid", False),
    )
