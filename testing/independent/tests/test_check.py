"""The checker passes a right record, and fails each doctored copy of it under the right promise."""

from dataclasses import replace
from math import inf

import pytest

from testing.independent.__main__ import leaks
from testing.independent.check import check
from testing.independent.load import MARK
from testing.independent.record import (
    Bar,
    Call,
    Crowd,
    Duty,
    Figure,
    Login,
    Record,
    Sample,
    Silence,
    Span,
    Stream,
    Traffic,
    Trail,
    Undone,
)

CODES = {
    403: "forbidden",
    404: "not_found",
    409: "idempotency_key_reused",
    412: "version_mismatch",
    503: "unavailable",
    504: "outcome_unknown",
}
# What is due, planned and latest; what two nodes show; the action; whether it is lost, and that must be said.
UNDONE = {
    "restored": ("old", "bad", "bad", ["old", "old"], "restore", False, True),
    "hidden": ("", "bad", "bad", ["", ""], "hide", False, True),
    "contested": ("old", "bad", "new", ["new", "new"], "left_alone", False, True),
    "too old": ("old", "bad", "bad", ["bad", "bad"], "lost", True, True),
    "untouched": ("old", "old", "old", ["old", "old"], "", False, True),
}


def call(at, op, status=200, version=0, name="k", app="red", via="node-0", **more):
    code = CODES.get(status, "")
    return Call(
        op, app, name, "client", via, at, at + 0.5, status, code, version, **more
    )


def put(at, value, status=200, version=0, **more):
    return call(at, "put", status, version, value=value, write=value, **more)


