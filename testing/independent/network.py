"""A proxy process that delays the links between regions, and cuts links.

Its first input line is {"routes": [[ip, port, hidden port, is for clients]], "regions": {ip: index}}. Each further line may have
"cut" and "break", as lists of [from, to] pairs. A cut keeps bytes back, as TCP does, until the next list leaves it out, and loses datagrams.
A break closes the connections and loses what was under way. The answer is the bytes that each address has sent so far
to other servers, and under "datagrams" the number of those on clients' ports. A line's "weather" says what becomes of the latter.
Under "stalled" the answer has 1 if this process was kept from running after the line's "since".
"""

import asyncio
import json
import random
import socket
import sys
from collections import Counter, deque
from contextlib import suppress
from functools import partial
from math import inf
from time import monotonic
from typing import Any

ROUND_TRIP_MS = [[0, 65, 80], [65, 0, 140], [80, 140, 0]]
# A full socket stops the sender, here as on a real link.
MOST_CHUNKS_HELD = 1024
FORGET_AFTER_S = 15
LATEST_COPY_S = 14
# A node gives a quorum check 90 ms at least, and the check passes a proxy each way.
SHORTEST_STALL_S = 0.045
TICK_S = 0.005


class Network:
    def __init__(self, regions: dict[str, int]) -> None:
        self.regions = regions
        self.cuts: set[tuple[str, str]] = set()
        self.ends: set[End] = set()
        self.sent: Counter[str] = Counter()
        # The shares of datagrams that are "lost", "altered", "late" and "replayed".
        self.weather: dict[str, float] = {}
        self.ticked_at, self.stalled_until = monotonic(), 0.0

    def tick(self) -> None:
        last, self.ticked_at = self.ticked_at, monotonic()
        if self.ticked_at - last >= SHORTEST_STALL_S:
            self.stalled_until = self.ticked_at

    def keep_ticking(self) -> None:
        self.tick()
        asyncio.get_running_loop().call_later(TICK_S, self.keep_ticking)

    def befalls(self, harm: str) -> bool:
        return random.random() < self.weather.get(harm, 0)

    def delay(self, a: str, b: str) -> float:
        if a in self.regions and b in self.regions:
            return ROUND_TRIP_MS[self.regions[a]][self.regions[b]] / 2000
        return 0


class End(asyncio.Protocol):
    """One socket of a link, with the bytes that it has read and the other end has not yet written."""

    def __init__(self, network: Network, for_clients: bool) -> None:
        self.network, self.for_clients = network, for_clients
        self.loop = asyncio.get_running_loop()
        self.transport: asyncio.Transport | None = None
        self.other: End | None = None
        self.way = ("", "")
        self.held: deque[tuple[float, bytes]] = deque()
        self.timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        self.network.ends.add(self)

    def data_received(self, data: bytes) -> None:
        if not self.for_clients:
            self.network.sent[self.way[0]] += len(data)
        self.held.append((self.loop.time() + self.network.delay(*self.way), data))
        if len(self.held) > MOST_CHUNKS_HELD and self.transport:
            self.transport.pause_reading()
        if not self.timer:
            self.pass_on()

    def connection_lost(self, exc: Exception | None) -> None:
        self.data_received(b"")

    def snap(self) -> None:
        for end in (self, self.other):
            if end and end.transport:
                end.held.clear()
                end.transport.abort()

    def pass_on(self) -> None:
        if self.timer:
            self.timer.cancel()
        self.timer = None
        out = self.other and self.other.transport
        while out and self.held and self.way not in self.network.cuts:
            due, data = self.held[0]
            if due > self.loop.time():
                self.timer = self.loop.call_at(due, self.pass_on)
                return
            self.held.popleft()
            if not data:
                out.close()
                self.network.ends.discard(self)
            elif not out.is_closing():
                out.write(data)
        if self.transport and not self.held:
            self.transport.resume_reading()


