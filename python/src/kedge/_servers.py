"""Which server to ask next, and the connections to each: the recipe in docs/reference/api.md."""

import random
import re
import threading
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection

from ._forks import PerProcess, Process, this_process

# A server closes a connection that is idle for 75 s.
IDLE_SECONDS = 60.0
_MAX_IDLE_CONNECTIONS = 32
# At once, to each. With one for each waiting request, an overload would keep itself going.
_MAX_DIALS = 2
# Besides those given.
_MAX_LEARNT = 8
# So many of those given must refuse or be silent before the standby is asked.
_NEAR = 2

Dialer = Callable[[str], HTTPConnection]


@dataclass(eq=False)
class Server:
    url: str
    rests_until: float = 0.0
    # It has left a request unanswered, and has answered nothing since.
    is_silent: bool = False
    # When it last finished a handshake or an answer.
    heard: float = 0.0
    dials: PerProcess[threading.Semaphore] = field(
        default_factory=lambda: PerProcess(lambda: threading.Semaphore(_MAX_DIALS))
    )
    # By kind of request, since an app has a rate for each. Asking sooner is of no use.
    past_rate_until: dict[str, float] = field(default_factory=dict)
    # With the process that made each, and since when it is idle.
    idle: list[tuple[Process, float, HTTPConnection]] = field(default_factory=list)


class Servers:
    """In order: home, its neighbour, the standby, the others that were given, and those that nodes have named."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._order = [Server(url) for url in random.sample(urls, len(urls))]
        self._learnt: list[Server] = []
        self.standby: Server | None = None
        self._given = urls
        self._silences = 0

    def all(self) -> list[Server]:
        standby = [self.standby] if self.standby else []
        order = self._order
        return list(dict.fromkeys([*order[:_NEAR], *standby, *order, *self._learnt]))

    def next(self, tried: Collection[Server], kind: str) -> Server | None:
        """The first that is not silent and does not rest, or else the one that will stop resting first."""
        now, servers = time.monotonic(), self.all()
        if (standby := self.standby) and self.is_away():
            servers.insert(0, standby)
        left = (
            server
            for server in servers
            if server not in tried and server.past_rate_until.get(kind, 0) <= now
        )
        return min(
            left, key=lambda it: (it.is_silent, max(it.rests_until, now)), default=None
        )

    def silent(self) -> list[Server]:
        """Of those given, the one that has been so for the longest first."""
        return [server for server in self._order if server.is_silent]

    def is_away(self) -> bool:
        """Whether the whole region seems silent: two of its nodes have fallen so since any last answered."""
        return self._silences >= _NEAR

    def fell_silent(self, server: Server) -> None:
        self._silences += not server.is_silent and server in self._order
        server.is_silent = True
        self.put_last(server)

    def answered(self, server: Server) -> None:
        server.is_silent, server.heard = False, time.monotonic()
        if server in self._order:
            self._silences = 0

    def asked_wait(self, kind: str) -> float:
        """Until the first server will take such a request again."""
        until = min(it.past_rate_until.get(kind, 0) for it in self.all())
        return max(until - time.monotonic(), 0.0)

    def give(self, urls: Sequence[str]) -> None:
        """Replaces those that were given. Those that stay keep their order."""
        if urls and urls != self._given:
            known = {server.url: server for server in self.all()}
            kept = [server for server in self._order if server.url in urls]
            new = set(urls) - {server.url for server in kept}
            added = [known.get(url) or Server(url) for url in new]
            self._order = kept + random.sample(added, len(added))
            self._given = urls

    def put_last(self, server: Server) -> None:
        """So that the nodes that are gone do not stand before every request."""
        self._order = sorted(self._order, key=lambda it: it is server)

    def learn(self, links: str) -> list[Server]:
        """The servers in a `Link` header."""
        known = {server.url: server for server in self.all()}
        urls = re.findall(r"<(https://[\w.:\[\]-]+)>", links)
        named = [known.get(url) or Server(url) for url in urls]
        new = [server for server in named if server.url not in known]
        self._learnt = (new + self._learnt)[:_MAX_LEARNT]
        return named

    def take(self, server: Server) -> HTTPConnection | None:
        """Never another process's, with which two would read each other's answers."""
        for process, since, connection in _drain(server):
            if process == this_process() and time.monotonic() - since < IDLE_SECONDS:
                return connection
            connection.close()
        return None

    def keep(
        self, server: Server, connection: HTTPConnection, process: Process
    ) -> None:
        if len(server.idle) < _MAX_IDLE_CONNECTIONS:
            server.idle.append((process, time.monotonic(), connection))
        else:
            connection.close()

    def close(self, only: Server | None = None) -> None:
        for server in [only] if only else self.all():
            for _, _, connection in _drain(server):
                connection.close()


def _drain(server: Server) -> Iterator[tuple[Process, float, HTTPConnection]]:
    """Each `pop` is atomic, so there is no lock for a fork to leave held."""
    with suppress(IndexError):
        while True:
            yield server.idle.pop()
