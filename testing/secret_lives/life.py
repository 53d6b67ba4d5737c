"""Runs one sequence beside the model, and shrinks one that differs."""

import copy
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import permutations
from typing import Any

from . import request_rules, tool_rules
from .cluster import App, Cluster, new_app, wait_until
from .compare import Trail, against_model
from .model import Result, Secret, Settings, branches
from .perform import Tools, request
from .steps import NAMES, REQUESTS, RIVALS, SETTINGS, Step, parse
from .view import at_a_node, look, read_values
from .wire import FOLDER, InDoubt

RULES = request_rules.RULES | tool_rules.RULES
ERASERS = ("delete", "kv_erase", "aws_erase", "restore")
Done = tuple[Step, Result]


class Differs(Exception):
    """The system did what no branch of the model does."""


def insist(differences: list[str]) -> None:
    if differences:
        raise Differs(re.sub(r"\.{4,}|-{4,}", "", "\n".join(differences)))


class Life:
    def __init__(self, app: App, settings: Settings, names: list[str]) -> None:
        self.app, self.settings, self.tools = app, settings, Tools(app)
        self.states = {it: [Secret()] for it in names}
        self.trails = {it: Trail() for it in names}
        self.tokens = {it: set[str]() for it in names}

    def ask(self, step: Step, cached: bool) -> Result:
        caller = self.app.caching if cached else self.app.plain
        result = request(caller, step, self.trails[step.name].last)
        if step.op in ("aws_create", "aws_put") and not result.code:
            self.tokens[step.name].add(step.token)
        return result

    def request(self, step: Step) -> None:
        cached, before = "cached" in step.words, self.trails[step.name].last
        result = self.ask(step, cached)
        if "twice" in step.words and not result.code:
            again, cached = self.ask(step, not cached), True
            # AWS refuses an UpdateSecret with a token that it knows.
            if again.said != result.said and "update" not in step.words:
                raise Differs(f"repeat: {again.said}, not {result.said}")
        events = self.app.watch.news()
        if step.op == "expire" and not result.code:

            def ended() -> bool:
                events.extend(self.app.watch.news())
                return any(it["deleted"] for it in events)

            time.sleep(4)
            wait_until(ended)
        self.check([(step, result)], events)
        if len(events) > (0 if result.code else 2 if step.op == "expire" else 1):
            raise Differs(f"watch: {len(events)} events")
        wrote = cached and self.trails[step.name].last.reads != before.reads
        self.check_cache(step.name, wrote)

    def race(self, one: Step, other: Step) -> None:
        with ThreadPoolExecutor(2) as pool:
            results = pool.map(self.ask, [one, other], [False, True])
            done = [(it, replace(next(results), raced=True)) for it in (one, other)]
        self.check(done, self.app.watch.news())

    def tool(self, step: Step) -> None:
        # The manual does not say what an import that ran out of quota leaves stored.
        if not self.tools.can(step) or (
            step.op == "import_history" and self.settings.tight
        ):
            return
        self.settings.tight |= step.op == "quota"
        before = self.currents()
        result = self.tools.run(step)
        try:
            self.check([(step, result)], self.app.watch.news())
            explained = any(it.explains for each in self.states.values() for it in each)
            insist(
                [f"exit: {result.code} for no reason"]
                * bool(result.code and not explained)
            )
            between = self.tools.meanwhile
            if between is not None:
                ends = (before, self.currents())
                whole = between in ends
                each = all(
                    between.get(it) in [end.get(it) for end in ends] for it in NAMES
                )
                insist(
                    [f"killed: left {between}"]
                    * (not (whole if step.op == "rollback" else each))
                )
        except Differs as why:
            raise Differs(
                f"{why}\nIt exited with {result.code}: {result.said}"
            ) from None

    def currents(self) -> dict[str, str]:
        return {
            name: text
            for name, it in self.trails.items()
            if (text := it.last.reads.get("get"))
        }

    def check(self, done: list[Done], events: list[dict[str, Any]]) -> None:
        self.settings.limited = any(
            it.now.limit for each in self.states.values() for it in each
        )
        for name, trail in self.trails.items():
            view = look(self.app.plain, name, self.tokens[name])
            fitting: list[Secret] = []
            misfits: list[list[str]] = []
            states, reasons = self.successors(name, done)
            for state in states:
                if differences := list(
                    against_model(state, view, self.settings.versions)
                ):
                    misfits.append(differences)
                elif state not in fitting:
                    fitting.append(state)
            if not fitting:
                insist([*dict.fromkeys(reasons), *min(misfits, key=len, default=[])])
            self.states[name] = fitting
            mine = [it for it in events if it["name"] == FOLDER + name]
            erases = any(step.op in ERASERS for step, _ in done)
            insist(list(trail.add(view, mine, erases)))
            if ports := self.app.ports:
                port = ports[len(trail.cacheable) % len(ports)]
                insist(list(at_a_node(port, self.app.plain, name, view)))

    def successors(self, name: str, done: list[Done]) -> tuple[list[Secret], list[str]]:
        """The states after the steps in any order, and why other branches ended."""
        others = set(NAMES) - {name}
        mine = [
            it for it in done if it[0].op in RULES and not others & set(it[0].words)
        ]
        states: list[Secret] = []
        reasons: list[str] = []
        for order in permutations(mine):
            reached = [
                replace(copy.deepcopy(it), explains=False, cut_to=None, may_open=set())
                for it in self.states[name]
            ]
            for step, result in order:
                rule = partial(RULES[step.op], step)
                ends = [
                    end
                    for it in reached
                    for end in branches(it, self.settings, result, rule)
                ]
                reached = [it for it in ends if isinstance(it, Secret)]
                reasons += [it for it in ends if isinstance(it, str)]
            states += reached
        return states, reasons

    def check_cache(self, name: str, wrote: bool) -> None:
        trail = self.trails[name]
        reads = read_values(
            self.app.caching, name, trail.last.versions, self.tokens[name]
        )
        insist(list(trail.cached(reads, wrote)))


