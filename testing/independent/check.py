"""Judges a record. Written from the documents alone; it knows nothing of how Kedge works inside."""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate, pairwise
from math import inf
from statistics import mean

from .history import Gap, History, spans
from .kept import check_histories
from .record import (
    INFORMATIVE,
    LEASE,
    NO_ANSWER,
    NOT_SENT,
    WRITES,
    Call,
    Crowd,
    Duty,
    Record,
    Sample,
    Silence,
    Trail,
    Undone,
)
from .verdict import Verdict

LONGEST_WAIT = 5.0
# How long after its end a secret may linger in a healthy cluster.
EXPIRY_PATIENCE = 8.0
CROWD_JOINS_IN, SEALS_A_JOINER = 60, 4
# Chance alone gives some holder this many of a small crowd.
FEW_SEALS = 6
# The recorder sends a request and reads its answer within a few turns of its loop. More stalls explain no gap.
STALLS_A_CALL = 4
# Routes and acks carry a few bits a node. Anything sent to each node would at least double.
MOST_GROWTH = 1.5
# The versions that an app keeps.
KEPT = 10
# Requests that must get the version or generation that they name, and by which promise.
NAMING = {"derive": "P1", "numbered": "rotation", "version": "history"}
CODES = {
    403: {"forbidden"},
    404: {"not_found"},
    409: {"idempotency_key_reused"},
    412: {"version_mismatch"},
    429: {"overloaded"},
    503: {"unavailable"},
    504: {"outcome_unknown"},
}


def check(record: Record) -> Verdict:
    verdict = Verdict()
    history = History(record, verdict)
    gaps = list(_gaps(record, history))
    history.check(gaps)
    verdict.notes += [
        f"no watch of {g.app} covered {g.after} to {g.through}" for g in gaps
    ]
    _one_log(history, verdict)
    _watches(record, history, verdict)
    _versions_kept(record, history, gaps, verdict)
    check_keys(record, verdict)
    check_together(record, verdict)
    _statuses(record, verdict)
    _waits(record, verdict)
    _expiries(record, history, verdict)
    _bars(record, history, verdict)
    _trails(record, history, verdict)
    for trail in record.trails:
        _logins(record, trail, verdict)
    for undone in record.undone:
        _undone(undone, verdict)
    check_histories(record.vault, verdict)
    for silence in record.silences:
        _silence(record, silence, verdict)
    for duty in record.duties:
        _duty(record, duty, verdict)
    for figure in record.figures:
        within = figure.least <= figure.value <= figure.most
        verdict.require(figure.promise, within, figure)
        verdict.notes.append(f"{figure.what}: {figure.value:.3g}")
    for crowd in record.crowds:
        _crowd(crowd, verdict)
    _flat(record, verdict)
    hashes = [sample.secret_hash for sample in record.samples if sample.secret_hash]
    for each in hashes:
        verdict.require("P5", each == hashes[0], each, "is not", hashes[0])
    if record.faults or record.leaks:
        verdict.require("sealed", not record.leaks, *record.leaks)
    verdict.require("timely", not record.troubles, *record.troubles)
    answers = Counter(call.status for call in record.calls)
    verdict.notes.append(
        f"{len(record.calls)} requests ({sum(c.via.startswith('agent') for c in record.calls)} through agents, "
        f"{sum(c.is_http2 for c in record.calls)} over HTTP/2), "
        f"{len(history.owners)} changes, {sum(len(s.events) for s in record.streams)} watch events, "
        f"{len(record.vault)} requests to histories, {len(record.faults)} faults\nstatuses: {dict(sorted(answers.items()))}"
    )
    return verdict


def _gaps(record: Record, history: History) -> Iterator[Gap]:
    seen = [
        (c.version, c.seen)
        for s in history.secrets.values()
        for c in s.changes.values()
    ]
    for app in {app for app, _ in history.secrets}:
        whole = [
            s for s in record.streams if s.app == app and not s.prefix and s.events
        ]
        reached = 0
        for stream in sorted(whole, key=lambda stream: stream.after):
            if stream.after > reached:
                over = min((at for v, at in seen if v > stream.after), default=inf)
                yield Gap(app, reached, stream.after, over)
            reached = max(reached, stream.reached)
        if any(version > reached for version, _ in seen):
            yield Gap(app, reached, inf, inf)


def _one_log(history: History, verdict: Verdict) -> None:
    """A write gets a higher version than any that was seen, of any secret, before it was sent."""
    changes = [
        c for secret in history.secrets.values() for c in secret.changes.values()
    ]
    changes.sort(key=lambda change: change.seen)
    times = [change.seen for change in changes]
    highest = [0, *accumulate((change.version for change in changes), max)]
    for change in changes:
        if change.write:
            asked = change.write.asked
            floor = highest[bisect_left(times, asked.sent)]
            verdict.require("versions", change.version > floor, asked, "follows", floor)


