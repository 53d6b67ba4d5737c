"""Reading many pages in few round trips, as the Rust library does.

A listing lets the client guess where pages start. A wrong guess costs time, and never a secret.
"""

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextvars import copy_context
from typing import Any

from ._errors import KedgeError, TooOld

Page = dict[str, Any]

_AT_ONCE = 8
_FULL_PAGE = 1000
_LONGEST_LISTING = 20_000
# How often a read that has been overtaken moves on to a later moment, before it starts anew.
_CATCH_UPS = 8


def ahead(
    first: Page,
    read_after: Callable[[str], Page],
    list_after: Callable[[str, int], list[str]],
) -> Iterator[Page]:
    """The pages that follow `first`, with no gap and no overlap, until the last or an error."""
    end, size = first["next"], len(first["secrets"])
    with ThreadPoolExecutor(_AT_ONCE) as pool:
        while end is not None:
            # Pages that are full by their bytes vary, and an overlap costs less than a gap.
            stride = size if size == _FULL_PAGE else max(size - size // 8, 1)
            try:
                names = list_after(end, min(4 * _AT_ONCE * stride, _LONGEST_LISTING))
                starts = deque([end, *names][::stride])
                asked: deque[tuple[str, Future[Page]]] = deque()
                while end is not None and (starts or asked):
                    while starts and len(asked) < _AT_ONCE:
                        start = starts.popleft()
                        # The context has the request's id.
                        answer = pool.submit(copy_context().run, read_after, start)
                        asked.append((start, answer))
                    start, answer = asked.popleft()
                    if start > end:
                        break
                    page = answer.result()
                    size = len(page["secrets"])
                    yield (page := _after(page, end))
                    end = page["next"]
            except (KedgeError, RuntimeError):
                # Such as the app's rate, which pages that go together would only use up sooner.
                # Or Python starts no more threads, as once the main one has ended.
                return


def overlays(first: int, last: int, read: Callable[[Page], Page]) -> Iterator[Page]:
    """What to lay over pages from between these versions, so that no write shows in part."""
    for _ in range(_CATCH_UPS):
        try:
            yield read({"batched_after": first})
            return
        except TooOld:
            span, after = [first, last], None
        first, has_more = last, first < last
        while has_more:
            yield (page := read({"changed": span, "after": after}))
            last, after = max(last, page["version"]), page["next"]
            has_more = after is not None
        if first == last:
            return
    raise TooOld("the values that it needs are not kept for long enough")


def _after(page: Page, end: str) -> Page:
    return {
        "secrets": [it for it in page["secrets"] if it["name"] > end],
        "missing": [name for name in page["missing"] if name > end],
        "next": page["next"] and max(page["next"], end),
        "version": page["version"],
    }
