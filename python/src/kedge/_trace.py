"""The id of the requests that a thread or a task makes."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from ._errors import Invalid

_CURRENT: ContextVar[str] = ContextVar("kedge_request_id", default="")


@contextmanager
def request_id(text: str) -> Iterator[None]:
    """Requests that are made in this block have this id in the audit trail."""
    if not re.fullmatch("[ -~]{1,128}", text):
        raise Invalid("a request's id is 1 to 128 printable ASCII characters")
    outer = _CURRENT.set(text)
    try:
        yield
    finally:
        _CURRENT.reset(outer)


def id_header() -> dict[str, str]:
    return {"X-Request-Id": text} if (text := _CURRENT.get()) else {}
