"""Requests, with retries that move on to the next server."""

import math
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Generator, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from email.utils import formatdate
from functools import partial
from http.client import HTTPS_PORT, HTTPConnection, HTTPException, HTTPResponse
from typing import NamedTuple, Protocol, TypeVar
from urllib.parse import urlsplit

from ._addresses import begin_look_up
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
    may_pass,
    parse_error,
)
from ._exchange import Limit, send
from ._forks import PerProcess, Process, this_process
from ._hedge import answers_within, race
from ._servers import IDLE_SECONDS, Dialer, Server, Servers
from ._tls import Connection, Files
from ._trace import id_header

T = TypeVar("T")

# A server answers within 5 s, if only with an error.
SOCKET_TIMEOUT = 6.0
# When there is another server to ask. It doubles each time that all have failed.
_ATTEMPT_TIMEOUT = 1.0
# Even past the time-out. With less, a last attempt would only put a write in doubt.
_SHORTEST_ATTEMPT = 0.1
# A node that has just restarted remembers fewer changes than the others.
_MOST_TOO_OLD = 4
# A derive whose node has been silent for so long goes to the next node too.
_HEDGE_AFTER = 0.015
# A second try may meet a closed node, and one that refuses, before it reaches the standby.
_HEDGE_TRIES = 3
# How often a later page waits out the app's rate, beyond its time-out.
_PAGE_WAITS = 8
# A program that asks once and ends needs no standby.
_FIRST_UPKEEP = 1.0
_UPKEEP = IDLE_SECONDS * 0.8
# While a server is silent, or takes no connection.
_URGENT_UPKEEP = 10.0
# While requests go to another region for that reason.
_AWAY_UPKEEP = 1.0
# Before all are asked again. It doubles each time.
_PAUSE = 0.01
_LONGEST_PAUSE = 0.5
# A node's clock may end a certificate so much sooner.
_EARLY_END = 2.0
# Nodes forget older writes, and with them whether one is a repeat.
_BIRTH_LASTS = 10.0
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


Answer = tuple[HTTPResponse, bytes]


class Request(NamedTuple):
    method: str
    target: str
    body: bytes | None = None
    headers: Mapping[str, str] | None = None

    def adding(self, headers: Mapping[str, str]) -> "Request":
        return self._replace(headers={**(self.headers or {}), **headers})


class Directory(Protocol):
    """Knows the present nodes, and has the certificate."""

    urls: Sequence[str]

    def current(self) -> ssl.SSLContext:
        """With its present certificate."""

    def ends_at(self) -> float:
        """That certificate's end, in Unix time."""

    def doubt(self) -> None:
        """Those nodes do not serve, or they refuse that certificate."""

    def choose_again(self) -> None:
        """A request was forbidden, and another of its token's groups may allow it."""

    def await_certificate(self, deadline: float) -> None:
        """Raises unless it has one that is good by then."""


