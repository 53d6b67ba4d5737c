"""Puts the writes in order by their receipts, and holds every answer against that."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass
from functools import cache
from itertools import pairwise

from ..verdict import Verdict
from .story import (
    OK,
    SHELF,
    UNKNOWN,
    Read,
    Shown,
    Story,
    Watch,
    Write,
    digest,
    group_of,
)

PROMISES = {
    "outcomes": "an acknowledged write applied, a refused one did not, and none twice",
    "errors": "only documented errors",
    "values": "a read has the values that were written, and lacks none",
    "together": "a read or a folder has all of a write or none, deletes too",
    "current": "no read is older than what was known before it, by a cache's own client",
    "watch": "every change, once and in order",
    "goes on": "reads end, also on a narrow link; watches and folders catch up",
}
REFUSALS = {"unavailable", "overloaded"}


@dataclass(frozen=True)
class Step:
    """A write that applied. Its entries' versions are above `after`, and up to `version`."""

    write: Write
    after: int
    version: int

    def has(self, version: int | None) -> bool:
        return version is None or self.after < version <= self.version


@dataclass
class State:
    """A group, as a step left it."""

    version: int
    sent: float
    secrets: dict[str, tuple[str, Step]]


def judge(story: Story) -> Verdict:
    verdict = Verdict(PROMISES)
    steps = _order(story, verdict)
    states, changes = _replay(steps)
    _check_reads(story, states, verdict)
    for watch in story.watches:
        _check_watch(watch, changes, verdict)
    for what, was_met in story.needs:
        verdict.require("goes on", was_met, what)
    return verdict


def _order(story: Story, verdict: Verdict) -> list[Step]:
    applied: dict[int, Write] = {}
    for write in story.writes:
        allowed = {OK, UNKNOWN, *REFUSALS}
        if write.sent < story.raised:
            allowed |= {"invalid"}
        verdict.require("errors", write.outcome in allowed, write)
        told = [write.version] if write.outcome == OK else []
        found = story.receipts.get(write.receipt, []) if write.receipt else told
        is_true = len(found) <= 1 if write.outcome == UNKNOWN else found == told
        verdict.require("outcomes", is_true, write, "has the versions", found)
        applied |= dict.fromkeys(found, write)
    return [Step(applied[b], a, b) for a, b in pairwise([0, *sorted(applied)])]


def _replay(
    steps: list[Step],
) -> tuple[dict[str, list[State]], list[tuple[str, bool, Step]]]:
    states: dict[str, list[State]] = defaultdict(lambda: [State(0, 0, {})])
    changes = []
    for step in steps:
        entries = [it for it in step.write.entries.items() if it[0].startswith(SHELF)]
        if not entries:
            continue
        history = states[group_of(entries[0][0])]
        secrets = dict(history[-1].secrets)
        for name, value in entries:
            if value is not None:
                secrets[name] = value, step
            elif secrets.pop(name, None) is None:
                continue
            changes.append((name, value is None, step))
        history.append(State(step.version, step.write.sent, secrets))
    return states, changes


def _check_reads(
    story: Story, states: dict[str, list[State]], verdict: Verdict
) -> None:
    @cache
    def filler(prefix: str) -> str:
        return digest({k: v for k, v in story.filler.items() if k.startswith(prefix)})

    written = {
        (name, value): step
        for history in states.values()
        for state in history
        for name, (value, step) in state.secrets.items()
    }
    # For each group: when which client knew of a version.
    known: dict[str, list[tuple[float, str, int]]] = defaultdict(list)
    for write in story.writes:
        if (name := next(iter(write.entries))).startswith(SHELF):
            known[group_of(name)].append((write.ended, write.client, write.version))
    for read in sorted(story.reads, key=lambda it: it.ended):
        verdict.require("errors", read.outcome in {OK, *REFUSALS}, read)
        if read.outcome != OK:
            continue
        strange = [
            (name, value, version)
            for name, (value, version) in read.shown.items()
            if not ((step := written.get((name, value))) and step.has(version))
        ]
        is_right = not strange and read.filler == filler(read.prefix)
        if not verdict.require("values", is_right, read, strange or "has other filler"):
            continue
        for group, history in states.items():
            if read.prefix == SHELF or f"/{group}/" in read.prefix:
                shown = {k: v for k, v in read.shown.items() if group_of(k) == group}
                _check_group(read, shown, history, known[group], verdict)


def _check_group(
    read: Read,
    shown: Shown,
    history: list[State],
    known: list[tuple[float, str, int]],
    verdict: Verdict,
) -> None:
    values = {name: value for name, (value, _) in shown.items()}

    def fits(state: State) -> bool:
        asked = {k: v[0] for k, v in state.secrets.items() if k.startswith(read.prefix)}
        return asked == values and state.sent < read.ended

    least = max(
        (
            version
            for at, client, version in known
            if at < read.sent and (client == read.client or not read.may_lag)
        ),
        default=0,
    )
    start = bisect_left(history, least, key=lambda it: it.version)
    state = next(filter(fits, history[start:] + history[:start]), None)
    verdict.require("together", state is not None, read, "shows", shown)
    if state:
        is_current = state.version >= least
        verdict.require("current", is_current, read, "shows", shown, "after", least)
        known.append((read.ended, read.client, state.version))


def _check_watch(
    watch: Watch, changes: list[tuple[str, bool, Step]], verdict: Verdict
) -> None:
    verdict.require("errors", watch.outcome in {OK, "too_old", *REFUSALS}, watch)
    due, last = (it for it in changes if it[2].version > watch.after), watch.after
    for name, version, deleted in watch.events:
        change = next(due, None)
        is_next = change and change[:2] == (name, deleted) and change[2].has(version)
        evidence = watch, "told", name, version, deleted, "in place of", change
        if not verdict.require("watch", bool(is_next) and version > last, *evidence):
            return
        last = version
