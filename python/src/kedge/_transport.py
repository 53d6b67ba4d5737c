"""Pooled connections, and retries that move on to the next address."""

import os
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing
from http.client import HTTPConnection, HTTPException, HTTPResponse

from ._budget import Budget
from ._errors import (
    Forbidden,
    KedgeError,
    OutcomeUnknown,
    TooOld,
    Unavailable,
    parse_error,
)

# A server answers within 5 s, if only with an error.
SOCKET_TIMEOUT = 6.0
# A server closes a connection that is idle for 75 s.
_IDLE_SECONDS = 60.0
_MAX_IDLE_CONNECTIONS = 32
# Before a retry. It doubles each time.
_PAUSE = 0.01
_LONGEST_PAUSE = 0.5
_REFUSED_CERTIFICATE = (
    "ALERT_UNKNOWN_CA",
    "ALERT_DECRYPT_ERROR",
    "CERTIFICATE_EXPIRED",
)

Dialer = Callable[[], HTTPConnection]


class UnixConnection(HTTPConnection):
    def __init__(self, path: str) -> None:
        super().__init__("localhost")
        self._path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(SOCKET_TIMEOUT)
        self.sock.connect(self._path)


class Transport:
    def __init__(
        self, dialers: Mapping[str, Dialer], headers: Mapping[str, str], timeout: float
    ) -> None:
        self._dialers: Sequence[tuple[str, Dialer]] = list(dialers.items())
        self._current = random.randrange(len(dialers))
        self._headers = headers
        self._timeout = timeout
        self._idle: list[tuple[float, HTTPConnection]] = []
        self._process = os.getpid()
        self._lock = threading.Lock()
        self._budget = Budget()

    def request(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[HTTPResponse, bytes]:
        """A write must carry an idempotency key, since it may be sent more than once."""
        deadline, pause, in_doubt = time.monotonic() + self._timeout, _PAUSE, False
        while True:
            tried = self._current
            try:
                answer = self._attempt(tried, method, target, body, headers or {})
                self._budget.earn(was_retried=pause > _PAUSE)
                return answer
            except (Unavailable, OutcomeUnknown) as error:
                in_doubt |= isinstance(error, OutcomeUnknown) and method in (
                    "PUT",
                    "DELETE",
                )
                self._move_on(tried)
                if not self._await_retry(pause, deadline):
                    raise (OutcomeUnknown if in_doubt else Unavailable)(
                        str(error)
                    ) from None
            except Forbidden as error:
                if in_doubt:
                    raise OutcomeUnknown(
                        f"the write may have been applied, and now: {error}"
                    ) from None
                raise
            pause = min(2 * pause, _LONGEST_PAUSE)

    def _await_retry(self, pause: float, deadline: float) -> bool:
        while time.monotonic() + pause <= deadline:
            time.sleep(pause * random.uniform(0.5, 1.0))
            if self._budget.spend():
                return True
        return False

    def lines(self, target: Callable[[], str]) -> Iterator[bytes]:
        """The whole lines of a stream that is opened again, with a new `target`, whenever it ends."""
        too_old = 0
        while True:
            tried = self._current
            try:
                with closing(self._dial(tried)) as connection:
                    connection.request("GET", target(), headers=self._headers)
                    with connection.getresponse() as response:
                        if response.status != 200:
                            raise parse_error(response.read())
                        too_old = 0
                        yield from (line for line in response if line.endswith(b"\n"))
            except TooOld:
                # A node that has just restarted remembers less than the others.
                too_old += 1
                if too_old >= min(len(self._dialers), 4):
                    raise
            except (OSError, HTTPException) as error:
                if isinstance(failure := _explain(error, Unavailable, ""), Forbidden):
                    raise failure from None
            except (Unavailable, OutcomeUnknown):
                pass
            self._move_on(tried)
            time.sleep(random.uniform(0.1, 0.3))

    def close(self) -> None:
        with self._lock:
            idle, self._idle = self._idle, []
        for _, connection in idle:
            connection.close()

    def _attempt(
        self,
        server: int,
        method: str,
        target: str,
        body: bytes | None,
        headers: Mapping[str, str],
    ) -> tuple[HTTPResponse, bytes]:
        connection = self._take_idle() or self._dial(server)
        try:
            connection.request(method, target, body, {**self._headers, **headers})
            response = connection.getresponse()
            content = response.read()
        except (OSError, HTTPException) as error:
            connection.close()
            raise _explain(error, OutcomeUnknown, self._dialers[server][0]) from None
        with self._lock:
            reusable = server == self._current and not response.will_close
            if reusable and len(self._idle) < _MAX_IDLE_CONNECTIONS:
                self._idle.append((time.monotonic(), connection))
            else:
                connection.close()
        if response.status != 200:
            raise parse_error(content)
        return response, content

    def _dial(self, server: int) -> HTTPConnection:
        address, dialer = self._dialers[server]
        connection = dialer()
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise _explain(error, Unavailable, address) from None
        return connection

    def _take_idle(self) -> HTTPConnection | None:
        # After a fork, parent and child would read each other's answers.
        if self._process != os.getpid():
            self._process, self._lock = os.getpid(), threading.Lock()
            self._budget = Budget()
            self.close()
        with self._lock:
            while self._idle:
                since, connection = self._idle.pop()
                if time.monotonic() - since < _IDLE_SECONDS:
                    return connection
                connection.close()
        return None

    def _move_on(self, failed: int) -> None:
        self._current = (failed + 1) % len(self._dialers)
        self.close()


def _explain(error: Exception, otherwise: type[KedgeError], address: str) -> KedgeError:
    if isinstance(error, ssl.SSLError) and any(
        alert in str(error) for alert in _REFUSED_CERTIFICATE
    ):
        return Forbidden(
            "the cluster refuses this certificate; get one with `kedge app issue`"
        )
    return otherwise(f"no answer from {address} ({error}); check that it is running")
