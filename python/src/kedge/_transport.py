"""Requests, with retries that move on to the next server."""

import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Generator, Mapping, Sequence
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import Protocol

from ._budget import Budget
from ._errors import (
    Conflict,
    Forbidden,
    Invalid,
    KedgeError,
    NotFound,
    OutcomeUnknown,
    TooOld,
    Unavailable,
    parse_error,
)
from ._forks import PerProcess, this_process
from ._servers import IDLE_SECONDS, Dialer, Server, Servers
from ._tls import Connection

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
# While a server takes no connection.
_URGENT_UPKEEP = 10.0
# Before all are asked again. It doubles each time.
_PAUSE = 0.01
_LONGEST_PAUSE = 0.5
# Far more than any names take. A server hangs up on a head of over 16 KiB.
_LONGEST_TARGET = 8192
_REFUSED_CERTIFICATE = (
    "ALERT_UNKNOWN_CA",
    "ALERT_DECRYPT_ERROR",
    "ALERT_ACCESS_DENIED",
    "ALERT_BAD_CERTIFICATE",
    "ALERT_UNSUPPORTED_CERTIFICATE",
    "ALERT_CERTIFICATE_REVOKED",
    "ALERT_CERTIFICATE_UNKNOWN",
    "CERTIFICATE_EXPIRED",
)


class Directory(Protocol):
    """Knows the present nodes, and has the certificate."""

    urls: Sequence[str]

    def doubt(self) -> None:
        """Those nodes do not serve, or they refuse that certificate."""


