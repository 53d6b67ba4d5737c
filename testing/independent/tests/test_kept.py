"""The check of histories passes a right one, and fails each doctored copy of it."""

from dataclasses import replace

import pytest

from testing.independent.kept import check_histories
from testing.independent.record import VaultCall
from testing.independent.verdict import Verdict

# The op, the number asked for, the value, the number answered and the status. One follows the other.
RIGHT = {
    "first": ("write", 0, "a", 1, 200),
    "second": ("write", 1, "b", 2, 200),
    "lost swap": ("write", 1, "x", 0, 400),
    "old": ("read", 1, "a", 1, 200),
    "newest": ("read", 0, "b", 2, 200),
    "delete": ("delete", 2, "", 0, 204),
    "deleted": ("read", 2, "", 0, 404),
    "newest deleted": ("read", 0, "", 0, 404),
    "undelete": ("undelete", 2, "", 0, 204),
    "back": ("read", 2, "b", 2, 200),
    "destroy": ("destroy", 1, "", 0, 204),
    "too late": ("undelete", 1, "", 0, 204),
    "destroyed": ("read", 1, "", 0, 404),
    "unknown": ("write", 0, "c", 0, 504),
    "after it": ("write", 0, "d", 4, 200),
    "applied": ("read", 3, "c", 3, 200),
    **{f"write {n}": ("write", 0, str(n), n, 200) for n in range(5, 13)},
    "last kept": ("read", 3, "c", 3, 200),
    "pushed out": ("read", 2, "", 0, 404),
}
GONE = {"status": 404, "number": 0, "value": ""}
WRONG = {
    "a skipped number": ("write 12", {"number": 14}),
    "a number given twice": ("write 12", {"number": 11}),
    "an ignored cas": ("after it", {"asked": 2}),
    "a cas that held": ("lost swap", {"asked": 2}),
    "a refused write that applied": ("unknown", {"status": 503}),
    "another version's value": ("old", {"value": "b"}),
    "another version": ("old", {"value": "b", "number": 2}),
    "a stale newest": ("newest", {"value": "a", "number": 1}),
    "a lost version": ("old", GONE),
    "a deleted value": ("deleted", {"status": 200, "value": "b", "number": 2}),
    "an undelete that did nothing": ("back", GONE),
    "a destroyed value": ("destroyed", {"status": 200, "value": "a", "number": 1}),
    "too few kept": ("last kept", GONE),
    "too many kept": ("pushed out", {"status": 200, "value": "b", "number": 2}),
}


def broken(which="first", **change):
    calls = {
        key: VaultCall(op, "k", asked, value, number, at, at + 0.5, status)
        for at, (key, (op, asked, value, number, status)) in enumerate(RIGHT.items())
    }
    calls[which] = replace(calls[which], **change)
    verdict = Verdict()
    check_histories(list(calls.values()), verdict)
    return verdict.broken


def test_a_right_history_passes():
    assert not broken()


@pytest.mark.parametrize("case", WRONG)
def test_a_wrong_history_fails(case):
    which, change = WRONG[case]
    assert broken(which, **change)
