"""Carries the links between one cluster's servers, with delays and cuts. hosts.py runs it.

Each line on its input is JSON: the listeners once, and then the rules. It ends with its input.
"""

import asyncio
import json
import socket
import sys
import time
from collections import deque

rules, flows = {}, set()


class Side(asyncio.Protocol):
    """One end of a link. What it receives goes on to `other`, as the rule for `way` allows."""

    def __init__(self, way, other=None, target=None):
        self.way, self.other, self.target = way, other, target
        self.queue, self.timer, self.link, self.free_at = deque(), None, None, 0

    def connection_made(self, link):
        self.link = link
        link.get_extra_info("socket").setsockopt(
            socket.IPPROTO_TCP, socket.TCP_NODELAY, 1
        )
        flows.add(self)
        if self.target:
            self.dialling = asyncio.ensure_future(self.dial())

    async def dial(self):
        back = "-".join(reversed(self.way.split("-")))
        while any(rules.get(it, {}).get("cut") for it in (self.way, back)):
            if self.link.is_closing():
                return flows.discard(self)
            await asyncio.sleep(0.05)
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(
                lambda: Side(back, self), *self.target
            )
        except OSError:
            return self.link.abort(), flows.discard(self)
        self.pump()

    def data_received(self, data):
        rule, now = rules.get(self.way, {}), time.monotonic()
        self.free_at = max(self.free_at, now) + (
            len(data or b"") / rule["rate"] if rule.get("rate") else 0
        )
        self.queue.append((self.free_at + rule.get("delay", 0), data))
        self.timer or self.pump()

    def connection_lost(self, _):
        self.data_received(None)

    def pump(self):
        self.timer and self.timer.cancel()
        self.timer = None
        while self.queue and self.other and not rules.get(self.way, {}).get("cut"):
            if (wait := self.queue[0][0] - time.monotonic()) > 0.0003:
                self.timer = asyncio.get_running_loop().call_later(wait, self.pump)
                return
            if (data := self.queue.popleft()[1]) is None:
                self.other.link.close(), flows.discard(self)
            elif not self.other.link.is_closing():
                self.other.link.write(data)


async def main():
    global rules
    loop, lines = asyncio.get_running_loop(), asyncio.StreamReader(limit=1 << 22)
    await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    host, listeners = json.loads(await lines.readline())
    servers = [
        await loop.create_server(
            lambda way=way, to=to: Side(way, target=(host, to)), host, port
        )
        for port, way, to in listeners
    ]
    print(len(servers), flush=True)
    while line := await lines.readline():
        rules = json.loads(line)
        for flow in list(flows):
            flow.pump()


asyncio.run(main())