def _watches(record: Record, history: History, verdict: Verdict) -> None:
    versions = sorted(history.owners)
    for stream in record.streams:
        what = f"{stream.app}:{stream.prefix!r} via {stream.via} after {stream.after}:"
        marks = [(0.0, "", stream.after, ""), *stream.events]
        for (_, _, last, _), (_, kind, version, _) in pairwise(marks):
            rises = version >= last if kind == "heartbeat" else version > last
            verdict.require("watch", rises, what, kind, version, "follows", last)
        low, high = (bisect_right(versions, v) for v in (stream.after, stream.reached))
        due = {
            version
            for version in versions[low:high]
            if history.owners[version][0] == stream.app
            and history.owners[version][1].startswith(stream.prefix)
        }
        sent = {event[2] for event in stream.events if event[1] != "heartbeat"}
        missing, stray = sorted(due - sent)[:5], sorted(sent - due)[:5]
        verdict.require("watch", due == sent, what, "lacks", missing, "and has", stray)


def _versions_kept(
    record: Record, history: History, gaps: list[Gap], verdict: Verdict
) -> None:
    """A history is the last puts since a delete, each with the client that made it."""
    for call in (call for call in record.calls if call.writers):
        changes = history.secrets[call.app, call.name].changes
        earlier = sorted((v for v in changes if v <= call.version), reverse=True)
        erased = max((v for v in earlier if changes[v].deleted), default=0)
        due = [version for version in earlier if version > erased][:KEPT]
        shown = [version for version, _ in call.writers]
        # Where no watch looked, a delete may have ended it sooner.
        before = max((v for v in earlier if v < shown[-1]), default=0)
        if any(
            g.app == call.app and g.after < shown[-1] and before < g.through
            for g in gaps
        ):
            due = due[: len(shown)]
        verdict.require("history", shown == due, call, "has", shown, "and not", due)
        for version, writer in call.writers:
            if write := changes[version].write:
                due_writers = {attempt.client for attempt in write.attempts}
                named = writer in due_writers
                verdict.require("history", named, call, version, "is not by", writer)


def check_keys(record: Record, verdict: Verdict) -> None:
    keys: dict[tuple[object, ...], str] = {}
    requests: dict[str, tuple[object, ...]] = {}
    for call in record.calls:
        if call.status == 200 and call.op in NAMING:
            verdict.require(
                NAMING[call.op],
                call.version == call.wanted,
                call,
                "is not",
                call.wanted,
            )
        for path, context, length, key in call.keys if call.status == 200 else []:
            asked = call.app, call.op == "hmac", call.version, path, context, length
            same = keys.setdefault(asked, key) == key and len(key) == 2 * length
            verdict.require("P1", same, call, "has another key for", asked)
            # By their first 16 bytes, so that a short key can't be the start of a long one.
            other = requests.setdefault(key[:32], asked)
            promise = "P1" if other[0] == call.app else "isolation"
            verdict.require(promise, other == asked, asked, "has the key of", other)


def check_together(record: Record, verdict: Verdict) -> None:
    parts = {call.value: call for call in record.calls if call.together}
    wholes: defaultdict[str, list[Call]] = defaultdict(list)
    for part in parts.values():
        wholes[part.together].append(part)
    for page in record.calls:
        shown = set(page.values)
        for whole in {parts[value].together for value in shown & parts.keys()}:
            due = {part.value for part in wholes[whole] if spans(page, part.name)}
            verdict.require("together", due <= shown, page, "has a part of", whole)


def _statuses(record: Record, verdict: Verdict) -> None:
    revoked = {client for silence in record.silences for client in silence.clients}
    for call in record.calls:
        if call.status in (NOT_SENT, NO_ANSWER):
            continue
        allowed = {429, 503, *[403] * (call.client in revoked)}
        if call.must_refuse:
            promise = "read-only" if call.op in WRITES else "roles"
            promise = "idempotency" if call.must_refuse == 409 else promise
            # An agent whose node fell silent can't know what that node did.
            unsure = call.must_refuse == 409 or call.via.startswith("agent")
            allowed |= {call.must_refuse, *[504] * unsure}
            verdict.require(promise, call.status in allowed, call)
            continue
        allowed |= {200} | {
            "get": {404},
            "previous": {404},
            "version": {404},
            "history": {404},
            "hmac": {404} if call.client in revoked else set(),
            "put": {412, 504},
            "delete": {404, 412, 504},
        }.get(call.op, set())
        named = call.status == 200 or call.code in CODES.get(call.status, ())
        verdict.require("errors", call.status in allowed and named, call, call.code)


