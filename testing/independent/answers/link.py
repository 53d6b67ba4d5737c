"""The clients' way to the nodes, or to an agent. It can be narrow, lossy, stalled or cut at any byte."""

import asyncio
import random
import socket
import struct
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from time import monotonic

from ..network import Datagrams, Network

UP, DOWN = "up", "down"
PACKET, CHUNK = 1 << 12, 1 << 16
# What TCP waits at least before it sends a lost packet again.
RESEND_S = 0.2
# A narrow link makes up for so much of a late wake-up.
SLACK_S = 0.05


@dataclass
class Cut:
    """Ends whichever connection carries the byte after so many more."""

    way: str
    after: int
    is_reset: bool


class Link:
    def __init__(self, rng: random.Random) -> None:
        self.rng, self.datagrams = rng, Network({})
        self.carried: Counter[str] = Counter()
        self.free_at = dict.fromkeys((UP, DOWN), 0.0)
        self.mend()

    def mend(self) -> None:
        self.cut: Cut | None = None
        # In bytes a second each way, which all connections share.
        self.rate: float | None = None
        # The shares of chunks that wait to be sent again, and in which a connection ends.
        self.loss = self.breakage = 0.0
        self.stalled_until = 0.0
        self.datagrams.weather = {}

    async def relay(self, address: tuple[str, int], target: tuple[str, int]) -> None:
        await asyncio.start_server(partial(self._join, target), *address)
        relay = partial(Datagrams, self.datagrams, target, True)
        await asyncio.get_running_loop().create_datagram_endpoint(relay, address)

    async def _join(
        self,
        target: tuple[str, int],
        reader: asyncio.StreamReader,
        near: asyncio.StreamWriter,
    ) -> None:
        with suppress(OSError, asyncio.CancelledError):
            answers, far = await asyncio.open_connection(*target)
            await asyncio.gather(
                self._pump(UP, reader, far, near), self._pump(DOWN, answers, near, far)
            )
        near.close()

    async def _pump(
        self,
        way: str,
        source: asyncio.StreamReader,
        sink: asyncio.StreamWriter,
        back: asyncio.StreamWriter,
    ) -> None:
        with suppress(OSError):
            while data := await source.read(PACKET if self.rate else CHUNK):
                await asyncio.sleep(self._delay(way, len(data)))
                if sink.is_closing():
                    break
                cut = self._cut_in(way, len(data))
                self.carried[way] += len(data)
                sink.write(data[: cut.after] if cut else data)
                await sink.drain()
                if cut:
                    for end in (sink, back) if cut.is_reset else ():
                        end.get_extra_info("socket").setsockopt(
                            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                        )
                    break
        sink.close()
        back.close()

    def _delay(self, way: str, length: int) -> float:
        now = monotonic()
        due = max(self.stalled_until, now + RESEND_S * (self.rng.random() < self.loss))
        if self.rate:
            start = max(self.free_at[way], now - SLACK_S)
            self.free_at[way] = start + length / self.rate
        return max(due, self.free_at[way]) - now

    def _cut_in(self, way: str, length: int) -> Cut | None:
        if self.rng.random() < self.breakage:
            return Cut(way, self.rng.randrange(length), self.rng.random() < 0.5)
        if not self.cut or self.cut.way != way:
            return None
        if self.cut.after >= length:
            self.cut.after -= length
            return None
        cut, self.cut = self.cut, None
        return cut
