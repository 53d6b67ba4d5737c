"""The judge of clients' answers on made-up records, and a short run on a real cluster."""

import asyncio
import os
import subprocess
from dataclasses import replace

import pytest

from testing.independent.answers.__main__ import parse, run
from testing.independent.answers.judge import PROMISES, judge
from testing.independent.answers.story import (
    OK,
    SHELF,
    UNKNOWN,
    Read,
    Story,
    Watch,
    Write,
    digest,
)
from testing.independent.cluster import ROOT

KEDGE = os.environ.get("KEDGE_BINARY", str(ROOT / "target/debug/kedge"))
CERT, TOKEN, KEY = "shelf/a/g/certificate", "shelf/b/g/token", "shelf/z/g/key"
FILLER = {"shelf/m0/0": "x", "shelf/m0/1": "y"}


def timed(kind, sent, **fields):
    usual = {"client": "library", "scene": "", "outcome": OK}
    return kind(sent=sent, ended=sent + 5, **usual | fields)


FIRST = timed(
    Write, 10, entries={CERT: "1", TOKEN: "1", KEY: "1"}, receipt="a", version=4
)
SECOND = timed(
    Write, 20, entries={CERT: "2", TOKEN: None, KEY: "2"}, receipt="b", version=8
)
DOUBTFUL = replace(SECOND, outcome=UNKNOWN, version=0)
OLD = {CERT: ("1", 1), TOKEN: ("1", 2), KEY: ("1", 3)}
NEW = {CERT: ("2", 5), KEY: ("2", 7)}
EVENTS = [(CERT, 5, False), (TOKEN, 6, True), (KEY, 7, False)]


def read(shown, sent=21, **fields):
    usual = {"prefix": SHELF, "filler": digest(FILLER)}
    return timed(Read, sent, shown=shown, **usual | fields)


def broken(*reads, second=SECOND, applied=(8,), **more):
    receipts = {"a": [4], "b": [*applied]}
    story = Story(FILLER, [FIRST, second], [*reads], receipts=receipts, **more)
    return set(judge(story).broken)


def test_a_read_beside_a_write_may_show_either_side():
    assert broken(read(OLD), read(NEW), read({}, 9)) == set()


@pytest.mark.parametrize(
    ("outcome", "version", "applied", "is_true"),
    [
        (OK, 8, [], False),
        (OK, 8, [12], False),
        (OK, 8, [12, 8], False),
        ("overloaded", 0, [], True),
        ("overloaded", 0, [8], False),
        ("unavailable", 0, [8], False),
        (UNKNOWN, 0, [], True),
        (UNKNOWN, 0, [8], True),
        (UNKNOWN, 0, [12, 8], False),
    ],
)
def test_an_outcome_must_fit_the_receipt(outcome, version, applied, is_true):
    second = replace(SECOND, outcome=outcome, version=version)
    assert broken(second=second, applied=applied) == (
        set() if is_true else {"outcomes"}
    )


@pytest.mark.parametrize(
    "shown",
    [
        OLD | {KEY: NEW[KEY]},
        OLD | NEW,
        {CERT: NEW[CERT]},
        {CERT: OLD[CERT], KEY: OLD[KEY]},
    ],
)
def test_a_part_of_a_write_is_caught(shown):
    files = {name: (value, None) for name, (value, _) in shown.items()}
    assert broken(read(shown)) == broken(read(files, may_lag=True)) == {"together"}


def test_a_value_that_nobody_stored_is_caught():
    assert broken(read({CERT: ("2", 5)}, prefix=CERT, filler="")) == set()
    for wrong in [("", 5), ("2", 1), ("1", 5)]:
        assert broken(read({CERT: wrong}, prefix=CERT, filler="")) == {"values"}
    assert broken(read(NEW), second=DOUBTFUL, applied=[]) == {"values"}
    assert broken(read(NEW, filler=digest({"shelf/m0/0": "x"}))) == {"values"}
    assert broken(read(NEW, 12)) == {"together"}


def test_an_old_read_is_caught():
    assert broken(read(OLD, 30)) == broken(read({})) == {"current"}
    assert broken(read(OLD, 30), second=DOUBTFUL) == set()
    assert broken(read(NEW, client="other"), read(OLD, 30), second=DOUBTFUL) == {
        "current"
    }


def test_a_cache_may_lag_behind_others_but_not_behind_its_own_client():
    cached = read(OLD, 30, client="agent", may_lag=True)
    assert broken(cached) == set()
    assert broken(cached, second=replace(SECOND, client="agent")) == {"current"}
    assert broken(cached, read(NEW, client="agent")) == {"current"}


def test_a_watch_tells_each_change_once_and_in_order():
    cert, token, key = EVENTS
    assert broken(watches=[Watch("library", 4, EVENTS)]) == set()
    for events in (
        [cert, key],
        [cert, cert],
        [token, cert],
        [*EVENTS, key],
        [cert, (TOKEN, 6, False)],
        [cert, (TOKEN, 5, True)],
        [(CERT, 9, False)],
    ):
        assert broken(watches=[Watch("library", 4, events)]) == {"watch"}


def test_only_documented_errors_pass():
    invalid = replace(DOUBTFUL, outcome="invalid")
    assert broken(second=invalid, applied=[], raised=22) == set()
    assert broken(second=invalid, applied=[], raised=2) == {"errors"}
    assert broken(read({}, outcome=UNKNOWN)) == {"errors"}
    assert broken(watches=[Watch("python", 4, outcome="KeyError")]) == {"errors"}


def test_what_does_not_end_is_told_apart_from_a_wrong_answer():
    assert judge(Story(needs=[("a read", False)])).exit_code() == 2
    assert judge(Story(writes=[FIRST])).exit_code() == 1


def upgrade():
    """From 0.7.0, unless this copy has no history. `./test` then says so, and fails in CI."""
    has_it = ["git", "cat-file", "-e", "258fb042"]
    if subprocess.run(has_it, cwd=ROOT, check=False).returncode:
        return []
    build = [ROOT / "testing/build-release", "258fb042"]
    return ["--upgrade-from", subprocess.check_output(build, text=True).strip()]


def test_no_client_is_told_anything_false(tmp_path_factory):
    quick = "--seed 1 --seconds 1.5 --writers 3 --cuts 3 --small-secrets 0 --one-region"
    scenes = "--scenes steady cuts lossy slow"
    options = parse(["--kedge", KEDGE, *quick.split(), *scenes.split(), *upgrade()])
    story = asyncio.run(run(options, tmp_path_factory.mktemp("answers")))
    verdict = judge(story)
    # On two busy cores an answer may be late, but never wrong.
    assert verdict.exit_code() != 1, str(verdict)
    assert all(verdict.checked[each] for each in PROMISES), str(verdict)
    clients = {"library", "python", "command", "agent"}
    for calls in (story.reads, story.writes):
        assert clients <= {it.client for it in calls if it.outcome == OK}
    assert clients == {it.client for it in story.watches if it.events}
