"""Racing a late request against a second try."""

import select
import socket
import threading
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import TypeVar

T = TypeVar("T")


def answers_within(sock: socket.socket, seconds: float) -> bool:
    """So that a request which is on time needs no thread."""
    if not hasattr(select, "poll"):
        return bool(select.select([sock], [], [], seconds)[0])
    waiting = select.poll()
    waiting.register(sock, select.POLLIN)
    return bool(waiting.poll(seconds * 1000))


def race(
    first: Callable[[], T], second: Callable[[], T], after: float
) -> tuple[T, bool]:
    """The outcome of `first`, unless `second` succeeds sooner; and whether it did."""
    original = _begin(first)
    if not wait([original], after).done:
        hedge = _begin(second)
        wait([original, hedge], return_when=FIRST_COMPLETED)
        if not original.done() and not hedge.exception():
            return hedge.result(), True
    return original.result(), False


def _begin(work: Callable[[], T]) -> "Future[T]":
    """Not in a pool, whose threads would keep the program from ending."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:  # noqa: BLE001
            future.set_exception(error)

    try:
        threading.Thread(target=run, daemon=True).start()
    except RuntimeError:
        # Python starts no thread while it exits.
        run()
    return future