class App:
    """Whose secrets a watch follows. Its version would be as good in any other app."""

    _name: str | None = None

    def stays(self, name: str | None) -> bool:
        self._name = self._name or name
        return name in (self._name, None)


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
        directory: Directory | None = None,
    ) -> None:
        self._servers = Servers(urls)
        self._dialer = dialer
        self._headers = headers
        self._timeout = timeout
        self._directory = directory
        self._budget = PerProcess(Budget)
        self._is_direct = urls[0].startswith("https://")
        self._upkept, self._upkeep_pause = time.monotonic(), _FIRST_UPKEEP

    def request(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        is_later_page: bool = False,
    ) -> tuple[HTTPResponse, bytes]:
        """A write must carry an idempotency key, since it may be sent more than once."""
        if len(target) > _LONGEST_TARGET:
            raise Invalid("a name or a prefix is too long")
        self._begin()
        deadline, waits = time.monotonic() + self._timeout, _PAGE_WAITS * is_later_page
        pause, patience, in_doubt = _PAUSE, _ATTEMPT_TIMEOUT, False
        kind, budget = _kind(target, headers), self._budget.get()
        tried: list[Server] = []
        trouble = "this app is past its rate at every node; try again later"
        while True:
            server = self._servers.next(tried, kind)
            # The first node's refusal says nothing of the second, so only later attempts are retries.
            is_retry = len(tried) > 1 or pause > _PAUSE
            if server and (not is_retry or budget.spend()):
                tried.append(server)
                try:
                    answer = self._attempt(
                        server, patience, method, target, body, headers
                    )
                    budget.earn(was_retried=is_retry)
                    return answer
                except (Unavailable, OutcomeUnknown) as error:
                    in_doubt |= kind == "write" and isinstance(error, OutcomeUnknown)
                    trouble = str(error)
                except KedgeError as error:
                    # Only these are kept under the idempotency key, and so speak for every attempt.
                    if in_doubt and not isinstance(error, Conflict | NotFound):
                        raise OutcomeUnknown(
                            f"the write may have been applied; a retry got: {error}"
                        ) from None
                    raise
                if time.monotonic() < deadline:
                    continue
            asked = self._servers.asked_wait(kind)
            if not server:
                tried, patience = [], min(2 * patience, SOCKET_TIMEOUT)
            if not asked:
                self._doubt()
            if asked and waits:
                deadline, waits = deadline + asked, waits - 1
            if time.monotonic() + asked + pause > deadline:
                raise (OutcomeUnknown if in_doubt else Unavailable)(trouble)
            time.sleep(asked + pause * random.uniform(0.5, 1.0))
            pause = min(2 * pause, _LONGEST_PAUSE)

    def lines(
        self, target: Callable[[], str], app: App, waits_out_outages: bool = True
    ) -> Generator[bytes, None, None]:
        """The whole lines of a stream that is opened again, with a new `target`, whenever it ends."""
        too_old, failures, deadline = 0, 0, time.monotonic() + self._timeout
        turn, order, trouble = 0, self._servers.all(), "the watch did not start"
        while True:
            if turn and not waits_out_outages and time.monotonic() >= deadline:
                raise Unavailable(trouble)
            self._begin()
            servers, process = self._servers.all(), this_process()
            rounds, place = divmod(turn, len(servers))
            # Home may change its place meanwhile, so each round goes by the order at its start.
            order = order if place and len(order) == len(servers) else servers
            server, turn = order[place], turn + 1
            patience = min(_ATTEMPT_TIMEOUT * 2 ** min(rounds, 3), SOCKET_TIMEOUT)
            if len(servers) == 1:
                patience = SOCKET_TIMEOUT
            try:
                with closing(self._connect(server, patience)) as connection:
                    connection.request("GET", target(), headers=self._headers)
                    sock = connection.sock
                    sock.settimeout(patience)
                    with connection.getresponse() as response:
                        if response.status != 200:
                            raise parse_error(response.read())
                        if not app.stays(response.headers.get("Kedge-App")):
                            break
                        too_old = failures = 0
                        sock.settimeout(SOCKET_TIMEOUT)
                        # After a fork, each line would go to only one of the two.
                        while process == this_process():
                            if not (line := response.readline()).endswith(b"\n"):
                                break
                            yield line
                            # A program that only watches needs a standby too.
                            self._begin()
                            if (
                                isinstance(connection, Connection)
                                and connection.is_outdated()
                            ):
                                break
            except TooOld:
                # A node that has just restarted remembers less than the others.
                too_old += 1
                if too_old >= min(len(servers), 4):
                    raise
            except (OSError, HTTPException) as error:
                failure = self._explain(error, Unavailable, server)
                if isinstance(failure, Forbidden):
                    raise failure from None
                trouble = str(failure)
            except (Unavailable, OutcomeUnknown) as error:
                trouble = str(error)
            if (failures := failures + 1) > len(servers):
                self._doubt()
            time.sleep(random.uniform(0.1, 0.3))
        raise TooOld(
            "this client's certificate is now another app's; list the secrets, and watch again"
        )

    def close(self) -> None:
        self._servers.close()

    def _begin(self) -> None:
        if self._directory:
            self._servers.give(self._directory.urls)
        if self._is_direct and time.monotonic() >= self._upkept + self._upkeep_pause:
            self._upkept, self._upkeep_pause = time.monotonic(), _UPKEEP
            # Python starts no thread while it exits.
            with suppress(RuntimeError):
                threading.Thread(target=self._keep_standby, daemon=True).start()

    def _doubt(self) -> None:
        if self._directory:
            self._directory.doubt()
            self._servers.give(self._directory.urls)

    def _keep_standby(self) -> None:
        """Of the nodes that home names, it keeps a connection to the one that answers soonest.

        If home is gone, the first server that answers stands in for it.
        """

        def status(server: Server) -> HTTPResponse:
            return self._attempt(server, _ATTEMPT_TIMEOUT, "GET", "/v1/status")[0]

        for home in self._servers.all():
            with suppress(KedgeError):
                links = status(home).headers.get("Link", "")
                break
        else:
            return
        took: dict[Server, float] = {}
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

    def _attempt(
        self,
        server: Server,
        patience: float,
        method: str,
        target: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> tuple[HTTPResponse, bytes]:
        began, asked, process = time.monotonic(), "", this_process()
        if len(self._servers.all()) == 1:
            patience = SOCKET_TIMEOUT
        try:
            connection = self._servers.take(server) or self._connect(server, patience)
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
                raise self._explain(error, OutcomeUnknown, server) from None
            if response.will_close:
                connection.close()
            else:
                self._servers.keep(server, connection, process)
            if response.status != 200:
                self._servers.learn(response.headers.get("Link", ""))
                asked = response.headers.get("Retry-After", "")
                raise parse_error(content)
            return response, content
        except (Unavailable, OutcomeUnknown):
            now = time.monotonic()
            if asked.isdecimal():
                server.past_rate_until[_kind(target, headers)] = now + int(asked)
            else:
                server.rests_until = now + (now - began) * _REST_FACTOR
            raise

    def _connect(self, server: Server, patience: float) -> HTTPConnection:
        connection = self._dialer(server.url)
        connection.timeout = patience
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            self._servers.put_last(server)
            self._upkeep_pause = min(self._upkeep_pause, _URGENT_UPKEEP)
            raise self._explain(error, Unavailable, server) from None
        return connection

    def _explain(
        self, error: Exception, otherwise: type[KedgeError], server: Server
    ) -> KedgeError:
        if isinstance(error, ssl.SSLError) and any(
            alert in str(error) for alert in _REFUSED_CERTIFICATE
        ):
            self._doubt()
            return Forbidden(
                "the cluster refuses this certificate; get one with `kedge app issue`"
            )
        return otherwise(
            f"no answer from {server.url} ({error}); check that it is running"
        )


def _kind(target: str, headers: Mapping[str, str] | None) -> str:
    """Requests of one kind count towards the same rate."""
    if "Idempotency-Key" in (headers or {}):
        return "write"
    return next(
        (it for it in ("/v1/derive", "/v1/use") if target.startswith(it)), "read"
    )
