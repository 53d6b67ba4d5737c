"""Writes whose outcome is unknown. A network may hold one, and a key node then takes it for a new one.

So it could undo what came after its repeat. Before a name's next write, one that does nothing uses up its idempotency key.
An agent does the like for its callers.
"""

import json
import time
import uuid
from collections.abc import Sequence
from email.utils import formatdate
from typing import Any, NamedTuple
from urllib.parse import quote

from ._errors import (
    Conflict,
    Forbidden,
    KedgeError,
    NotFound,
    OutcomeUnknown,
    Unavailable,
)
from ._transport import App, Request, Transport

_NO_VERSION = 2**63
# Leaves room in a name for a dash and 32 digits.
_STEM_BYTES = 479


class Subject(NamedTuple):
    name: str
    is_key: bool = False

    def futile_write(self, idempotency_key: str) -> Request:
        """Every role that may change the subject may ask for it."""
        if not self.is_key:
            condition = {"If-Match": f'"{_NO_VERSION}"'}
            target = "/v1/secrets/" + quote(self.name, safe="")
            return Request("DELETE", target, None, _keyed(idempotency_key) | condition)
        stem = self.name.encode()[:_STEM_BYTES].decode(errors="ignore")
        target = "/v1/keys/" + quote(f"{stem}-{uuid.uuid4().hex}", safe="")
        body = json.dumps({"action": "rotate"}).encode()
        return Request("POST", target, body, _keyed(idempotency_key))


class Writer:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        # Each one's idempotency key, and its app.
        self._doubts: dict[Subject, dict[str, str | None]] = {}

    def write(self, subjects: Sequence[Subject], request: Request) -> Any:
        began, key = time.monotonic(), str(uuid.uuid4())
        for subject in subjects:
            self._settle(subject, began)
        headers = {**_keyed(key), **(request.headers or {})}
        try:
            _, answer = self._transport.request(
                *request._replace(headers=headers), began=began
            )
        except BaseException as error:
            is_known = isinstance(error, KedgeError)
            if self._transport.is_direct and (
                isinstance(error, OutcomeUnknown) or not is_known
            ):
                for subject in subjects:
                    self._doubts.setdefault(subject, {})[key] = self._transport.app
            raise
        return json.loads(answer)

    def _settle(self, subject: Subject, began: float) -> None:
        doubts = self._doubts.get(subject, {})
        for key, app_name in doubts.copy().items():
            app = App()
            app.name = app_name
            try:
                self._transport.request(
                    *subject.futile_write(key), app=app, began=began
                )
            except (Conflict, NotFound):
                doubts.pop(key, None)
            except Forbidden as error:
                # This client is another app by now, whose secret that write can't touch.
                if error.reason != "reconnect":
                    raise
            except OutcomeUnknown as error:
                raise Unavailable(
                    f"an earlier write to this name may yet apply, so this one was not sent: {error}"
                ) from None


def _keyed(idempotency_key: str) -> dict[str, str]:
    return {"Idempotency-Key": idempotency_key, "Date": formatdate(usegmt=True)}
