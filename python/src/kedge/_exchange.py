"""One request and its answer, within a time limit."""

import io
import socket
import time
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection, HTTPResponse
from typing import Any

# The narrowest link that a long write is waited for on. Buffers hide whether it still moves.
_NARROW_BYTES_A_SECOND = 250_000


@dataclass
class Limit:
    """How long a server may be silent, and when the exchange must be over."""

    silence: float
    deadline: float = float("inf")

    def next_wait(self) -> float:
        if (left := self.deadline - time.monotonic()) <= 0:
            raise TimeoutError("timed out")
        return min(self.silence, left)


class UnixConnection(HTTPConnection):
    def __init__(self, url: str) -> None:
        super().__init__("localhost")
        self._path = url.removeprefix("unix://")

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self._path)


def send(
    connection: HTTPConnection,
    limit: Limit,
    method: str,
    target: str,
    body: bytes | None,
    headers: Mapping[str, str],
) -> None:
    """The limit also holds while the caller reads the answer."""
    if body:
        limit = Limit(
            limit.silence + len(body) / _NARROW_BYTES_A_SECOND, limit.deadline
        )
    connection.sock.settimeout(limit.next_wait())
    connection.request(method, target, body, headers)
    connection.response_class = partial(_response, limit)  # type: ignore[assignment]


def _response(
    limit: Limit, sock: socket.socket, *more: Any, **options: Any
) -> HTTPResponse:
    response = HTTPResponse(sock, *more, **options)
    response.fp = io.BufferedReader(_Reader(response.fp.detach(), sock, limit))
    return response


class _Reader(io.RawIOBase):
    """A socket's own time-out starts anew with each byte, so a slow answer would outlast it.

    Every answer of Kedge's has a length or chunks, so none that is whole is read to the stream's end.
    `http.client` would take that for the end of the head, and then of the body.
    """

    def __init__(self, raw: Any, sock: socket.socket, limit: Limit) -> None:
        self._raw: io.RawIOBase = raw
        self._sock, self._limit = sock, limit

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int | None:
        self._sock.settimeout(self._limit.next_wait())
        if (count := self._raw.readinto(buffer)) == 0:
            raise ConnectionResetError("the connection ended before the answer did")
        return count

    def close(self) -> None:
        self._raw.close()
        super().close()
