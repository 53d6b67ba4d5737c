"""Linearizability of each secret, without a search.

Answers and watches name versions, so the order of a secret's changes is known. What is left is to give each answer a
state. Taking answers in the order of their sending, each gets the earliest state that fits it and is no earlier than any
answer that ended before it was sent; an earliest choice never rules out a later one. Then each change needs a write of
its own, sent before anyone saw that change.
"""

import heapq
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain, pairwise
from math import inf

from .record import INFORMATIVE, NO_ANSWER, WRITES, Call, Record
from .verdict import Verdict

Key = tuple[str, str]  # app, name
# The promise that each request is held to. A backup counts as one read of many secrets.
READS = {"get": "P2", "previous": "previous", "history": "history"}
PAGES = {"list": "lists", "batch": "batches", "backup": "backup"}


@dataclass
class Write:
    """All attempts at one write, in the order of their sending."""

    attempts: list[Call]

    @property
    def asked(self) -> Call:
        return self.attempts[0]

    @property
    def answers(self) -> list[Call]:
        return [call for call in self.attempts if call.status in (200, 404, 412)]

    @property
    def earliest(self) -> float:
        """When the first attempt left that was not refused. Infinite if the write can't have applied."""
        if self.asked.must_refuse or any(call.status != 200 for call in self.answers):
            return inf
        open_ = (c.sent for c in self.attempts if c.status in (200, 504, NO_ANSWER))
        return min(open_, default=inf)

    def applies_to(self, state: "Change") -> bool:
        if state.unseen:
            return True
        if self.asked.if_match:
            return not state.deleted and state.version == self.asked.if_match
        if self.asked.if_absent:
            return state.deleted
        return self.asked.op == "put" or not state.deleted


@dataclass
class Change:
    version: int
    deleted: bool
    value: str = ""
    write: Write | None = None
    seen: float = inf  # when a client first knew of this change, or a later one
    # Stands for whatever a lifetime, or a write whose outcome is unknown, may have done in a gap.
    unseen: bool = False


@dataclass
class Gap:
    """Versions that no watch of an app covered, as after a restart of every node."""

    app: str
    after: int
    through: float
    over: float  # when they had all been given out


@dataclass
class Sight:
    """An answer, which fits some states. A state is given as its change and the one before."""

    promise: str
    call: Call
    sent: float
    fits: Callable[[Change, Change], bool]
    names_a_state: bool = False

    def allows(self, now: Change, before: Change) -> bool:
        if now.unseen:
            return not self.names_a_state
        return (before.unseen and self.call.op == "previous") or self.fits(now, before)


@dataclass
class Secret:
    changes: dict[int, Change] = field(default_factory=dict)
    writes: list[Write] = field(default_factory=list)
    sights: list[Sight] = field(default_factory=list)


