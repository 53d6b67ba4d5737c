"""Just enough HTTP/1.1, and the choice of HTTP/2. It never repeats a request by itself, so the record has every attempt."""

import asyncio
import ssl
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path

from .http2 import Session, Stream

# Whatever a dead or deaf server can cause.
BROKEN = (OSError, EOFError)
CONNECT_PATIENCE = 3


@dataclass
class Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    headers: dict[str, str] = field(default_factory=dict)

    def send(
        self, method: str, target: str, headers: dict[str, str], body: bytes
    ) -> None:
        headers = {"Host": "localhost", "Content-Length": str(len(body)), **headers}
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        self.writer.write(f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode() + body)

    async def status(self) -> int:
        head = await self.reader.readuntil(b"\r\n\r\n")
        first, *lines = head.decode().strip().split("\r\n")
        pairs = (line.split(":", 1) for line in lines)
        self.headers = {name.lower(): value.strip() for name, value in pairs}
        return int(first.split()[1])

    async def body(self) -> bytes:
        if "content-length" in self.headers:
            return await self.reader.readexactly(int(self.headers["content-length"]))
        return b"".join([chunk async for chunk in self.chunks()])

    async def chunks(self) -> AsyncIterator[bytes]:
        while size := int(await self.reader.readuntil(b"\r\n"), 16):
            yield (await self.reader.readexactly(size + 2))[:-2]
        await self.reader.readuntil(b"\r\n")

    def close(self) -> None:
        self.writer.transport.abort()


@dataclass
class Route:
    """One client's way to one node, or to its agent."""

    app: str
    client: str
    via: str
    address: tuple[str, int] | Path
    tls: ssl.SSLContext | None = None
    idle: list[Connection] = field(default_factory=list)
    sessions: list[Session] = field(default_factory=list)
    busy: int = 0
    # For a client of another app than `app`: what it puts before that app's names.
    mount: str = ""

    async def connect(self) -> Connection | Stream:
        self.sessions = [session for session in self.sessions if session.is_open]
        for session in self.sessions:
            if session.has_room():
                return Stream(session)
        while self.idle:
            connection = self.idle.pop()
            if not connection.reader.at_eof() and not connection.reader.exception():
                return connection
            connection.close()
        async with asyncio.timeout(CONNECT_PATIENCE):
            if isinstance(self.address, Path):
                return Connection(*await asyncio.open_unix_connection(self.address))
            reader, writer = await asyncio.open_connection(*self.address, ssl=self.tls)
        tls = writer.get_extra_info("ssl_object")
        if not tls or tls.selected_alpn_protocol() != "h2":
            return Connection(reader, writer)
        self.sessions.append(Session(reader, writer))
        return Stream(self.sessions[-1])

    def keep(self, connection: Connection | Stream) -> None:
        if (
            isinstance(connection, Stream)
            or connection.headers.get("connection") == "close"
        ):
            connection.close()
        else:
            self.idle.append(connection)

    async def fetch(
        self, target: str, headers: dict[str, str] | None = None, body: bytes = b""
    ) -> bytes:
        connection = await self.connect()
        try:
            async with asyncio.timeout(CONNECT_PATIENCE):
                connection.send("POST" if body else "GET", target, headers or {}, body)
                await connection.status()
                return await connection.body()
        finally:
            connection.close()