def right():
    calls = {
        "empty": call(0, "get", 404),
        "create": put(1, "a", 200, 1, if_absent=True),
        "swap": put(2, "b", 200, 2, if_match=1, idempotency_key="b"),
        "overlap": call(2.2, "get", 200, 1, value="a"),
        "repeat": put(3, "b", 200, 2, if_match=1, idempotency_key="b"),
        "reuse": put(3, "b!", 409, must_refuse=409),
        "read": call(3, "get", 200, 2, value="b"),
        "previous": call(3, "previous", 200, 1, value="a"),
        "early list": call(3, "list", 200, 2, name="", listed=[("k", 2)]),
        "history": call(3, "history", 200, 2, writers=[(2, "client"), (1, "client")]),
        "old version": call(3, "version", 200, 1, wanted=1, value="a"),
        "outside a role": call(3, "get", 403, must_refuse=403),
        "lost swap": put(4, "c", 412, if_match=1),
        "refused": put(4, "d", 503),
        "read-only": put(4, "e", 403, must_refuse=403),
        "unknown": put(5, "f", 504),
        "not yet": call(6, "get", 200, 2, value="b"),
        "applied late": call(7, "get", 200, 3, value="f"),
        "list": call(8, "list", 200, 3, name="", listed=[("k", 3)]),
        "unknown delete": call(9, "delete", 504, write="g"),
        "gone": call(10, "get", 404),
        "brief": put(11, "h", 200, 5, ttl=3),
        "alive": call(13, "get", 200, 5, value="h"),
        "expired": call(14, "get", 404),
        "blue": put(15, "i", 200, 7, app="blue"),
        "pair": put(18, "l", 200, 11, name="p/1"),
        "second": put(19, "m", 200, 12, name="p/2"),
        "batch": call(
            19.2, "batch", 200, 11, name="p/", listed=[("p/1", 11)], values=["l"]
        ),
        "named batch": call(
            20,
            "batch",
            200,
            12,
            names=["p/1", "p/2", "p/3"],
            listed=[("p/1", 11), ("p/2", 12)],
            values=["l", "m"],
            missing=["p/3"],
        ),
        "backup": call(
            20,
            "backup",
            200,
            names=["p/1", "p/2"],
            listed=[("p/1", 11), ("p/2", 12)],
            values=["l", "m"],
        ),
        "barred": replace(put(21, "n", 504, name="p/4"), client="thief"),
        "never applied": call(22, "get", 404, name="p/4"),
        "key": call(16, "derive", keys=[("p", "", 16, "01" * 16)]),
        "same key": call(17, "derive", keys=[("p", "", 16, "01" * 16)]),
        "blue key": call(17, "derive", app="blue", keys=[("p", "", 16, "02" * 16)]),
        "generation": call(
            17, "numbered", 200, 1, wanted=1, keys=[("p", "", 16, "03" * 16)]
        ),
        "newest": call(19, "newest", 200, 1, keys=[("p", "", 16, "03" * 16)]),
        "hmac": call(19, "hmac", 200, 2, keys=[("p", "", 16, "04" * 16)]),
        "revoked": call(31, "get", 503, via="node-1"),
        "cut off": call(41, "get", 503, via="node-2"),
        "destroyed key": call(71, "hmac", 404),
        "no majority": put(51, "j", 504, name="other"),
    }
    kinds = ["put", "put", "put", "delete", "put", "delete"]
    times = [1.6, 2.6, 7.6, 10.6, 11.6, 14.6]
    events = [(at, kind, n, "k") for n, (at, kind) in enumerate(zip(times, kinds), 1)]
    record = Record(
        streams=[
            Stream("red", "", 0, via="node-1", events=events[:3]),
            Stream("red", "", 3, events=[*events[3:], (60, "heartbeat", 9, "")]),
            Stream("blue", "", 0, events=[(16, "put", 7, "k")]),
        ],
        bars=[Bar(20.5, 25, ["thief"])],
        trails=[
            Trail(
                11,
                [
                    ("red", "put", "k", 5, "client"),
                    ("blue", "put", "k", 7, "client"),
                    ("red", "put", "p/1", 11, "client"),
                    ("red", "put", "p/2", 12, "client"),
                ],
                command,
                [("login", "", "from here: too old"), ("login", "pod", "from here")],
            )
            for command in ("find", "export")
        ],
        logins=[Login("login", "", "kedge: too old"), Login("login", "pod")],
        undone=[Undone("rollback", name, *each) for name, each in UNDONE.items()],
        silences=[
            Silence("P3", "revoked", 30, 99, ["node-1"], ordered=20),
            Silence("rotation", "rotated", 18, 99, ops=["newest"], below=1),
            Silence("named keys", "rotated", 18, 99, ops=["hmac"], below=2),
            Silence("destroyed", "destroyed", 70, 99, clients=["client"]),
            Silence("P4", "cut off", 40, 45, ["node-2"]),
            Silence("P2", "no majority", 50, 55, ops=["put", "delete"]),
        ],
        samples=[Sample("node-1", at, "hash", 9, "get=9") for at in (30, 31)],
        duties=[
            Duty("P6 pace", "a crowd", 0.5, 3, ["node-0"], ["put"], 1.5),
            Duty("damage", "damage", 16, 18, ["node-0"], ["derive"], 2, 1),
            Duty("fail-over", "bad links", 6, 8, ["node-0"], ["get"], 1.2),
        ],
        figures=[
            Figure("status", "SAFE verdicts", 0, most=0),
            Figure("damage", "counted", 3, least=1),
            Figure("fail-over", "seconds", 1, most=4),
            Figure("login", "bad tokens that logged in", 0, most=0),
            Figure("datagrams", "refused", 9, least=1),
            Figure("custody", "one admin's order exits with", 8, least=1),
        ],
        crowds=[Crowd(35, 9, [7, 4, 4, *[2] * 10, *[0] * 37])],
        traffic=[
            Traffic(what, [5000, *[each] * (size - 1)])
            for what in ("idle", "for a write")
            for size, each in ((15, 1000), (50, 1100))
        ],
    )
    return calls, record


def judged(calls, record):
    record.calls = list(calls.values())
    return check(record)


def test_a_right_record_passes_also_after_saving(tmp_path):
    calls, record = right()
    verdict = judged(calls, record)
    assert verdict.exit_code() == 0, str(verdict)
    record.save(tmp_path / "record.json")
    assert str(check(Record.load(tmp_path / "record.json"))) == str(verdict)


