"""The judge of disasters allows a loss only where the trust model or the admin does."""

from dataclasses import replace
from math import inf

import pytest

from testing.independent.disasters.judge import judge
from testing.independent.disasters.story import Acceptance, Disaster
from testing.independent.record import Call, Record

FORGOTTEN = {"registry_forgot": True, "nodes_forgot": True}


def call(op, name, at, status=200, **fields):
    return Call(op, "red", name, sent=at, ended=at + 0.1, status=status, **fields)


def put(name, at, version, **fields):
    return call("put", name, at, version=version, value=name, **fields)


def state(*puts, at=100, via="node-0"):
    listed = [(each.name, each.version) for each in puts]
    values = [each.value for each in puts]
    return call("batch", "", at, listed=listed, values=values, via=via)


def broken(calls, *later, **story):
    disaster = Disaster(10, mended=99, end=101, **story)
    return set(judge(Record(calls=calls), [disaster, *later]).broken)


def accepted(after, witnesses=0):
    return {"acceptances": [Acceptance(50, after, witnesses)]}


A, B = put("a", 1, 1), put("b", 2, 2)


@pytest.mark.parametrize(
    "story, is_allowed",
    [
        ({}, False),
        ({"nodes_forgot": True}, False),
        ({"registry_forgot": True}, False),
        (FORGOTTEN, True),
        ({**FORGOTTEN, "witnessed": 95}, False),
        (accepted(1), True),
        (accepted(2), False),
        (accepted(inf), False),
        (accepted(1, witnesses=1), False),
        ({"registry_forgot": True, **accepted(inf)}, True),
        ({"registry_forgot": True, **accepted(2)}, False),
    ],
)
def test_a_write_that_is_gone_at_the_end(story, is_allowed):
    assert broken([A, B, state(A, B)], **story) == set()
    assert broken([A, B, state(A)], **story) == (set() if is_allowed else {"P2"})


@pytest.mark.parametrize("at, due", [(25, set()), (31, {"P2"})])
def test_old_values_end_once_a_witness_has_run_for_a_while(at, due):
    calls = [A, call("get", "a", at, 404), state(A)]
    assert broken(calls, witnessed=20, **FORGOTTEN) == due


def test_a_rollback_excuses_no_loss_of_a_later_write():
    assert broken([put("a", 20, 1), state()], **FORGOTTEN) == {"P2"}


def test_a_lost_write_stays_lost():
    calls = [A, state(), state(A, at=200)]
    second = Disaster(110, mended=199, end=201)
    assert broken(calls, second, **accepted(0)) == {"P2"}


@pytest.mark.parametrize("witnessed, due", [(inf, set()), (110, {"P2"})])
def test_a_lost_write_returns_only_if_no_server_remembers_its_loss(witnessed, due):
    calls = [A, state(), state(A, at=200)]
    second = Disaster(110, mended=199, end=201, witnessed=witnessed, **FORGOTTEN)
    assert broken(calls, second, **accepted(0)) == due


def test_no_rollback_lets_an_agent_go_on_behind_itself():
    calls = [replace(A, via="agent"), call("get", "a", 20, 404, via="agent"), state()]
    assert broken(calls, **FORGOTTEN) == {"P2"}


def test_no_rollback_gives_a_version_twice():
    again = put("b", 20, 1)
    assert broken([A, again, state(again)], **FORGOTTEN) == {"versions"}


def test_a_revocation_stays():
    calls = [call("derive", "", 20, client="thief"), state()]
    assert broken(calls, revoked={"thief": 1}) == {"P3"}


def test_nodes_agree_at_the_end():
    unknown = replace(A, status=504)
    assert broken([unknown, state(A), state(via="node-1")]) == {"P2"}


def test_a_page_has_all_of_a_write_of_several_or_none():
    parts = [replace(each, status=504, together="w") for each in (A, B)]
    assert broken([*parts, state(A, B)]) == broken([*parts, state()]) == set()
    assert broken([*parts, state(A)]) == {"together"}
