"""HTTP/2: all of a route's requests share a connection, as streams. Like wire.py, it repeats nothing by itself."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import suppress

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import ProtocolError

# The documents allow 256, which a client can't know before the node's settings arrive.
MOST_STREAMS = 100
# The loop holds its tasks only weakly.
READERS: set[asyncio.Task[None]] = set()


class Session:
    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.writer, self.is_open = writer, True
        self.h2 = H2Connection(H2Configuration(header_encoding="utf-8"))
        self.streams: dict[int, Stream] = {}
        self.h2.initiate_connection()
        READERS.add(reading := asyncio.create_task(self._read(reader)))
        reading.add_done_callback(READERS.discard)

    def has_room(self) -> bool:
        return self.is_open and len(self.streams) < MOST_STREAMS

    def flush(self) -> None:
        """Sends as much of each body as the node's windows allow."""
        for number, stream in self.streams.items():
            # The node may have answered, and closed the stream, before it had the body.
            with suppress(ProtocolError):
                while stream.unsent and (size := self._room(number)) > 0:
                    piece, stream.unsent = stream.unsent[:size], stream.unsent[size:]
                    self.h2.send_data(number, piece, end_stream=not stream.unsent)
        if not self.writer.is_closing():
            self.writer.write(self.h2.data_to_send())

    def _room(self, number: int) -> int:
        window = self.h2.local_flow_control_window(number)
        return min(window, self.h2.max_outbound_frame_size)

    async def _read(self, reader: asyncio.StreamReader) -> None:
        try:
            while self.is_open and (data := await reader.read(1 << 16)):
                for event in self.h2.receive_data(data):
                    self._take(event)
                self.flush()
        except (OSError, ProtocolError):
            pass
        finally:
            self.is_open = False
            self.writer.transport.abort()
            for stream in self.streams.values():
                stream.events.put_nowait(None)

    def _take(self, event: events.Event) -> None:
        if isinstance(event, events.ConnectionTerminated):
            self.is_open = False
        if isinstance(event, events.DataReceived):
            size = event.flow_controlled_length
            self.h2.acknowledge_received_data(size, event.stream_id)
        if stream := self.streams.get(getattr(event, "stream_id", 0)):
            stream.events.put_nowait(event)


class Stream:
    """One request, with the methods of wire.py's Connection."""

    def __init__(self, session: Session) -> None:
        self.session, self.number, self.unsent = session, 0, b""
        self.headers: dict[str, str] = {}
        self.events: asyncio.Queue[events.Event | None] = asyncio.Queue()

    def send(
        self, method: str, target: str, headers: dict[str, str], body: bytes
    ) -> None:
        session, self.unsent = self.session, body
        fields = [(":method", method), (":path", target), (":scheme", "https")]
        fields += [(":authority", "localhost"), *headers.items()]
        self.number = session.h2.get_next_available_stream_id()
        session.h2.send_headers(self.number, fields, end_stream=not body)
        session.streams[self.number] = self
        session.flush()

    async def status(self) -> int:
        while not isinstance(event := await self._next(), events.ResponseReceived):
            pass
        self.headers = {str(name): str(value) for name, value in event.headers}
        return int(self.headers[":status"])

    async def body(self) -> bytes:
        return b"".join([chunk async for chunk in self.chunks()])

    async def chunks(self) -> AsyncIterator[bytes]:
        while not isinstance(event := await self._next(), events.StreamEnded):
            if isinstance(event, events.DataReceived):
                yield event.data

    def close(self) -> None:
        session = self.session
        if session.streams.pop(self.number, None) and session.is_open:
            with suppress(ProtocolError):
                session.h2.reset_stream(self.number)
            session.flush()

    async def _next(self) -> events.Event:
        event = await self.events.get()
        if event is None or isinstance(event, events.StreamReset):
            raise EOFError
        return event
