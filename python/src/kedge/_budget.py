"""The retry budget that a client's threads share, so that an outage brings few retries."""

import threading
import time

_RESERVE = 8.0
_MOST = 256.0
# Earned by each answer, and by each one that took a retry.
_SHARE = 0.1
_PAYBACK = 4.0
_TRICKLE_PER_SECOND = 4.0
_HEDGES_PER_SECOND = 0.2


class Budget:
    def __init__(self, trickle: float = _TRICKLE_PER_SECOND) -> None:
        self._trickle = trickle
        self._balance = _RESERVE
        self._updated = time.monotonic()
        self._lock = threading.Lock()

    @classmethod
    def for_hedges(cls) -> "Budget":
        return cls(_HEDGES_PER_SECOND)

    def earn(self, was_retried: bool) -> None:
        with self._lock:
            self._balance = min(
                _MOST, self._balance + (_PAYBACK if was_retried else _SHARE)
            )

    def spend(self) -> bool:
        with self._lock:
            now = time.monotonic()
            trickled = self._balance + (now - self._updated) * self._trickle
            self._balance = max(self._balance, min(_RESERVE, trickled))
            self._updated = now
            if self._balance < 1:
                return False
            self._balance -= 1
            return True