WRONG_ANSWERS = {
    "a stale history": (
        "history",
        "history",
        {"version": 1, "writers": [(1, "client")]},
    ),
    "a short history": ("history", "history", {"writers": [(2, "client")]}),
    "a history from before a delete": (
        "history",
        "history",
        {
            "sent": 12,
            "ended": 13,
            "version": 5,
            "writers": [(5, "client"), (3, "client")],
        },
    ),
    "another writer": (
        "history",
        "history",
        {"writers": [(2, "thief"), (1, "client")]},
    ),
    "no writer": ("history", "history", {"writers": [(2, ""), (1, "client")]}),
    "another version than was named": (
        "history",
        "old version",
        {"version": 2, "value": "b"},
    ),
    "an old version with another's value": ("P2", "old version", {"value": "b"}),
    "a refusal that shows which names exist": (
        "roles",
        "outside a role",
        {"status": 404, "code": "not_found"},
    ),
    "a read outside a role": (
        "roles",
        "outside a role",
        {"status": 200, "version": 2, "value": "b"},
    ),
    "a backup without an earlier write": (
        "backup",
        "backup",
        {"listed": [("p/1", 11)], "missing": ["p/2"]},
    ),
    "a backup of no one moment": (
        "backup",
        "backup",
        {
            "sent": 2,
            "names": ["k", "p/2"],
            "listed": [("k", 2), ("p/2", 12)],
            "values": ["b", "m"],
        },
    ),
    "another generation than was named": ("rotation", "generation", {"wanted": 2}),
    "a new generation for a plain derive": (
        "P1",
        "key",
        {"version": 1, "keys": [("p", "", 16, "03" * 16)]},
    ),
    "two keys in one generation": (
        "P1",
        "newest",
        {"keys": [("p", "", 16, "05" * 16)]},
    ),
    "a generation with the last one's key": ("P1", "newest", {"version": 2}),
    "an old generation as the newest": (
        "rotation",
        "newest",
        {"version": 0, "keys": [("p", "", 16, "01" * 16)]},
    ),
    "a named key's old version": ("named keys", "hmac", {"version": 1}),
    "a destroyed key's use": (
        "destroyed",
        "destroyed key",
        {"status": 200, "version": 2},
    ),
    "a stale read": ("P2", "read", {"version": 1, "value": "a"}),
    "a lost write": ("P2", "read", {"status": 404, "code": "not_found"}),
    "the previous value for a damaged one": ("P2", "read", {"value": "a"}),
    "a paced write that applied": (
        "errors",
        "unknown",
        {"status": 429, "code": "overloaded"},
    ),
    "a write that applied twice": ("idempotency", "repeat", {"version": 8}),
    "a value that nobody wrote": ("P2", "read", {"value": "?"}),
    "a read from the future": (
        "P2",
        "empty",
        {"status": 200, "version": 1, "value": "a"},
    ),
    "a deleted value is back": ("P2", "alive", {"version": 3, "value": "f"}),
    "an acknowledgement by a minority": (
        "P2",
        "no majority",
        {"status": 200, "version": 10},
    ),
    "a 503 that applied": ("errors", "unknown", {"status": 503, "code": "unavailable"}),
    "a 503 that deleted": (
        "errors",
        "unknown delete",
        {"status": 503, "code": "unavailable"},
    ),
    "a 504 for a read": (
        "errors",
        "cut off",
        {"status": 504, "code": "outcome_unknown"},
    ),
    "a wrong code": ("errors", "refused", {"code": "overloaded"}),
    "an ignored condition": ("conditions", "swap", {"if_match": 9}),
    "a condition that held": ("conditions", "lost swap", {"if_match": 2}),
    "a second answer": ("idempotency", "repeat", {"status": 412, "version": 0}),
    "a reused key": ("idempotency", "reuse", {"status": 200, "version": 8}),
    "a falling version": ("versions", "no majority", {"status": 200, "version": 0}),
    "a version given twice": ("versions", "no majority", {"status": 200, "version": 2}),
    "the current value as the previous": (
        "previous",
        "previous",
        {"version": 2, "value": "b"},
    ),
    "a stale list": ("lists", "list", {"listed": [("k", 2)], "version": 2}),
    "an incomplete list": ("lists", "early list", {"listed": []}),
    "a list behind its version": ("lists", "list", {"version": 4}),
    "a stale batch": (
        "batches",
        "named batch",
        {"version": 11, "listed": [("p/1", 11)], "missing": ["p/2", "p/3"]},
    ),
    "a batch behind its version": ("batches", "batch", {"version": 12}),
    "a batch that hides what it misses": ("batches", "named batch", {"missing": []}),
    "a batch with another's value": ("P2", "batch", {"values": ["?"]}),
    "a revoked client's write that applied unanswered": (
        "barred",
        "never applied",
        {"status": 200, "version": 13, "value": "n"},
    ),
    "another app's value": ("isolation", "alive", {"value": "i"}),
    "another app's key": (
        "isolation",
        "blue key",
        {"keys": [("p", "", 16, "01" * 16)]},
    ),
    "a write by a reader": ("read-only", "read-only", {"status": 200, "version": 8}),
    "an early expiry": ("lifetimes", "brief", {"ttl": 4}),
    "two keys": ("P1", "same key", {"keys": [("p", "", 16, "03" * 16)]}),
    "a key that starts another": (
        "P1",
        "same key",
        {"keys": [("p", "", 32, "01" * 32)]},
    ),
    "a revoked node's answer": ("P3", "revoked", {"status": 404, "code": "not_found"}),
    "a minority's answer": ("P4", "cut off", {"status": 404, "code": "not_found"}),
}