class App:
    """Whose secrets a call of several requests is about. A new certificate or mapping can make the client another app."""

    name: str | None = None

    def stays(self, name: str | None) -> bool:
        self.name = self.name or name
        return name in (self.name, None)


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        dialer: Dialer,
        headers: Mapping[str, str],
        timeout: float,
        directory: Directory | None = None,
        files: Files | None = None,
    ) -> None:
        self._files = files
        # As the last answer named it. Empty at servers before release 0.6.0, which name none.
        self.app: str | None = None
        # With which a write last asked for that.
        self._asked_with: ssl.SSLContext | None = None
        # When a node last told the log's height, and the header that says it back. An agent tells none.
        self._birth: tuple[float, Mapping[str, str]] = (-math.inf, {})
        self._servers = Servers(urls)
        self._dialer = dialer
        self._headers = headers
        self._timeout = timeout
        self._directory = directory
        # Apart, so that hedges can't use up what a retry needs.
        self._budget, self._hedges = PerProcess(Budget), PerProcess(Budget.for_hedges)
        self._upkeeper = threading.Thread()
        self.is_direct = urls[0].startswith("https://")
        self._upkept, self._upkeep_pause = time.monotonic(), _FIRST_UPKEEP

    def request(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        is_later_page: bool = False,
        app: App | None = None,
        began: float | None = None,
    ) -> tuple[HTTPResponse, bytes]:
        """A write must carry an idempotency key, since it may be sent more than once. The time-out counts from `began`."""
        if len(target) > _LONGEST_TARGET:
            raise Invalid("a name or a prefix is too long")
        kind, waits = _kind(target, headers), _PAGE_WAITS * is_later_page
        ask = (
            self._hedged if self.is_direct and target == "/v1/derive" else self._attempt
        )
        app = app or App()
        headers = {**id_header(), **_only_for(app.name), **(headers or {})}
        request = Request(method, target, body, headers)
        attempt = (
            self._in_one_app(request)
            if kind == "write"
            else partial(ask, request=request)
        )
        deadline = (began or time.monotonic()) + self._timeout
        answer = self._retry(attempt, kind, deadline, waits)
        app.stays(answer[0].headers.get("Kedge-App"))
        self.app = app.name or self.app
        return answer

    def _in_one_app(self, write: Request) -> Callable[[Server, Limit], Answer]:
        """An idempotency key is one app's, so a repeat in another would apply there too."""
        app, first, in_doubt = self.app, self._certificate(), False

        def attempt(server: Server, limit: Limit) -> Answer:
            nonlocal app, in_doubt
            is_stale = time.monotonic() > self._birth[0] + _BIRTH_LASTS
            # The first attempt names no app, so it goes to the present certificate's.
            if not in_doubt and (tls := self._certificate()) is not self._asked_with:
                app = self.app = self._app_at(server, limit)
                self._asked_with = tls
            elif app is None or (self.is_direct and is_stale):
                present = self._app_at(server, limit)
                if app is None:
                    app = self.app = present
            if in_doubt and not app and self._certificate() is not first:
                raise Forbidden("the new certificate may be another app's")
            repeat = write.adding(_only_for(app))
            try:
                return self._born(server, limit, repeat if in_doubt else write)
            except OutcomeUnknown:
                in_doubt = True
                raise

        return attempt

    def _born(self, server: Server, limit: Limit, write: Request) -> Answer:
        """With a height from before it is sent, a write that the network holds can't undo what follows its repeat."""
        birth = self._birth[1]
        while True:
            try:
                answer = self._attempt(server, limit, write.adding(birth))
            except KedgeError as error:
                self._note_birth(error.birth)
                # It was taken for a held one, but this caller still waits.
                if (
                    "Kedge-Series" not in error.birth
                    or time.monotonic() > limit.deadline
                ):
                    raise
                birth = error.birth
            else:
                self._note_birth(_birth_in(answer[0]))
                return answer

    def _note_birth(self, told: Mapping[str, str]) -> None:
        if height := told.get("Kedge-Height"):
            self._birth = time.monotonic(), {"Kedge-Height": height}

    def _app_at(self, server: Server, limit: Limit) -> str:
        try:
            answer, _ = self._attempt(server, limit, Request("GET", "/v1/status"))
        except OutcomeUnknown as error:
            raise Unavailable(str(error)) from None
        self._birth = time.monotonic(), _birth_in(answer)
        return answer.headers.get("Kedge-App", "")

    def _certificate(self) -> ssl.SSLContext | None:
        source = self._files or self._directory
        return source.current() if source else None

    def _accepts(self, deadline: float, tls: ssl.SSLContext) -> bool | None:
        """By the first node that can judge this certificate, if any."""
        limit = self._limit(
            _ATTEMPT_TIMEOUT, min(deadline, time.monotonic() + 2 * _ATTEMPT_TIMEOUT)
        )
        for server in sorted(self._servers.all(), key=lambda it: it.is_silent):
            try:
                with closing(Connection(server.url, lambda: tls)) as connection:
                    connection.timeout = limit.next_wait()
                    connection.connect()
                    send(connection, limit, "GET", "/v1/status", None, {})
                    with connection.getresponse() as response:
                        if response.status in (200, 403):
                            return response.status == 200
            except (OSError, HTTPException) as error:
                if isinstance(self._explain(error, Unavailable, server), Forbidden):
                    return False
                self._fail(server, isinstance(error, TimeoutError))
            if time.monotonic() >= limit.deadline:
                break
        return None

    def lines(
        self, target: Callable[[], str], app: App, waits_out_outages: bool = True
    ) -> Generator[bytes, None, None]:
        """The whole lines of a stream that is opened again, with a new `target`, whenever it ends."""
        deadline = time.monotonic() + (math.inf if waits_out_outages else self._timeout)
        while True:
            process, attempt = this_process(), partial(self._open, target=target())
            server, connection, response = self._retry(attempt, "watch", deadline)
            with closing(connection), response, suppress(OSError, HTTPException):
                if not app.stays(response.headers.get("Kedge-App")):
                    raise TooOld(
                        "this client's certificate is now another app's; list the secrets, and watch again"
                    )
                while _is_usable(connection, process):
                    if not (line := response.readline()).endswith(b"\n"):
                        break
                    yield line
                    # A program that only watches needs a standby too.
                    self._begin()
            if _is_usable(connection, process):
                # So the server ended it, and might end the next too.
                server.rests_until = time.monotonic() + _ATTEMPT_TIMEOUT
            pause = random.uniform(0.1, 0.3)
            if time.monotonic() + pause > deadline:
                raise Unavailable(f"the watch did not start at {server.url}")
            time.sleep(pause)

    def close(self) -> None:
        self._servers.close()

    def _retry(
        self,
        attempt: Callable[[Server, Limit], T],
        kind: str,
        deadline: float,
        waits: int = 0,
    ) -> T:
        """`waits` is how often it may wait out the app's rate beyond its deadline."""
        pause, patience, in_doubt, too_old = _PAUSE, _ATTEMPT_TIMEOUT, False, 0
        budget = self._budget.get()
        tried: list[Server] = []
        trouble: KedgeError = Unavailable(
            "this app is past its rate at every node; try again later"
        ).because("past_rate")
        while True:
            self._begin(deadline)
            server = self._servers.next(tried, kind)
            # The first node's refusal says nothing of the second, so only later attempts are retries.
            is_retry = len(tried) > 1 or pause > _PAUSE
            if server and (not is_retry or budget.spend()):
                tried.append(server)
                has_left = self._follow_certificate(deadline)
                try:
                    limit = self._limit(patience, deadline)
                    if self._directory:
                        self._directory.await_certificate(limit.deadline)
                    answer = attempt(server, limit)
                    budget.earn(was_retried=is_retry)
                    return answer
                except TooOld as error:
                    trouble, too_old = error, too_old + 1
                    if too_old >= min(len(self._servers.all()), _MOST_TOO_OLD):
                        raise
                except KedgeError as error:
                    if not (may_pass(error) or has_left(error)):
                        raise _last_word(error, in_doubt) from None
                    in_doubt |= kind == "write" and isinstance(error, OutcomeUnknown)
                    trouble = error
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
                failure = OutcomeUnknown if in_doubt else Unavailable
                raise trouble if type(trouble) is failure else failure(str(trouble))
            time.sleep(asked + pause * random.uniform(0.5, 1.0))
            pause = min(2 * pause, _LONGEST_PAUSE)

    def _follow_certificate(self, deadline: float) -> Callable[[KedgeError], bool]:
        """Gives whether an error is the refusal of the present certificate, and the next attempt has another."""
        tls, began = self._certificate(), time.time()
        ends_at = self._directory.ends_at() if self._directory else math.inf

        def has_left(error: KedgeError) -> bool:
            if not isinstance(error, Forbidden) or error.reason or began >= ends_at:
                return False
            if self._files:
                self._files.doubt()
                self._begin(deadline)
            return self._certificate() is not tls or time.time() + _EARLY_END >= ends_at

        return has_left

    def _limit(self, patience: float, deadline: float = math.inf) -> Limit:
        """Patience counts only if there is another server. A time-out of 0 allows one whole attempt."""
        silence = patience if len(self._servers.all()) > 1 else SOCKET_TIMEOUT
        shortest = _SHORTEST_ATTEMPT if self._timeout else math.inf
        return Limit(silence, max(deadline, time.monotonic() + shortest))

    def _begin(self, deadline: float = math.inf) -> None:
        if self._files:
            self._files.look(partial(self._accepts, deadline))
        if self._directory:
            self._servers.give(self._directory.urls)
        is_due = time.monotonic() >= self._upkept + self._upkeep_pause
        if self.is_direct and is_due and not self._upkeeper.is_alive():
            self._upkept, self._upkeep_pause = time.monotonic(), _UPKEEP
            # Python starts no thread while it exits.
            with suppress(RuntimeError):
                self._upkeeper = threading.Thread(target=self._keep_up, daemon=True)
                self._upkeeper.start()

    def _doubt(self) -> None:
        if self._directory:
            self._directory.doubt()
            self._servers.give(self._directory.urls)

    def _keep_up(self) -> None:
        """Probes the silent nodes, and keeps a connection to the first that answers of those which home names.

        If home is gone, the first server that answers stands in for it.
        """
        servers = self._servers
        for server in servers.silent():
            self._links_of(server)
        if servers.silent():
            self._keep_up_soon()
        homes = sorted(servers.all(), key=lambda it: it.is_silent)
        links = next((it for it in map(self._links_of, homes) if it is not None), "")
        named = filter(None, [servers.standby, *servers.learn(links)])
        answering = (it for it in named if self._links_of(it) is not None)
        servers.standby = next(answering, None)

    def _keep_up_soon(self) -> None:
        is_away = self._servers.next([], "read") is self._servers.standby
        pause = _AWAY_UPKEEP if is_away else _URGENT_UPKEEP
        self._upkeep_pause = min(self._upkeep_pause, pause)

    def _links_of(self, server: Server) -> str | None:
        """None if it does not answer."""
        limit, status = self._limit(_ATTEMPT_TIMEOUT), Request("GET", "/v1/status")
        with suppress(KedgeError):
            return self._attempt(server, limit, status)[0].headers.get("Link", "")
        return None

    def _hedged(self, server: Server, limit: Limit, request: Request) -> Answer:
        began = time.monotonic()

        def elsewhere() -> Answer:
            tried, kind = [server], _kind(request.target, request.headers)
            for _ in range(_HEDGE_TRIES):
                other = self._servers.next(tried, kind)
                if other and server.heard < began and self._hedges.get().spend():
                    tried.append(other)
                    with suppress(KedgeError):
                        return self._attempt(other, limit, request)
            raise Unavailable("no other node answered")

        if connection := self._servers.take(server):
            first, after = self._send(server, connection, limit, request), 0.0
            is_on_time = answers_within(connection.sock, _HEDGE_AFTER)
        else:
            first, after = partial(self._attempt, server, limit, request), _HEDGE_AFTER
            is_on_time = False
        self._hedges.get().earn(was_retried=False)
        if is_on_time:
            return first()
        answer, was_overtaken = race(first, elsewhere, after)
        if was_overtaken:
            self._fail(server, is_silent=True)
        return answer

    def _attempt(self, server: Server, limit: Limit, request: Request) -> Answer:
        connection = self._servers.take(server) or self._connect_in_turn(server, limit)
        return self._send(server, connection, limit, request)()

    def _connect_in_turn(self, server: Server, limit: Limit) -> HTTPConnection:
        dials = server.dials.get()
        if not dials.acquire(
            timeout=min(limit.silence, limit.deadline - time.monotonic())
        ):
            raise Unavailable(f"no connection to {server.url} was free in time")
        try:
            return self._servers.take(server) or self._connect(server, limit)
        finally:
            dials.release()

    def _send(
        self, server: Server, connection: HTTPConnection, limit: Limit, request: Request
    ) -> Callable[[], Answer]:
        """Returns what awaits the answer."""
        process, kind = this_process(), _kind(request.target, request.headers)
        headers = {**self._headers, **_clock(kind), **(request.headers or {})}
        with self._talking(server, connection):
            send(
                connection, limit, request.method, request.target, request.body, headers
            )

        def receive() -> Answer:
            with self._talking(server, connection):
                response = connection.getresponse()
                content = response.read()
            self._servers.answered(server)
            if response.will_close:
                connection.close()
                self._servers.put_last(server)
            else:
                self._servers.keep(server, connection, process)
            if response.status != 200:
                raise self._refusal(server, kind, response, content)
            return response, content

        return receive

    def _open(
        self, server: Server, limit: Limit, target: str
    ) -> tuple[Server, HTTPConnection, HTTPResponse]:
        """A stream. Its connection is new, since older ones may be a former app's."""
        connection = self._connect(server, limit)
        with self._talking(server, connection):
            send(
                connection,
                limit,
                "GET",
                target,
                None,
                {**self._headers, **_clock("watch"), **id_header()},
            )
            response = connection.getresponse()
            self._servers.answered(server)
            if response.status != 200:
                with closing(connection):
                    raise self._refusal(server, "watch", response, response.read())
        limit.silence = SOCKET_TIMEOUT
        return server, connection, response

    def _fail(self, server: Server, is_silent: bool) -> None:
        (self._servers.fell_silent if is_silent else self._servers.put_last)(server)
        self._keep_up_soon()

    @contextmanager
    def _talking(self, server: Server, connection: HTTPConnection) -> Iterator[None]:
        try:
            yield
        except (OSError, HTTPException) as error:
            connection.close()
            self._servers.close(server)
            self._fail(server, isinstance(error, TimeoutError))
            raise self._explain(error, OutcomeUnknown, server) from None

    def _refusal(
        self, server: Server, kind: str, response: HTTPResponse, content: bytes
    ) -> KedgeError:
        self._servers.learn(response.headers.get("Link", ""))
        error = parse_error(content)
        error.birth = _birth_in(response)
        asked = response.headers.get("Retry-After", "")
        if asked.isdecimal() and may_pass(error) and "Kedge-Series" not in error.birth:
            error.retry_after = int(asked)
            server.past_rate_until[kind] = time.monotonic() + int(asked)
        if self._directory and isinstance(error, Forbidden):
            self._directory.choose_again()
        if error.reason == "reconnect":
            self._servers.close()
        return error

    def _connect(self, server: Server, limit: Limit) -> HTTPConnection:
        connection = self._dialer(server.url)
        try:
            connection.timeout = limit.next_wait()
            connection.connect()
        except OSError as error:
            connection.close()
            self._fail(server, isinstance(error, TimeoutError))
            if isinstance(error, socket.gaierror):
                # A dead name server makes each name as slow, so all of them wait it out at once.
                for url in (urlsplit(it.url) for it in self._servers.all()):
                    begin_look_up(url.hostname or "", url.port or HTTPS_PORT)
            raise self._explain(error, Unavailable, server) from None
        server.heard = time.monotonic()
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