class Accepted(End):
    def __init__(
        self, network: Network, target: tuple[str, int], for_clients: bool
    ) -> None:
        super().__init__(network, for_clients)
        self.target = target

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        caller = transport.get_extra_info("peername") or ("",)
        self.way = caller[0], self.target[0]
        self.dialling = asyncio.create_task(self.dial(transport))

    async def dial(self, own: asyncio.BaseTransport) -> None:
        other = End(self.network, self.for_clients)
        other.way, other.other = (self.way[1], self.way[0]), self
        try:
            await self.loop.create_connection(lambda: other, *self.target)
        except OSError:
            own.close()
            self.network.ends.discard(self)
            return
        self.other = other
        self.pass_on()


class Datagrams(asyncio.DatagramProtocol):
    """Passes clients' datagrams to a server, each client's through a socket of its own, and the answers back."""

    def __init__(
        self, network: Network, target: tuple[str, int], for_clients: bool
    ) -> None:
        self.network, self.target, self.for_clients = network, target, for_clients
        self.loop = asyncio.get_running_loop()
        self.sockets: dict[tuple[str, int], socket.socket] = {}
        self.active: set[tuple[str, int]] = set()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport: Any = transport

    def datagram_received(self, data: bytes, addr: tuple[str | Any, int]) -> None:
        if addr not in self.sockets:
            own = self.sockets[addr] = socket.socket(type=socket.SOCK_DGRAM)
            own.setblocking(False)
            self.loop.add_reader(own, self.answer, addr)
            self.loop.call_later(FORGET_AFTER_S, self.forget, addr)
        self.active.add(addr)
        way = addr[0], self.target[0]
        self.pass_on(way, data, self.sockets[addr], self.target)

    def answer(self, client: tuple[str, int]) -> None:
        with suppress(OSError):
            data = self.sockets[client].recv(1 << 16)
            self.pass_on((self.target[0], client[0]), data, self.transport, client)

    def pass_on(
        self, way: tuple[str, str], data: bytes, out: Any, to: tuple[str, int]
    ) -> None:
        def send(data: bytes) -> None:
            with suppress(OSError):
                out.sendto(data, to)

        network = self.network
        if way in network.cuts:
            return
        if not self.for_clients:
            network.sent[way[0]] += len(data)
            self.loop.call_later(network.delay(*way), send, data)
            return
        network.sent["datagrams"] += 1
        if network.befalls("replayed"):
            for latest in (0.01, 1, LATEST_COPY_S):
                self.loop.call_later(random.uniform(0, latest), send, data)
        if network.befalls("altered"):
            altered = bytearray(data)
            altered[random.randrange(len(data))] ^= 1
            send(bytes(altered))
        if network.befalls("late"):
            self.loop.call_later(random.expovariate(1), send, data)
        elif not network.befalls("lost"):
            send(data)

    def forget(self, client: tuple[str, int]) -> None:
        if client in self.active:
            self.active.remove(client)
            self.loop.call_later(FORGET_AFTER_S, self.forget, client)
        else:
            with self.sockets.pop(client) as own:
                self.loop.remove_reader(own)


async def main() -> None:
    loop, orders = asyncio.get_running_loop(), asyncio.StreamReader(limit=1 << 22)
    await loop.connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(orders), sys.stdin
    )
    setup = json.loads(await orders.readline())
    network = Network(setup["regions"])
    for ip, port, hidden, for_clients in setup["routes"]:
        route = network, (ip, hidden), for_clients
        await loop.create_server(partial(Accepted, *route), ip, port)
        relay = partial(Datagrams, *route)
        await loop.create_datagram_endpoint(relay, (ip, port))
    network.keep_ticking()
    print("{}", flush=True)
    while line := await orders.readline():
        order = json.loads(line)
        network.cuts = {(a, b) for a, b in order.get("cut", network.cuts)}
        network.weather = order.get("weather", network.weather)
        broken = {(a, b) for a, b in order.get("break", ())}
        for end in list(network.ends):
            if end.way in broken:
                end.snap()
            end.pass_on()
        network.tick()
        stalled = int(network.stalled_until > order.get("since", inf))
        print(json.dumps({**network.sent, "stalled": stalled}), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