@pytest.mark.parametrize("case", WRONG_ANSWERS)
def test_a_wrong_answer_fails(case):
    promise, which, change = WRONG_ANSWERS[case]
    calls, record = right()
    calls[which] = replace(calls[which], **change)
    verdict = judged(calls, record)
    assert promise in verdict.broken, str(verdict)
    assert verdict.exit_code() == 1


WRONG_RECORDS = {
    "a gap": ("watch", lambda r: r.streams[0].events.pop(1)),
    "a gap before a heartbeat": ("watch", lambda r: r.streams[1].events.pop(1)),
    "disorder": ("watch", lambda r: r.streams[0].events.reverse()),
    "an event from before the start": (
        "watch",
        lambda r: setattr(r.streams[1], "after", 4),
    ),
    "another app's event": (
        "isolation",
        lambda r: r.streams[0].events.append((16, "put", 7, "k")),
    ),
    "a revoked node's event": (
        "P3",
        lambda r: r.streams[0].events.append((31, "heartbeat", 3, "")),
    ),
    "a block at a revoked node": ("P3", lambda r: setattr(r.samples[1], "height", 10)),
    "two secrets": ("P5", lambda r: setattr(r.samples[1], "secret_hash", "other")),
    "a write without a record": ("audit", lambda r: r.trails[0].records.pop()),
    "a record without its instance": (
        "audit",
        lambda r: r.trails[0].records.append(("red", "put", "k", 5, "")),
    ),
    "a write that is not exported": ("audit", lambda r: r.trails[1].records.pop()),
    "a write that is exported twice": (
        "audit",
        lambda r: r.trails[1].records.append(r.trails[1].records[0]),
    ),
    "a login without a record": ("audit", lambda r: r.trails[1].logins.pop()),
    "two logins with one record": ("audit", lambda r: r.logins.append(r.logins[1])),
    "a refusal with another's record": (
        "audit",
        lambda r: setattr(r.logins[0], "refusal", "kedge: forged"),
    ),
    "one admin's order": ("custody", lambda r: setattr(r.figures[5], "value", 0)),
    "a majority that stops": (
        "goes on",
        lambda r: r.duties.append(Duty("goes on", "", 40, 45, ["node-0"], ["get"], 3)),
    ),
    "a leak": ("sealed", lambda r: r.leaks.append("server.log")),
    "one holder for a region": (
        "P6",
        lambda r: setattr(r.crowds[0], "seals", [12, 12, 11, *[0] * 47]),
    ),
    "one holder for a region, hidden by the repeats that it caused": (
        "P6",
        lambda r: setattr(r.crowds[0], "seals", [12, *[4] * 14, *[0] * 35]),
    ),
    "one holder for all, among three repeats each": (
        "P6",
        lambda r: setattr(r.crowds[0], "seals", [35, *[7, 8] * 7, *[0] * 35]),
    ),
    "joiners that nobody sealed for": ("P6", lambda r: r.crowds[0].seals.pop(0)),
    "a storm of repeats": (
        "P6 pace",
        lambda r: setattr(r.crowds[0], "seals", [3] * 50),
    ),
    "a slow crowd": ("P6 pace", lambda r: setattr(r.crowds[0], "seconds", 61)),
    "a pause in writes": ("P6 pace", lambda r: setattr(r.duties[0], "start", -1)),
    "a sequencer that sends to all": (
        "P7",
        lambda r: setattr(r.traffic[3], "nodes", [16000, *[1100] * 49]),
    ),
    "idle gossip among all": (
        "P7",
        lambda r: setattr(r.traffic[1], "nodes", [3300] * 50),
    ),
    "traffic that went uncounted": (
        "P7",
        lambda r: setattr(r.traffic[1], "nodes", [0] * 50),
    ),
    "SAFE without an authority": (
        "status",
        lambda r: setattr(r.figures[0], "value", 1),
    ),
    "a bad token's login": ("login", lambda r: setattr(r.figures[3], "value", 1)),
    "no refused copy": ("datagrams", lambda r: setattr(r.figures[4], "value", 0)),
    "uncounted damage": ("damage", lambda r: setattr(r.figures[1], "value", 0)),
    "a leader that stays": (
        "fail-over",
        lambda r: setattr(r.figures[2], "value", float("inf")),
    ),
}