@dataclass
class Find:
    # Up to the step that differed.
    sequence: str
    op: str
    differences: str

    @property
    def kind(self) -> str:
        return f"{self.op}, " + re.sub(r"[ -]\d+", "", self.differences.split(":")[0])


def attempt(cluster: Cluster, steps: list[Step]) -> Find | None:
    settings = Settings(keep=any(it.op == "keep" for it in steps))
    for it in steps:
        if it.op == "versions":
            settings.versions = it.numbers[0]
    names = [name for name in NAMES if any(name in it.words for it in steps)]
    with new_app(cluster, settings) as app:
        life = Life(app, settings, names)
        rest = [it for it in steps if it.op not in SETTINGS]
        while rest:
            step = last = rest.pop(0)
            try:
                if step.op in REQUESTS:
                    life.request(step)
                elif step.op != "race":
                    life.tool(step)
                elif [it.op in RIVALS for it in rest[:2]] == [True, True]:
                    first, last, *rest = rest
                    life.race(first, last)
            except Differs as why:
                return Find(
                    "; ".join(map(str, steps[: last.serial])), step.op, str(why)
                )
    return None


def run(cluster: Cluster, sequence: str) -> Find | None:
    """A sequence starts afresh if a write's outcome is unknown, but never after a difference."""
    for _ in range(4):
        with suppress(InDoubt):
            return attempt(cluster, parse(sequence))
    return attempt(cluster, parse(sequence))


def shrink(cluster: Cluster, find: Find) -> Find:
    """Leaves out each step without which the same kind of difference shows."""
    for width in (4, 2, 1, 1):
        for at in reversed(range(0, find.sequence.count(";"), width)):
            *lines, last = find.sequence.split("; ")
            del lines[at : at + width]
            shorter = run(cluster, "; ".join([*lines, last]))
            if shorter and shorter.kind == find.kind:
                find = shorter
    return find
