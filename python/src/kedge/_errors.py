"""One exception for each thing that a caller can do about a failure."""

import json
from collections.abc import Mapping
from types import MappingProxyType
from typing import Self


class KedgeError(Exception):
    """After any error but `OutcomeUnknown`, a write was not applied."""

    # What the server added to its code, such as "clocks_disagree".
    reason: str | None = None
    # The seconds in its `Retry-After`.
    retry_after: int | None = None
    # The headers that a key node wants with the write's next attempt.
    birth: Mapping[str, str] = MappingProxyType({})

    def because(self, reason: str | None) -> Self:
        self.reason = reason
        return self


class Invalid(KedgeError):
    """The request is malformed, or past a limit."""


class Forbidden(KedgeError):
    """The certificate or token does not allow this."""


class NotFound(KedgeError):
    """No secret has this name, or this version is no longer kept."""


class Conflict(KedgeError):
    """The write's condition did not hold."""


class TooOld(KedgeError):
    """The cluster no longer has the changes that a watch needs. List, and watch from there."""


class QuotaExceeded(KedgeError):
    """The app has used up its storage."""


class Unavailable(KedgeError):
    """Nothing happened. Try again later."""


class OutcomeUnknown(KedgeError):
    """The write may have been applied, or may yet be. Make the same call again, before any other write to its names."""


_BY_CODE: dict[str, type[KedgeError]] = {
    "invalid": Invalid,
    "too_large": Invalid,
    "forbidden": Forbidden,
    "not_found": NotFound,
    "version_mismatch": Conflict,
    "idempotency_key_reused": Conflict,
    "too_old": TooOld,
    "quota_exceeded": QuotaExceeded,
    "overloaded": Unavailable,
    "unavailable": Unavailable,
}


def parse_error(body: bytes) -> KedgeError:
    """An answer that is not Kedge's, such as a proxy's, says nothing of the outcome."""
    try:
        error = json.loads(body)
        kind = _BY_CODE.get(error["code"], OutcomeUnknown)
        return kind(error["message"]).because(error.get("reason"))
    except (ValueError, KeyError, TypeError):
        return OutcomeUnknown("the answer did not come from Kedge; check the address")


def may_pass(error: KedgeError) -> bool:
    """Whether another node, or the same one soon, may do better."""
    is_refusal = isinstance(error, Unavailable | OutcomeUnknown)
    return is_refusal and error.reason != "clocks_disagree"
