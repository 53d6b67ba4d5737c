"""delay.py HOST SECONDS PORT:TARGET...: passes TCP on, and delays each direction by that time. It ends with its standard input."""

import asyncio
import os
import sys
from contextlib import suppress

HOST, DELAY = sys.argv[1], float(sys.argv[2])


async def pump(source, sink):
    loop, queue = asyncio.get_running_loop(), asyncio.Queue()

    async def deliver():
        while (piece := await queue.get())[1]:
            await asyncio.sleep(piece[0] - loop.time())
            sink.write(piece[1])
        sink.close()

    delivery = asyncio.create_task(deliver())
    with suppress(OSError):
        while data := await source.read(1 << 16):
            queue.put_nowait((loop.time() + DELAY, data))
    queue.put_nowait((0, b""))
    await delivery


async def main():
    for port, target in (it.split(":") for it in sys.argv[3:]):

        async def serve(reader, writer, target=target):
            try:
                far_reader, far_writer = await asyncio.open_connection(HOST, target)
            except OSError:
                return writer.close()
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

        await asyncio.start_server(serve, HOST, port)
    print("ready", flush=True)
    await asyncio.to_thread(sys.stdin.read)
    os._exit(0)


asyncio.run(main())