class History:
    """Every change that any answer or watch showed."""

    def __init__(self, record: Record, verdict: Verdict) -> None:
        self.verdict = verdict
        self.secrets: defaultdict[Key, Secret] = defaultdict(Secret)
        self.owners: dict[int, Key] = {}
        attempts: defaultdict[str, list[Call]] = defaultdict(list)
        for call in sorted(record.calls, key=lambda call: call.sent):
            if call.op in WRITES:
                attempts[call.write].append(call)
        self.writes = [Write(each) for each in attempts.values()]
        self.authors = {w.asked.value: w for w in self.writes if w.asked.op == "put"}
        for write in self.writes:
            self._add_write(write)
        for call in record.calls:
            if call.op in READS and call.status in INFORMATIVE:
                self._add_read(call)
            if call.op == "version" and call.status == 200:
                self._saw_value((call.app, call.name), call.version, call.value, call)
        pages = [c for c in record.calls if c.op in PAGES and c.status == 200]
        self.batches = [call for call in pages if call.op != "list"]
        for call in pages:
            for name, version in call.listed:
                self._saw((call.app, name), version, False, call.ended)
            for (name, version), value in zip(call.listed, call.values):
                self._saw_value((call.app, name), version, value, call)
        for stream in record.streams:
            for at, kind, version, name in stream.events:
                if kind != "heartbeat":
                    self._saw((stream.app, name), version, kind == "delete", at)
        self.versions = {k: sorted(each.changes) for k, each in self.secrets.items()}
        self.under = {
            prefix: [key for key in self.secrets if key[1].startswith(prefix)]
            for prefix in {call.name for call in pages}
        }
        for call in pages:
            self._add_page(call)

    def check(self, gaps: list[Gap]) -> None:
        for call in self.batches:
            self._one_moment(call, self.versions, gaps)
        for key, secret in self.secrets.items():
            known = [
                Change(0, True),
                *(secret.changes[v] for v in sorted(secret.changes)),
            ]
            placed = {id(state.write) for state in known}
            spare = [
                w for w in secret.writes if w.earliest < inf and id(w) not in placed
            ]
            states = []
            for state, until in zip(known, [*(s.version for s in known[1:]), inf]):
                states.append(state)
                mortal = state.write and state.write.asked.ttl
                if any(
                    gap.app == key[0]
                    and max(state.version, gap.after) < min(until - 1, gap.through)
                    and (mortal or any(write.earliest < gap.over for write in spare))
                    for gap in gaps
                ):
                    states.append(Change(state.version, True, unseen=True))
            _place(secret.sights, states, self.verdict)
            _explain(key, states, spare, self.verdict)

    def _saw(self, key: Key, version: int, deleted: bool, at: float) -> Change:
        change = self.secrets[key].changes.setdefault(version, Change(version, deleted))
        owner = self.owners.setdefault(version, key)
        promise = "versions" if owner[0] == key[0] else "isolation"
        holds = owner == key and change.deleted == deleted and 0 < version < 2**53
        self.verdict.require(promise, holds, "version", version, "is of", owner, key)
        change.seen = min(change.seen, at)
        return change

    def _saw_value(self, key: Key, version: int, value: str, call: Call) -> None:
        change = self._saw(key, version, False, call.ended)
        write = self.authors.get(value)
        if self.verdict.require("P2", bool(write), "nobody wrote", call) and write:
            asked = write.asked
            own = (asked.app, asked.name) == key
            if self.verdict.require("isolation", own, call, "shows", asked):
                self._credit(change, write, call)

    def _credit(self, change: Change, write: Write, call: Call) -> None:
        alone = change.write is None or change.write is write
        self.verdict.require("P2", alone, "another write has the version of", call)
        change.write, change.value = write, write.asked.value

    def _add_write(self, write: Write) -> None:
        key = write.asked.app, write.asked.name
        self.secrets[key].writes.append(write)
        if not write.answers:
            return
        first = min(write.answers, key=lambda call: call.ended)
        for call in write.answers:
            if call is not first:
                same = (call.status, call.version) == (first.status, first.version)
                self.verdict.require("idempotency", same, first, "and then", call)
            if call.status == 200:
                change = self._saw(key, call.version, call.op == "delete", call.ended)
                self._credit(change, write, call)
        if first.status != 200:
            sight = Sight(
                "conditions",
                first,
                write.asked.sent,
                lambda now, _: (
                    not write.applies_to(now) and (first.status == 412 or now.deleted)
                ),
            )
            self.secrets[key].sights.append(sight)

    def _add_read(self, call: Call) -> None:
        key, found = (call.app, call.name), call.status == 200
        for version, _ in call.writers:
            self._saw(key, version, False, call.ended)
        if found and call.op != "history":
            self._saw_value(key, call.version, call.value, call)
        current = call.op != "previous"

        def fits(now: Change, before: Change) -> bool:
            if current:
                return now.version == call.version if found else now.deleted
            if now.deleted or before.deleted:
                return not found
            return found and before.version == call.version

        sight = Sight(READS[call.op], call, call.sent, fits, found and current)
        self.secrets[key].sights.append(sight)

    def _add_page(self, call: Call) -> None:
        listed, names = dict(call.listed), [name for name, _ in call.listed]
        promise = PAGES[call.op]
        orderly = names == sorted(listed) and all(spans(call, n) for n in names)
        self.verdict.require(promise, orderly, call, names)
        absent = {n for n in call.names if spans(call, n)} - listed.keys()
        self.verdict.require(promise, set(call.missing) == absent, call, call.missing)
        for key in self._within(call):
            secret, name = self.secrets[key], key[1]
            # A watch from the page's version sends none of these, so the page must show them.
            at = bisect_right(self.versions[key], call.version)
            due = self.versions[key][at - 1] if at else 0
            fits = _fits_entry(listed.get(name), due)
            secret.sights.append(Sight(promise, call, call.sent, fits, name in listed))

    def _within(self, page: Call) -> list[Key]:
        known = [(page.app, name) for name in page.names] or self.under[page.name]
        return [
            key
            for key in known
            if key[0] == page.app and key in self.secrets and spans(page, key[1])
        ]

    def _one_moment(
        self, batch: Call, versions: dict[Key, list[int]], gaps: list[Gap]
    ) -> None:
        """At some one version, no older than the page's own, every secret was as the page shows it."""
        listed, keys = dict(batch.listed), self._within(batch)
        first = max([batch.version, *listed.values()])

        def shows(key: Key, moment: int) -> bool:
            at = bisect_right(versions[key], moment)
            last = versions[key][at - 1] if at else 0
            if key[1] in listed:
                return listed[key[1]] == last
            unseen = any(
                g.app == batch.app and g.after < moment and last < g.through
                for g in gaps
            )
            return not last or self.secrets[key].changes[last].deleted or unseen

        later = (
            version
            for key in keys
            for version in versions[key][bisect_right(versions[key], first) :]
        )
        moments = chain([first], later)
        holds = any(all(shows(key, moment) for key in keys) for moment in moments)
        self.verdict.require(PAGES[batch.op], holds, batch, "is of no one moment")


