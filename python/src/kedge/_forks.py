"""What a forked child must not share with its parent: sockets, locks and threads."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")
Process = tuple[int, int]

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def this_process() -> Process:
    """A fork from C may run no hook, and a later process may get an ancestor's id."""
    return os.getpid(), _forks


class PerProcess(Generic[T]):
    """It takes no lock, which a fork could leave held. So `make` may run twice, and one result counts."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values: dict[Process, T] = {}

    def get(self) -> T:
        process = this_process()
        if process in self._values:
            return self._values[process]
        return self._values.setdefault(process, self._make())