def _is_usable(connection: HTTPConnection, process: Process) -> bool:
    """Not with a replaced certificate, nor after a fork, when each line would go to only one of the two."""
    is_outdated = isinstance(connection, Connection) and connection.is_outdated()
    return process == this_process() and not is_outdated


def _birth_in(response: HTTPResponse) -> dict[str, str]:
    names = ("Kedge-Height", "Kedge-Series")
    return {it: value for it in names if (value := response.headers.get(it))}


def _only_for(app: str | None) -> dict[str, str]:
    return {"Kedge-App": app} if app else {}


def _last_word(error: KedgeError, in_doubt: bool) -> KedgeError:
    # Only these are kept under the idempotency key, and so speak for every attempt.
    if in_doubt and not isinstance(error, Conflict | NotFound):
        return OutcomeUnknown(f"the write may have been applied; a retry got: {error}")
    return error


def _clock(kind: str) -> dict[str, str]:
    """Each attempt's own time. It ends a revoked node's lease, and vetoes wrong answers about lifetimes.

    A write also brings the `Date` of its first attempt.
    """
    if kind in ("/v1/derive", "write"):
        return {"Kedge-Time": str(int(time.time()))}
    return {"Date": formatdate(usegmt=True)}


def _kind(target: str, headers: Mapping[str, str] | None) -> str:
    """Requests of one kind count towards the same rate."""
    if "Idempotency-Key" in (headers or {}):
        return "write"
    return next(
        (it for it in ("/v1/derive", "/v1/use") if target.startswith(it)), "read"
    )