def spans(page: Call, name: str) -> bool:
    asked = name in page.names if page.names else name.startswith(page.name)
    return asked and page.after < name and (page.next is None or name <= page.next)


def _fits_entry(version: int | None, due: int) -> Callable[[Change, Change], bool]:
    return lambda now, _: (
        now.version >= due and (now.version == version if version else now.deleted)
    )


def _place(sights: list[Sight], states: list[Change], verdict: Verdict) -> None:
    ended = [(state.seen, index) for index, state in enumerate(states)]
    heapq.heapify(ended)
    floor = 0
    for sight in sorted(sights, key=lambda sight: sight.sent):
        while ended and ended[0][0] < sight.sent:
            floor = max(floor, heapq.heappop(ended)[1])
        later = range(floor, len(states))
        fitting = (i for i in later if sight.allows(states[i], states[max(i - 1, 0)]))
        index = next(fitting, None)
        write = None if index is None else states[index].write
        if write and write.asked.sent > sight.call.ended:
            index = None
        verdict.require(
            sight.promise,
            index is not None,
            sight.call,
            "fits no state from version",
            states[floor].version,
        )
        if index is not None:
            heapq.heappush(ended, (sight.call.ended, index))
            states[index].seen = min(states[index].seen, sight.call.ended)
    for later_state, state in pairwise(reversed(states)):
        state.seen = min(state.seen, later_state.seen)


def _explain(
    key: Key,
    states: list[Change],
    spare: list[Write],
    verdict: Verdict,
) -> None:
    """Finds each change's cause: its known write, a lifetime's end, or a write whose outcome was unknown."""
    taken: dict[int, int] = {}

    def candidates(index: int) -> Iterator[int]:
        change, before = states[index], states[index - 1]
        for number, write in enumerate(spare):
            same_kind = (write.asked.op == "delete") == change.deleted
            if same_kind and write.earliest <= change.seen and write.applies_to(before):
                yield number

    def match(index: int, tried: set[int]) -> bool:
        for number in candidates(index):
            if number not in tried:
                tried.add(number)
                if number not in taken or match(taken[number], tried):
                    taken[number] = index
                    return True
        return False

    applied: set[int] = set()
    for index, (before, change) in enumerate(pairwise(states), 1):
        what = f"{key} v{change.version}, seen at {change.seen:.3f},"
        if write := change.write:
            asked = write.asked
            verdict.require(
                "idempotency", id(write) not in applied, what, "repeats", asked
            )
            applied.add(id(write))
            if verdict.require(
                "errors", write.earliest < inf, what, "was refused:", asked
            ):
                verdict.require(
                    "P2", write.earliest <= change.seen, what, "precedes", asked
                )
            verdict.require("conditions", write.applies_to(before), what, "is", asked)
            continue
        if change.unseen or before.unseen:
            continue
        authors = [before.write] if before.write else spare
        ends = [w.earliest + w.asked.ttl for w in authors if w.asked.ttl]
        if change.deleted and not before.deleted and ends:
            early = min(ends) - change.seen
            holds = early <= 0 or match(index, set())
            verdict.require("lifetimes", holds, what, f"expired {early:.3f} s early")
        else:
            holds = match(index, set())
            verdict.require("errors", holds, what, "has no write that may have applied")
