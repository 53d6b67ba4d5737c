"""Sequences of steps: how a seed draws one, and its text, such as `keep; put a; delete a`."""

import random
from dataclasses import dataclass

NAMES = ("a", "b")
CURRENT, PREVIOUS = "AWSCURRENT", "AWSPREVIOUS"
STAGES = (CURRENT, PREVIOUS, "AWSPENDING", "blue")


@dataclass(frozen=True)
class Step:
    op: str
    words: tuple[str, ...]
    # Unique in its sequence. It names the step's value, tag and token.
    serial: int

    @property
    def name(self) -> str:
        return self.words[0]

    @property
    def numbers(self) -> list[int]:
        return [int(it) for it in self.words if it.isdigit()]

    @property
    def stages(self) -> list[str]:
        return [it for it in self.words if it in STAGES]

    @property
    def text(self) -> str:
        return ("same" if "same" in self.words else f"v{self.serial}").ljust(300, ".")

    @property
    def token(self) -> str:
        return f"token-{self.serial}".ljust(32, "-")

    def named(self, newest: int) -> list[int]:
        """Its numbers count back from the newest version."""
        return [max(1, newest - it) for it in self.numbers]

    def __str__(self) -> str:
        return " ".join([self.op, *self.words])


def parse(text: str) -> list[Step]:
    lines = [it.split() for it in text.split(";") if it.strip()]
    return [Step(it[0], tuple(it[1:]), at + 1) for at, it in enumerate(lines)]


BACK = ["0", "0", "0", "1", "1", "2", "3", "4", "0 1", "1 2", "0 1 2 3"]
KIND = ["", "", "", "binary", "binary", "same", "same binary"]
# Each has a weight, and lists from which it takes one entry each.
Table = dict[str, tuple[float, list[list[str]]]]
REQUESTS: Table = {
    "put": (
        5,
        [
            ["", "", "", "same", "absent", "twice", "batch"],
            ["", "", "", "9000", "5000"],
        ],
    ),
    "delete": (2, [["", "", "batch"]]),
    "expire": (0.4, []),
    "kv_put": (2, [["", "", "cas"]]),
    "kv_patch": (0.7, []),
    "kv_value": (0.7, []),
    "kv_delete": (2, [["", *BACK]]),
    "kv_undelete": (3, [BACK]),
    "kv_destroy": (1.5, [BACK]),
    "kv_erase": (0.5, []),
    "kv_tag": (1, []),
    "kv_limit": (0.7, [["1", "2", "3", "0"]]),
    "aws_create": (2, [[*KIND, "empty", "empty"]]),
    "aws_put": (
        5,
        [
            ["", "", "AWSPENDING", "AWSPENDING", "blue", "AWSCURRENT blue", "update"],
            KIND,
            ["", "", "", "twice"],
        ],
    ),
    "aws_move": (3, [[CURRENT, CURRENT, *STAGES], ["AWSPENDING", *STAGES]]),
    "aws_unstage": (0.7, [list(STAGES)]),
    "aws_describe": (0.7, []),
    "aws_tag": (0.7, []),
    "aws_delete": (1.5, []),
    "aws_restore": (2, []),
    "aws_erase": (0.7, []),
}
TOOLS: Table = {
    "mark": (0.5, []),
    "rollback": (3, [["", "", "", "killed 15", "killed 25", "killed 40"]]),
    "backup": (0.2, []),
    "restore": (2, [["", "prune"]]),
    "import": (1, [list(NAMES), ["", "overwrite"], ["", "same"]]),
    "source_put": (1.5, [["a", "a", "b"], ["1", "1", "2", "3", "9", "23"]]),
    "source_delete": (0.5, [["a"], ["0", "1", "2"]]),
    "import_history": (2.5, [["", "", "", "killed 30", "killed 60"]]),
    "quota": (0.7, [["1500", "2500", "6000"]]),
}
# A sequence has all of a group or none, and starts it early with the first.
GROUPS = [
    (0.5, ["mark", "rollback"]),
    (0.25, ["backup", "restore"]),
    (0.25, ["source_put", "source_delete", "import_history"]),
    (0.2, ["import"]),
    (0.2, ["quota"]),
]
SETTINGS = ("keep", "versions")
# The two steps after `race` run at once, each at its own agent.
RIVALS = set(REQUESTS) - {"expire", "aws_move", "aws_unstage"}


def draw(seed: int) -> str:
    """Each sequence leaves out many kinds of step, so that the rest meet often."""
    dice = random.Random(seed)
    table = REQUESTS | TOOLS
    requests = [it for it in REQUESTS if dice.random() < 0.5]
    requests.append(dice.choice(["put", "aws_create"]))
    groups = [ops for chance, ops in GROUPS if dice.random() < chance]
    names = dice.choice(["a", "aaab"])

    def one(ops: list[str], among: str = names) -> str:
        (op,) = dice.choices(ops, [table[it][0] for it in ops])
        words = [dice.choice(it) for it in table[op][1]]
        if op in REQUESTS:
            words = [dice.choice(among), *words, dice.choice(["", "", "cached"])]
        return " ".join(it for it in [op, *words] if it)

    ops = requests + [op for group in groups for op in group]
    rivals = [it for it in requests if it in RIVALS]
    lines = [one(["put", "kv_put", "aws_create"])] if dice.random() < 0.7 else []
    for _ in range(dice.randint(8, 20)):
        if dice.random() < 0.08:
            lines.append(f"race; {one(rivals, 'a')}; {one(rivals, 'a')}")
        else:
            lines.append(one(ops))
    for group in groups:
        lines.insert(dice.randint(1, 6), one(group[:1]))
    if "source_put" in ops and dice.random() < 0.8:
        lines[:0] = [one(["source_put"]), "import_history"]
    settings = dice.choice([[], ["keep"]])
    settings += dice.choice([[], [], ["versions 2"], ["versions 4"]])
    return "; ".join(settings + lines)
