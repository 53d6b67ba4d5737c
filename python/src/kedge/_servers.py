"""Which server to ask next, and the connections to each: the recipe in docs/api.md."""

import os
import random
import re
import threading
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from http.client import HTTPConnection

# A server closes a connection that is idle for 75 s.
IDLE_SECONDS = 60.0
_MAX_IDLE_CONNECTIONS = 32
# Besides those given.
_MAX_LEARNT = 8

Dialer = Callable[[str], HTTPConnection]


@dataclass(eq=False)
class Server:
    url: str
    rests_until: float = 0.0
    # Whether it asked for that rest, so that asking sooner is of no use.
    is_past_rate: bool = False
    idle: list[tuple[float, HTTPConnection]] = field(default_factory=list)


class Servers:
    """In order: home, the standby, the others that were given, and those that nodes have named."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._order = [Server(url) for url in random.sample(urls, len(urls))]
        self._learnt: list[Server] = []
        self._standby: Server | None = None
        self._process = os.getpid()
        self._lock = threading.Lock()

    def all(self) -> list[Server]:
        standby = [self._standby] if self._standby else []
        home, *others = self._order
        return list(dict.fromkeys([home, *standby, *others, *self._learnt]))

    def next(self, tried: Collection[Server]) -> Server | None:
        """The first that does not rest, or else the one that will stop resting first."""
        now = time.monotonic()
        left = (
            server
            for server in self.all()
            if server not in tried
            and not (server.is_past_rate and server.rests_until > now)
        )
        return min(left, key=lambda it: max(it.rests_until, now), default=None)

    def learn(self, links: str) -> list[Server]:
        """The servers in a `Link` header."""
        known = {server.url: server for server in self.all()}
        urls = re.findall(r"<(https://[\w.:\[\]-]+)>", links)
        named = [known.get(url) or Server(url) for url in urls]
        new = [server for server in named if server.url not in known]
        self._learnt = (new + self._learnt)[:_MAX_LEARNT]
        return named

    def set_standby(self, server: Server | None) -> None:
        self._standby = server

    def has_forked(self) -> bool:
        """If so it starts afresh, since parent and child would read each other's answers."""
        if self._process == os.getpid():
            return False
        self._process, self._lock = os.getpid(), threading.Lock()
        self.close()
        return True

    def take(self, server: Server) -> HTTPConnection | None:
        with self._lock:
            while server.idle:
                since, connection = server.idle.pop()
                if time.monotonic() - since < IDLE_SECONDS:
                    return connection
                connection.close()
        return None

    def keep(self, server: Server, connection: HTTPConnection) -> None:
        with self._lock:
            if len(server.idle) < _MAX_IDLE_CONNECTIONS:
                server.idle.append((time.monotonic(), connection))
                return
        connection.close()

    def close(self, only: Server | None = None) -> None:
        for server in [only] if only else self.all():
            with self._lock:
                idle, server.idle = server.idle, []
            for _, connection in idle:
                connection.close()