@pytest.mark.parametrize("case", WRONG_RECORDS)
def test_a_wrong_watch_sample_or_measurement_fails(case):
    promise, doctor = WRONG_RECORDS[case]
    calls, record = right()
    doctor(record)
    assert promise in judged(calls, record).broken


@pytest.mark.parametrize(
    ("promise", "which"), [("damage", "same key"), ("fail-over", "not yet")]
)
def test_a_refusal_where_service_must_go_on_fails(promise, which):
    calls, record = right()
    calls[which] = replace(
        calls[which], status=503, code="unavailable", version=0, value=""
    )
    verdict = judged(calls, record)
    assert list(verdict.broken) == [promise]
    assert verdict.exit_code() == 2


@pytest.mark.parametrize(
    ("which", "change"),
    [
        ("restored", {"shown": ["old", "bad"]}),
        ("restored", {"shown": ["bad", "bad"], "action": "lost"}),
        ("restored", {"shown": ["", ""], "action": "failed"}),
        ("restored", {"shown": ["bad", "bad"], "action": "", "must_say": False}),
        ("hidden", {"shown": ["bad", "bad"]}),
        ("contested", {"shown": ["old", "old"], "action": "restore"}),
        ("contested", {"action": "restore"}),
        ("too old", {"action": ""}),
        ("too old", {"shown": ["", ""], "action": "hide"}),
        ("untouched", {"action": "restore"}),
    ],
)
def test_a_rollback_that_does_or_says_the_wrong_thing_fails(which, change):
    calls, record = right()
    record.undone = [replace(Undone("rollback", which, *UNDONE[which]), **change)]
    assert "rollback" in judged(calls, record).broken


@pytest.mark.parametrize(
    ("at", "via", "tells_time", "broken"),
    [
        (47, "node-2", True, []),
        (47, "node-2", False, ["P4"]),
        (48, "node-2", True, ["P4"]),
        (30, "node-1", True, ["P3"]),
    ],
)
def test_a_derive_that_tells_the_time_has_a_lease_and_no_more(
    at, via, tells_time, broken
):
    calls, record = right()
    record.silences.append(Silence("P4", "a long cut", 40, 50, ["node-2"]))
    calls["leased"] = replace(
        calls["key"], sent=at, ended=at, via=via, tells_time=tells_time
    )
    assert list(judged(calls, record).broken) == broken


def test_one_noisy_measurement_of_traffic_is_no_growth():
    calls, record = right()
    record.traffic.append(Traffic("idle", [9000] * 50))
    assert not judged(calls, record).broken


def test_a_read_may_not_go_back_behind_another_while_the_write_is_open():
    calls, record = right()
    calls["swap"].ended = 4
    calls["overlap"] = call(2.1, "get", 200, 2, value="b")
    assert judged(calls, record).exit_code() == 0
    calls["back"] = replace(call(2.7, "get", 200, 1, value="a"), ended=2.8)
    record.streams[0].events[1] = (4, "put", 2, "k")
    assert "P2" in judged(calls, record).broken


