"""The last read-back fails at one refusal, unless the check has itself cut the links."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from testing.independent.cluster import Stuck
from testing.independent.load import CUT_OFF, demand
from testing.independent.record import NO_ANSWER, Call, Record


def read_back(status, message, has_stalled):
    first = Call("get", "red", status=status, message=message)
    ask = AsyncMock(side_effect=[first, Call("get", "red", status=200)])
    cluster = SimpleNamespace(has_stalled=AsyncMock(return_value=has_stalled))
    record = Record()
    asyncio.run(demand(cluster, record, [ask]))
    return ask.await_count, len(record.figures)


@pytest.mark.parametrize(
    "refusal",
    [(503, CUT_OFF, False), (503, "its value is lost", True), (NO_ANSWER, "", True)],
)
def test_one_refusal_fails_it(refusal):
    with pytest.raises(Stuck, match="the calm cluster refused a read"):
        read_back(*refusal)


def test_a_read_that_a_stalled_proxy_cut_off_is_late_and_asked_again():
    assert read_back(503, CUT_OFF, True) == (2, 1)