def _stalls(record: Record, who: str, start: float, end: float) -> list[float]:
    """Their lengths within this time, the longest first."""
    spans = (span for span in record.stalls if span.what == who)
    lengths = (min(s.end, end) - max(s.start, start) for s in spans)
    return sorted((length for length in lengths if length > 0), reverse=True)


def _waits(record: Record, verdict: Verdict) -> None:
    """The time in which the recorder was kept waiting is not counted, and a stalled node owes no answer."""
    longest = 0.0
    for call in record.calls:
        wait = 0 if call.op == "backup" else call.ended - call.sent
        if wait > LONGEST_WAIT / 2:
            if _stalls(record, call.via, call.sent, call.ended):
                continue
            wait -= sum(_stalls(record, "recorder", call.sent, call.ended))
        if call.status != NOT_SENT:
            verdict.require("timely", wait <= LONGEST_WAIT, call)
            longest = max(longest, wait)
    delays = [s.end - s.start for s in record.stalls if s.what == "recorder"]
    verdict.notes.append(
        f"longest wait {longest:.2f} s; the recorder's own longest delay {max(delays, default=0):.2f} s"
    )


def _expiries(record: Record, history: History, verdict: Verdict) -> None:
    calm = max((fault.end for fault in record.faults), default=0)
    for call in record.calls:
        write = history.authors.get(call.value) if call.op == "get" else None
        if write and write.asked.ttl and write.answers:
            due = max(calm, write.answers[0].ended) + write.asked.ttl + EXPIRY_PATIENCE
            verdict.require("timely", call.sent < due, call, "outlived", write.asked)


def _bars(record: Record, history: History, verdict: Verdict) -> None:
    """Whatever its answer was, such a write never shows."""
    applied = {
        id(change.write)
        for secret in history.secrets.values()
        for change in secret.changes.values()
    }
    for bar in record.bars:
        for write in history.writes:
            if all(
                call.client in bar.clients
                and bar.start <= call.sent <= call.ended < bar.end
                for call in write.attempts
            ):
                holds = id(write) not in applied
                verdict.require("barred", holds, write.asked, "is a revoked client's")


def _trails(record: Record, history: History, verdict: Verdict) -> None:
    for trail in record.trails:
        found = {
            version: (app, op, name, who)
            for app, op, name, version, who in trail.records
        }
        counts = Counter(version for _, _, _, version, _ in trail.records)
        for write in history.writes:
            answer = next((c for c in write.answers if c.status == 200), None)
            if answer and write.asked.sent >= trail.since:
                due = [(c.app, c.op, c.name, c.client) for c in write.attempts]
                shown, count = found.get(answer.version), counts[answer.version]
                has = answer, "has in", trail.command
                verdict.require("audit", shown in due, *has, "the record", shown)
                # An agent may repeat a write unseen, and each node records what it told.
                is_plain = not any(c.via.startswith("agent") for c in write.attempts)
                if is_plain:
                    verdict.require("audit", count <= len(due), *has, count, "records")


def _logins(record: Record, trail: Trail, verdict: Verdict) -> None:
    """Each takes a record of its own. A refusal's has the reason that its client was given."""
    left = list(trail.logins)
    for login in record.logins:
        fitting = [
            each
            for each in left
            for event, instance, detail in [each]
            for reason in [detail.partition(": ")[2]]
            if (event, instance) == (login.event, login.instance)
            and (instance or (reason and reason in login.refusal))
        ]
        if verdict.require("audit", bool(fitting), login, "is not in", trail.command):
            left.remove(fitting[0])


def _undone(secret: Undone, verdict: Verdict) -> None:
    """What the command says of a secret must be so too."""
    if secret.latest != secret.planned:
        values, actions = {secret.latest}, {"left_alone"}
    elif secret.planned == secret.due:
        values, actions = {secret.due}, {"", "lost" * secret.is_lost}
    elif secret.is_lost:
        values, actions = {secret.planned}, {"lost", "perhaps_lost"}
    else:
        values, actions = {secret.due}, {"restore" if secret.due else "hide"}
        if secret.action == "failed":
            values.add(secret.planned)
    verdict.require("timely", secret.action != "failed", secret)
    is_told = secret.action in {*actions, "failed"} or not (
        secret.action or secret.must_say
    )
    verdict.require("rollback", is_told and set(secret.shown) <= values, secret)


def _duty(record: Record, duty: Duty, verdict: Verdict) -> None:
    calls = [
        call
        for call in record.calls
        if duty.start <= call.sent < duty.end
        and call.via in duty.vias
        and call.op in duty.ops
        and not call.must_refuse
    ]
    good = [min(call.ended, duty.end) for call in calls if call.status in INFORMATIVE]
    marks = pairwise([duty.start, *sorted(good), duty.end])
    gap = max(
        b - a - sum(_stalls(record, "recorder", a, b)[:STALLS_A_CALL]) for a, b in marks
    )
    what = f"{duty.why} {len(good)} of {len(calls)} {'/'.join(duty.ops)} answered, longest gap {gap:.2f} s"
    holds = gap <= duty.longest_gap and len(good) >= duty.least_share * len(calls)
    verdict.require(duty.promise, holds, what)
    verdict.notes.append(what)


