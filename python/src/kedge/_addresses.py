"""Looking up a name and racing its addresses within a time limit, as `crates/sockets` does."""

import errno
import os
import selectors
import socket
import threading
import time
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection
from itertools import chain, zip_longest
from typing import Any

from ._forks import PerProcess

# For a new answer, before the previous one stands in.
_PATIENCE = 0.025
# A dropped SYN gives no error, so the next address is tried beside it (RFC 8305).
_NEXT_AFTER = 0.1

_Address = tuple[socket.AddressFamily, Any]


@dataclass
class _LookUp:
    ended: threading.Event = field(default_factory=threading.Event)
    failure: str = "no name server answered in time"


_last_good: dict[tuple[str, int], list[_Address]] = {}
_running: PerProcess[dict[tuple[str, int], _LookUp]] = PerProcess(dict)


class TcpConnection(HTTPConnection):
    def connect(self) -> None:
        self.sock = connect(self.host, self.port, self.timeout or 0)


def connect(host: str, port: int, timeout: float) -> socket.socket:
    """The socket's own time-out is what is then left."""
    deadline = time.monotonic() + timeout
    try:
        addresses = _resolve(host, port, socket.AI_NUMERICHOST)
    except socket.gaierror:
        look_up = begin_look_up(host, port)
        is_known = (host, port) in _last_good
        look_up.ended.wait(min(timeout, _PATIENCE) if is_known else timeout)
        if not (addresses := _last_good.get((host, port), [])):
            raise socket.gaierror(look_up.failure) from None
    winner = _race(addresses, deadline)
    winner.settimeout(max(deadline - time.monotonic(), 0.001))
    winner.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return winner


def begin_look_up(host: str, port: int) -> _LookUp:
    """It can't be cancelled, so it has a thread of its own, and each name has one at a time."""
    running, new = _running.get(), _LookUp()

    def run() -> None:
        try:
            _last_good[host, port] = _resolve(host, port)
        except OSError as error:
            new.failure = str(error)
        finally:
            del running[host, port]
            new.ended.set()

    if (look_up := running.setdefault((host, port), new)) is new:
        try:
            threading.Thread(target=run, daemon=True).start()
        except RuntimeError:
            # Python starts no thread while it exits.
            run()
    return look_up


def _resolve(host: str, port: int, flags: int = 0) -> list[_Address]:
    """The families take turns."""
    families: dict[int, list[_Address]] = {}
    for found in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=flags):
        families.setdefault(found[0], []).append((found[0], found[4]))
    return [it for it in chain(*zip_longest(*families.values())) if it]


def _race(addresses: list[_Address], deadline: float) -> socket.socket:
    untried, failure = addresses[::-1], errno.EAFNOSUPPORT
    attempts: list[socket.socket] = []
    try:
        with selectors.DefaultSelector() as pending:
            while untried or pending.get_map():
                if (left := deadline - time.monotonic()) <= 0:
                    raise TimeoutError("timed out")
                if untried:
                    family, address = untried.pop()
                    try:
                        attempts.append(attempt := socket.socket(family))
                        attempt.setblocking(False)
                        with suppress(BlockingIOError):
                            attempt.connect(address)
                    except OSError as error:
                        failure = error.errno or failure
                        continue
                    pending.register(attempt, selectors.EVENT_WRITE, attempt)
                for key, _ in pending.select(
                    min(left, _NEXT_AFTER) if untried else left
                ):
                    attempt = pending.unregister(key.fileobj).data
                    failure = attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                    if not failure:
                        return attempts.pop(attempts.index(attempt))
        raise OSError(failure, os.strerror(failure))
    finally:
        for loser in attempts:
            loser.close()
