"""Requests, with retries that move on to the next server."""

import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import closing, suppress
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
from ._servers import IDLE_SECONDS, Dialer, Server, Servers

# A server answers within 5 s, if only with an error.
SOCKET_TIMEOUT = 6.0
# When there is another server to ask. It doubles each time that all have failed.
_ATTEMPT_TIMEOUT = 1.0
# A server that has failed is passed over for this many times as long as that took.
_REST_FACTOR = 10
# How often a later page waits out the app's rate, beyond its time-out.
_PAGE_WAITS = 8
# A program that asks once and ends needs no standby.
_FIRST_UPKEEP = 1.0
_UPKEEP = IDLE_SECONDS * 0.8
# Before all are asked again. It doubles each time.
_PAUSE = 0.01
_LONGEST_PAUSE = 0.5
_REFUSED_CERTIFICATE = (
    "ALERT_UNKNOWN_CA",
    "ALERT_DECRYPT_ERROR",
    "CERTIFICATE_EXPIRED",
)


class UnixConnection(HTTPConnection):
    def __init__(self, url: str) -> None:
        super().__init__("localhost")
        self._path = url.removeprefix("unix://")

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(SOCKET_TIMEOUT)
        self.sock.connect(self._path)


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        dialer: Dialer,
        headers: Mapping[str, str],
        timeout: float,
    ) -> None:
        self._servers = Servers(urls)
        self._dialer = dialer
        self._headers = headers
        self._timeout = timeout
        self._budget = Budget()
        self._is_direct = urls[0].startswith("https://")
        self._upkeep_at = time.monotonic() + _FIRST_UPKEEP

    def request(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        is_later_page: bool = False,
    ) -> tuple[HTTPResponse, bytes]:
        """A write must carry an idempotency key, since it may be sent more than once."""
        self._begin()
        deadline, waits = time.monotonic() + self._timeout, _PAGE_WAITS * is_later_page
        pause, patience, in_doubt = _PAUSE, _ATTEMPT_TIMEOUT, False
        tried: list[Server] = []
        trouble = "this app is past its rate at every node; try again later"
        while True:
            server = self._servers.next(tried)
            # The first node's refusal says nothing of the second, so only later attempts are retries.
            is_retry = len(tried) > 1 or pause > _PAUSE
            if server and (not is_retry or self._budget.spend()):
                tried.append(server)
                try:
                    answer = self._attempt(
                        server, patience, method, target, body, headers
                    )
                    self._budget.earn(was_retried=is_retry)
                    return answer
                except (Unavailable, OutcomeUnknown) as error:
                    is_write = "Idempotency-Key" in (headers or {})
                    in_doubt |= is_write and isinstance(error, OutcomeUnknown)
                    trouble = str(error)
                except Forbidden as error:
                    if in_doubt:
                        raise OutcomeUnknown(
                            f"the write may have been applied, and now: {error}"
                        ) from None
                    raise
                if time.monotonic() < deadline:
                    continue
            if not server:
                tried, patience = [], min(2 * patience, SOCKET_TIMEOUT)
            asked = self._asked_wait()
            if asked and waits:
                deadline, waits = deadline + asked, waits - 1
            if time.monotonic() + asked + pause > deadline:
                raise (OutcomeUnknown if in_doubt else Unavailable)(trouble)
            time.sleep(asked + pause * random.uniform(0.5, 1.0))
            pause = min(2 * pause, _LONGEST_PAUSE)

    def lines(self, target: Callable[[], str]) -> Iterator[bytes]:
        """The whole lines of a stream that is opened again, with a new `target`, whenever it ends."""
        too_old, turn = 0, 0
        while True:
            servers = self._servers.all()
            server, turn = servers[turn % len(servers)], turn + 1
            try:
                with closing(self._dial(server, SOCKET_TIMEOUT)) as connection:
                    connection.request("GET", target(), headers=self._headers)
                    with connection.getresponse() as response:
                        if response.status != 200:
                            raise parse_error(response.read())
                        too_old = 0
                        yield from (line for line in response if line.endswith(b"\n"))
            except TooOld:
                # A node that has just restarted remembers less than the others.
                too_old += 1
                if too_old >= min(len(servers), 4):
                    raise
            except (OSError, HTTPException) as error:
                if isinstance(failure := _explain(error, Unavailable, ""), Forbidden):
                    raise failure from None
            except (Unavailable, OutcomeUnknown):
                pass
            time.sleep(random.uniform(0.1, 0.3))

    def close(self) -> None:
        self._servers.close()

    def _begin(self) -> None:
        if self._servers.has_forked():
            self._budget = Budget()
        if self._is_direct and time.monotonic() >= self._upkeep_at:
            self._upkeep_at = time.monotonic() + _UPKEEP
            threading.Thread(target=self._keep_standby, daemon=True).start()

    def _keep_standby(self) -> None:
        """Of the nodes that home names, it keeps a connection to the one that answers soonest."""

        def status(server: Server) -> HTTPResponse:
            return self._attempt(server, _ATTEMPT_TIMEOUT, "GET", "/v1/status")[0]

        took: dict[Server, float] = {}
        with suppress(KedgeError):
            links = status(self._servers.all()[0]).headers.get("Link", "")
            for server in self._servers.learn(links):
                with suppress(KedgeError):
                    status(server)
                    # Only now is it known to have a connection.
                    began = time.monotonic()
                    status(server)
                    took[server] = time.monotonic() - began
        standby = min(took, key=took.__getitem__, default=None)
        self._servers.set_standby(standby)
        for server in took.keys() - {standby}:
            self._servers.close(server)

    def _asked_wait(self) -> float:
        """Until the first server will take a request again."""
        servers = self._servers.all()
        until = min(it.rests_until if it.is_past_rate else 0.0 for it in servers)
        return max(until - time.monotonic(), 0.0)

    def _attempt(
        self,
        server: Server,
        patience: float,
        method: str,
        target: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[HTTPResponse, bytes]:
        began, asked = time.monotonic(), ""
        if len(self._servers.all()) == 1:
            patience = SOCKET_TIMEOUT
        try:
            connection = self._servers.take(server) or self._dial(server, patience)
            try:
                connection.sock.settimeout(patience)
                headers = {**self._headers, **(headers or {})}
                # Each attempt's own time, or a revoked node could answer a late retry.
                if target.startswith("/v1/derive"):
                    headers["Kedge-Time"] = str(int(time.time()))
                connection.request(method, target, body, headers)
                response = connection.getresponse()
                content = response.read()
            except (OSError, HTTPException) as error:
                connection.close()
                self._servers.close(server)
                raise _explain(error, OutcomeUnknown, server.url) from None
            if response.will_close:
                connection.close()
            else:
                self._servers.keep(server, connection)
            if response.status != 200:
                self._servers.learn(response.headers.get("Link", ""))
                asked = response.headers.get("Retry-After", "")
                raise parse_error(content)
            return response, content
        except (Unavailable, OutcomeUnknown):
            now, server.is_past_rate = time.monotonic(), asked.isdecimal()
            rest = int(asked) if server.is_past_rate else (now - began) * _REST_FACTOR
            server.rests_until = now + rest
            raise

    def _dial(self, server: Server, patience: float) -> HTTPConnection:
        connection = self._dialer(server.url)
        connection.timeout = patience
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise _explain(error, Unavailable, server.url) from None
        return connection


def _explain(error: Exception, otherwise: type[KedgeError], address: str) -> KedgeError:
    if isinstance(error, ssl.SSLError) and any(
        alert in str(error) for alert in _REFUSED_CERTIFICATE
    ):
        return Forbidden(
            "the cluster refuses this certificate; get one with `kedge app issue`"
        )
    return otherwise(f"no answer from {address} ({error}); check that it is running")