def test_a_batch_from_two_moments_fails_though_each_secret_was_so_meanwhile():
    calls, record = right()
    slow = replace(calls["batch"], sent=17, version=9)
    calls["batch"] = slow
    record.streams[1].events += [(61, "put", 11, "p/1"), (61, "put", 12, "p/2")]
    assert judged(calls, record).exit_code() == 0
    calls["batch"] = replace(slow, listed=[("p/2", 12)], values=["m"])
    assert list(judged(calls, record).broken) == ["batches"]


def test_a_restored_client_may_be_served_again():
    calls, record = right()
    record.streams[0].events.append((100, "heartbeat", 3, ""))
    record.samples += [Sample("node-1", at, "hash", at, "") for at in (100, 101)]
    calls["back"] = call(100, "get", 404, via="node-1")
    assert judged(calls, record).exit_code() == 0


@pytest.mark.parametrize(
    ("height", "answers", "deaf_since", "broken"),
    [
        (10, "get=9", inf, []),
        (11, "get=9", inf, ["P3"]),
        (9, "get=10", 18, []),
        (9, "get=11", 18, ["P3"]),
        (9, "get=10", inf, ["P3"]),
    ],
)
def test_a_revoked_node_ends_only_what_the_network_had_held(
    height, answers, deaf_since, broken
):
    calls, record = right()
    silence = next(it for it in record.silences if it.ordered and it.vias)
    silence.ordered, silence.deaf_since = 19, deaf_since
    calls["held"] = call(18.5, "get", 503, via="node-1")
    record.samples.append(Sample("node-0", 30, "hash", 10, ""))
    record.samples += [Sample("node-1", at, "hash", height, answers) for at in (32, 33)]
    assert list(judged(calls, record).broken) == broken


def test_a_node_whose_data_is_gone_has_no_lease_for_a_derive_that_tells_the_time():
    calls, record = right()
    record.silences.append(
        Silence("P4", "rolled back", 16, 18, ["node-0"], spares_leases=False)
    )
    for each in calls.values():
        each.tells_time = True
    assert "P4" in judged(calls, record).broken


def test_one_unknown_write_explains_only_one_change():
    calls, record = right()
    calls["brief"].ttl = 0
    assert "errors" in judged(calls, record).broken


def test_without_a_watch_unseen_changes_are_allowed_but_a_stale_read_is_not():
    calls, record = right()
    record.streams = []
    assert not judged(calls, record).broken
    calls["alive"] = replace(calls["alive"], version=3, value="f")
    assert "P2" in judged(calls, record).broken


def test_a_late_answer_counts_unless_the_recorder_or_the_node_was_stalled():
    calls, record = right()
    calls["refused"].ended = 9.4
    assert judged(calls, record).exit_code() == 2
    for who in ("recorder", "node-0"):
        record.stalls = [Span(who, 8.9, 9.4)]
        assert judged(calls, record).exit_code() == 0


def test_repeats_that_are_spread_over_the_holders_are_allowed():
    calls, record = right()
    record.crowds[0].seals = [10, 8, 8, 5, *[4] * 11, *[0] * 35]
    assert judged(calls, record).exit_code() == 0


def test_a_repeated_record_breaks_the_audit_promise():
    calls, record = right()
    record.trails[1].records.append(record.trails[1].records[0])
    assert any("audit" in each for each in judged(calls, record).broken)


def test_a_long_stall_of_the_recorder_explains_a_gap_but_many_short_ones_do_not():
    calls, record = right()
    record.duties[0].start = -4
    record.stalls = [Span("recorder", -4, 0.5)]
    assert judged(calls, record).exit_code() == 0
    record.stalls = [Span("recorder", n / 20, (n + 1) / 20) for n in range(-80, 10)]
    assert "P6 pace" in judged(calls, record).broken


def test_readable_names_and_keys_are_found(tmp_path):
    key = bytes(range(16))
    record = Record([call(0, "derive", keys=[("p", "", 16, key.hex())])])
    for name, content in {
        "name": MARK.encode(),
        "key": key,
        "noise": bytes(99),
    }.items():
        (tmp_path / name).write_bytes(b"..." + content)
    assert sorted(leaks(tmp_path, record)) == [
        str(tmp_path / n) for n in ("key", "name")
    ]