def _crowd(crowd: Crowd, verdict: Verdict) -> None:
    most, total = max(crowd.seals), sum(crowd.seals)
    what = f"{crowd.joiners} joiners served after {crowd.seconds:.1f} s; one holder made {most} of {total} seals"
    # A holder that sealed for all the joiners of its region would have a third.
    # A joiner that waits asks others too. Those repeats must not hide the holder that kept it waiting.
    repeats_each = (total - crowd.joiners) / (len(crowd.seals) - crowd.joiners)
    spread = most <= max(FEW_SEALS, crowd.joiners / 4) + repeats_each
    verdict.require("P6", spread and total >= crowd.joiners, what)
    brisk = crowd.seconds <= CROWD_JOINS_IN and total <= SEALS_A_JOINER * crowd.joiners
    verdict.require("P6 pace", brisk, what)
    verdict.notes.append(what)


def _flat(record: Record, verdict: Verdict) -> None:
    """Compares the least of each size's measurements, since a hiccup's resends and repairs only ever add."""
    for what in dict.fromkeys(each.what for each in record.traffic):
        taken = [each.nodes for each in record.traffic if each.what == what]
        sizes = sorted({len(nodes) for nodes in taken})
        for small, large in pairwise(sizes):
            for who, figure in (("mean", mean), ("busiest", max)):
                before, after = (
                    min(figure(nodes) for nodes in taken if len(nodes) == size)
                    for size in (small, large)
                )
                text = f"bytes {what}, {who} node: {before:.0f} of {small} nodes, {after:.0f} of {large}"
                verdict.require("P7", 0 < after <= MOST_GROWTH * before, text)
                verdict.notes.append(text)


def _answers(sample: Sample) -> int:
    return sum(int(each.partition("=")[2]) for each in sample.answers.split())


def _silence(record: Record, silence: Silence, verdict: Verdict) -> None:
    """Only a request sent in the silence counts against it, so that an answer that is merely slow never does."""
    # A revocation's silence, or one that holds for agents too, has allowed for leases already.
    is_spared = silence.spares_leases and (silence.vias or silence.clients)
    grace = LEASE if is_spared and not silence.ordered else 0
    last, began = silence.ordered, dict[str, float]()
    for call in record.calls:
        began[call.write] = min(call.sent, began.get(call.write, call.sent))
    for call in record.calls:
        if silence.covers(call.via, call.client, call.op):
            answered, sent = call.status in INFORMATIVE, call.sent
            answered &= call.version < silence.below
            # That a key is gone says nothing of it.
            answered &= (call.op, call.status) != ("hmac", 404)
            if set(silence.ops) & set(WRITES):
                # A repeat may hear of a write that was stored earlier, and a refusal stores nothing.
                answered, sent = call.status == 200, began[call.write]
            if silence.start + grace * call.tells_time <= sent < silence.end:
                holds = not answered or call.ended > silence.end
                verdict.require(silence.promise, holds, silence.why, call)
            if answered and call.ended < silence.end:
                last = max(last, call.ended)
    if not silence.ordered:
        return
    for stream in record.streams:
        if stream.events and silence.covers(stream.via, stream.client, "watch"):
            times = (event[0] for event in stream.events if event[0] < silence.end)
            at = max(times, default=0)
            verdict.require("P3", at < silence.start, silence.why, "watch event at", at)
            last = max(last, at)
    # A node's own counts show whether agents still used it, and whether writes still reached it.
    own = [
        s
        for s in record.samples
        if s.node in silence.vias and silence.start <= s.at < silence.end
    ]
    for first, second in zip(own[::2], own[1::2]):
        same = (first.height, first.answers) == (second.height, second.answers)
        verdict.require("P3", same, first, "went on to", second)
    # Between two pairs the network delivers what it has held. That can end only what began before the revocation.
    for before, after in zip(own[1::2], own[2::2]):
        earlier = (
            s for s in record.samples if s.at < before.at and s.node != after.node
        )
        newest = max((s.height for s in earlier), default=before.height)
        verdict.require("P3", after.height <= newest, after, "has blocks above", newest)
        held = sum(
            call.sent < silence.ordered and call.ended > silence.deaf_since
            for call in record.calls
            if call.via == after.node or call.via.startswith("agent")
        )
        late = _answers(after) - _answers(before)
        verdict.require("P3", late <= held, before, "went on to", after)
    verdict.notes.append(
        f"{silence.why} last answer {last - silence.ordered:.2f} s later"
    )
