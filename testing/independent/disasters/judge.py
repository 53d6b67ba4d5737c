"""Finds each acknowledged write and revocation that was undone, and asks whether docs/trust-model.md or the admin allowed that.

Every put has a name of its own, so a 404 shows a loss.
"""

from collections import Counter, defaultdict
from math import inf

from ..check import check_keys, check_together
from ..record import NO_ANSWER, Call, Record
from ..verdict import Verdict
from .story import Disaster

MAJORITY = 4
# By then a write is on every running node's disk, and not only on a majority's.
SETTLES = 2.0
# For a node to boot and object, on a busy machine.
IS_HEARD = 10.0


def judge(record: Record, disasters: list[Disaster]) -> Verdict:
    verdict = Verdict()
    check_keys(record, verdict)
    check_together(record, verdict)
    puts = {call.name: call for call in record.calls if call.op == "put"}
    _meanings(record, puts, verdict)
    _running_clients(record, puts, disasters, verdict)
    past = Past(puts, verdict)
    for disaster in disasters:
        calls = [c for c in record.calls if past.end <= c.sent < disaster.end]
        past.go_through(disaster, calls)
    for figure in record.figures:
        verdict.require(figure.promise, figure.value <= figure.most, figure)
    verdict.require("timely", not record.troubles, *record.troubles)
    verdict.notes.append(
        f"{len(disasters)} disasters, {sum(bool(d.acceptances) for d in disasters)} with --accept-loss; "
        f"{len(record.calls)} requests; allowed: {dict(past.allowed)}"
    )
    return verdict


def excuse(disaster: Disaster, made: float, version: float, call: Call) -> str:
    """Why this call may miss what was acknowledged at `made`. Empty if it may not."""
    needed = 1 if made < disaster.start - SETTLES else MAJORITY
    # No recovery may give up what a running node has, unless it is told to keep another.
    accepted = [
        each.after
        for each in disaster.acceptances
        if each.at < call.ended and (made > disaster.start or each.witnesses < needed)
    ]
    if any(version > after for after in accepted):
        return "a loss that was shown"
    if made > disaster.start + SETTLES or not disaster.registry_forgot:
        return ""
    if accepted and min(accepted) == inf:
        return "a loss that no running server knew of"
    heard = min(disaster.witnessed + IS_HEARD, max(disaster.witnessed, disaster.mended))
    if disaster.nodes_forgot and call.sent < heard:
        return "a rollback that no running server remembered"
    if needed == MAJORITY > disaster.witnesses:
        return "a last moment that no running server remembered"
    return ""


class Past:
    """What the cluster must have, and what it has lost for good."""

    def __init__(self, puts: dict[str, Call], verdict: Verdict) -> None:
        self.puts, self.verdict, self.end = puts, verdict, 0.0
        # Each name's version, and when a client first knew of it.
        self.known: dict[str, tuple[float, int]] = {}
        self.lost: set[str] = set()
        self.revoked: dict[str, float] = {}
        self.allowed: Counter[str] = Counter()

    def go_through(self, disaster: Disaster, calls: list[Call]) -> None:
        self.revoked |= disaster.revoked
        for call in sorted(calls, key=lambda call: call.ended):
            if call.op in ("put", "get") and call.status == 200:
                self.known.setdefault(call.name, (call.ended, call.version))
        states: defaultdict[str, dict[str, int]] = defaultdict(dict)
        for call in calls:
            if call.op == "get" and call.status in (200, 404):
                self._read(disaster, call, call.name, call.status == 200)
            elif call.op == "batch" and call.status == 200:
                states[call.via] |= call.listed
            elif call.sent > self.revoked.get(call.client, inf):
                made = self.revoked[call.client]
                self._hold("P3", call.status != 200, disaster, (made, inf), call)
        if disaster.end < inf:
            self._settle(disaster, list(states.values()))
            served = (c for c in calls if c.sent > disaster.mended and c.status == 200)
            for call in served:
                self.revoked.pop(call.client, None)

    def _settle(self, disaster: Disaster, states: list[dict[str, int]]) -> None:
        state = states[0]
        for other in states:
            self.verdict.require("P2", other == state, "nodes differ after", disaster)
        last = Call("batch", "", via="all", sent=disaster.mended, ended=disaster.end)
        for name in self.known.keys() | self.lost:
            self._read(disaster, last, name, name in state)
        self.lost = (self.lost | self.known.keys()) - state.keys()
        self.end = disaster.end
        self.known = {
            name: self.known.get(name, (disaster.end, version))
            for name, version in state.items()
        }

    def _read(self, disaster: Disaster, call: Call, name: str, is_there: bool) -> None:
        if name in self.lost:
            self._hold("P2", not is_there, disaster, (self.end, inf), call, name)
        elif name in self.known and self.known[name][0] < call.sent:
            self._hold("P2", is_there, disaster, self.known[name], call, name)

    def _hold(
        self,
        promise: str,
        holds: bool,
        disaster: Disaster,
        fact: tuple[float, float],
        call: Call,
        name: str = "",
    ) -> None:
        why = "" if holds else excuse(disaster, *fact, call)
        if why:
            self.allowed[why] += 1
        what = "brings back" if name in self.lost else "undoes"
        undone = self.puts.get(name, f"the revocation of {call.client}")
        self.verdict.require(promise, holds or bool(why), call, what, undone, disaster)


def _meanings(record: Record, puts: dict[str, Call], verdict: Verdict) -> None:
    """In whatever history, a version names one write, and a name has the value that was put."""
    owners: dict[int, str] = {}
    for call in (call for call in record.calls if call.status == 200):
        shown = [(*entry, value) for entry, value in zip(call.listed, call.values)]
        if call.op in ("put", "get"):
            shown = [(call.name, call.version, call.value)]
        for name, version, value in shown:
            owner, put = owners.setdefault(version, name), puts[name]
            verdict.require("versions", owner == name, version, "is", owner, name)
            verdict.require("P2", value == put.value, call, "has another", name)
            may_apply = put.status in (200, 504, NO_ANSWER)
            verdict.require("errors", may_apply, call, "shows the refused", put)


def _running_clients(
    record: Record, puts: dict[str, Call], disasters: list[Disaster], verdict: Verdict
) -> None:
    """An agent never goes on behind its own write, until the admins accept a loss."""
    accepted = [each.at for disaster in disasters for each in disaster.acceptances]
    for call in record.calls:
        if call.op == "get" and call.via.startswith("agent"):
            put = puts[call.name]
            if put.via == call.via and put.status == 200 and put.ended < call.sent:
                is_freed = any(put.sent < at < call.ended for at in accepted)
                holds = call.status != 404 or is_freed
                verdict.require("P2", holds, call, "is behind its own", put)
