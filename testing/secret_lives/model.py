"""What the manual says a secret is. Where it leaves a choice, the model follows each branch."""

import copy
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from .steps import CURRENT, PREVIOUS

# The earliest and the latest second at which a lifetime may end.
End = tuple[int, int]


@dataclass
class Value:
    """One written value. A rotation's copies share it, and so its fate."""

    text: str
    serial: int
    binary: bool = False
    token: str | None = None
    deleted: bool = False
    destroyed: bool = False
    # Hidden by DeleteSecret, until the secret is restored.
    held: bool = False
    # Of the version that is no copy.
    number: int = 0

    @property
    def plain(self) -> bool:
        return not self.text.startswith("{")


@dataclass
class Record:
    exists: bool = False
    versions: dict[int, Value] = field(default_factory=dict)
    # The serial of the value that each number has had, even if it has left.
    serials: dict[int, int] = field(default_factory=dict)
    newest: int = 0
    previous: Value | None = None
    # All but AWSCURRENT, which is the newest version.
    stages: dict[str, Value] = field(default_factory=dict)
    tags: dict[str, str] = field(default_factory=dict)
    description: str | None = None
    end: End | None = None
    limit: int = 0
    held_unborn: bool = False
    # The versions up to this number are those of a kept delete.
    inherited: int = 0
    made_here: bool = False

    @property
    def top(self) -> Value | None:
        return self.versions.get(self.newest)

    @property
    def current(self) -> Value | None:
        return self.readable(self.top)

    @property
    def held(self) -> bool:
        """By AWS's DeleteSecret."""
        return self.held_unborn or bool(self.top and self.top.held)

    def hold(self) -> None:
        self.held_unborn = self.unborn
        for it in self.versions.values():
            it.held = True

    def release(self, restored: bool) -> None:
        self.held_unborn = False
        for it in self.versions.values():
            it.deleted, it.held = it.deleted or (it.held and not restored), False

    @property
    def unborn(self) -> bool:
        """It has no value of its own yet."""
        return self.newest == self.inherited

    @property
    def deleted_to_aws(self) -> bool:
        """AWS has no deleted versions, so a deleted newest one stands for the secret."""
        hidden = self.top and self.top.deleted and not self.top.destroyed
        return self.held or bool(self.exists and hidden and not self.unborn)

    def has(self, value: Value | None) -> bool:
        return any(it is value for it in self.versions.values())

    def readable(self, value: Value | None) -> Value | None:
        if not value or value.held or value.deleted or value.destroyed:
            return None
        return value if self.has(value) else None

    def staged(self, stage: str) -> Value | None:
        return self.top if stage == CURRENT else self.stages.get(stage)

    def append(self, value: Value) -> None:
        self.newest += 1
        self.versions[self.newest] = value
        self.serials[self.newest] = value.serial
        value.number = value.number or self.newest
        self.made_here = True

    def make(self) -> None:
        """A new secret has nothing of a kept one but its versions."""
        if not self.exists:
            self.forget_labels()
            self.stages = {PREVIOUS: self.previous} if self.previous else {}
            self.exists, self.made_here = True, True
            self.end, self.limit, self.inherited = None, 0, self.newest

    def bring_back(self) -> None:
        if self.unborn:
            self.inherited = 0
        self.exists = True
        self.release(restored=True)

    def forget_labels(self) -> None:
        self.tags, self.description, self.stages = {}, None, {}
        for it in self.versions.values():
            it.token = None

    def hide_all(self) -> None:
        for it in self.versions.values():
            it.deleted = True

    def put(self, value: Value, end: End | None = None) -> None:
        self.make()
        self.release(restored=False)
        self.previous = self.top
        if self.top:
            self.stages[PREVIOUS] = self.top
        self.append(value)
        self.end = end


@dataclass
class Secret:
    """A name: what is stored, and what the tools can bring to it."""

    now: Record = field(default_factory=Record)
    marked: Record = field(default_factory=Record)
    erased_since_mark: bool = False
    in_vault_at_mark: bool = False
    # An import has made it since the mark, with dates from before that.
    backdated: bool = False
    # The values that no read gave at the mark.
    hidden_at_mark: set[int] = field(default_factory=set)
    backed_up: Record = field(default_factory=Record)
    in_vault: Record = field(default_factory=Record)
    # Whether this secret explains the last command's exit code, if that was not 0.
    explains: bool = False
    # The fewest versions to which the last step may have cut the history.
    cut_to: int | None = None
    # The values that the last step, a rollback, may have made readable as they were.
    may_open: set[int] = field(default_factory=set)

    def erase(self) -> None:
        self.erased_since_mark |= self.now != Record()
        self.now, self.hidden_at_mark = Record(), set()


@dataclass
class Settings:
    keep: bool = False
    versions: int = 10
    tight: bool = False
    # Some secret has `max_versions`, so its versions can get a write of several secrets refused.
    limited: bool = False


@dataclass
class Result:
    """What a step's caller knows: its times, what it named and what it was told."""

    # 0 for success, a command's exit code, or a refusal's HTTP status.
    code: int = 0
    said: str = ""
    sent: int = 0
    answered: int = 0
    newest: int = 0
    raced: bool = False

    @property
    def for_quota(self) -> bool:
        return self.code != 0 and "quota" in self.said


class Impossible(Exception):
    """The answer does not fit this branch."""


class Unchanged(Exception):
    """The step was rightly refused."""


@dataclass
class Branch:
    settings: Settings
    result: Result
    choices: list[bool]
    asked: int = 0

    def either(self) -> bool:
        """The manual allows both."""
        if self.asked == len(self.choices):
            self.choices.append(False)
        self.asked += 1
        return self.choices[self.asked - 1]

    def refused(self, must: object = False, may: object = False) -> None:
        """Returns only if the request passed, and was allowed to."""
        if self.result.code and (must or may):
            raise Unchanged
        if self.result.code:
            about = "quota" if self.result.for_quota else "answer"
            raise Impossible(f"{about}: refused with {self.result.said}")
        if must:
            raise Impossible("answer: passed, but must be refused")

    @property
    def full(self) -> bool:
        return self.settings.tight and self.result.for_quota


def branches(
    secret: Secret,
    settings: Settings,
    result: Result,
    rule: Callable[[Secret, Branch], None],
) -> Iterator[Secret | str]:
    """Each state that the rule may leave, or why a branch leaves none."""
    waiting: list[list[bool]] = [[]]
    while waiting:
        given = waiting.pop()
        after, branch = copy.deepcopy(secret), Branch(settings, result, list(given))
        try:
            rule(after, branch)
            yield after
        except Unchanged:
            yield after
        except Impossible as why:
            yield str(why)
        for at in range(len(given), len(branch.choices)):
            waiting.append([*branch.choices[:at], True])
