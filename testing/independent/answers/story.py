"""What the clients sent and were told, and what the cluster turned out to hold."""

import hashlib
import json
from dataclasses import dataclass, field
from math import inf

OK, UNKNOWN = "ok", "outcome_unknown"
SHELF, FILLER, RECEIPTS = "shelf/", "shelf/m", "receipts/"

# Each name's value and version. A file has no version.
Shown = dict[str, tuple[str, int | None]]


@dataclass(kw_only=True)
class Call:
    client: str
    scene: str
    sent: float
    ended: float = inf
    outcome: str = UNKNOWN
    message: str = ""


@dataclass(kw_only=True)
class Write(Call):
    """One of several secrets ends with a receipt: a name that no other write has. None deletes."""

    entries: dict[str, str | None] = field(repr=False)
    receipt: str = ""
    version: int = 0


@dataclass(kw_only=True)
class Read(Call):
    """Of the names that start with `prefix`. The filler never changes, so only its digest is kept."""

    prefix: str
    shown: Shown = field(default_factory=dict, repr=False)
    filler: str = ""
    # A cache or a folder need not have what other clients know.
    may_lag: bool = False


@dataclass
class Watch:
    client: str
    after: int
    # Name, version and whether it is a delete.
    events: list[tuple[str, int, bool]] = field(default_factory=list, repr=False)
    outcome: str = OK


@dataclass
class Story:
    filler: dict[str, str] = field(default_factory=dict)
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    watches: list[Watch] = field(default_factory=list)
    # The versions of each receipt at the end.
    receipts: dict[str, list[int]] = field(default_factory=dict)
    # Whatever had to succeed, and whether it did.
    needs: list[tuple[str, bool]] = field(default_factory=list)
    # Until then, a write of several secrets may be refused as invalid.
    raised: float = 0
    scene: str = "start"


def group_of(name: str) -> str:
    """The secrets of a group change together. Their names are `shelf/PLACE/GROUP/...`."""
    return name.split("/")[2]


def digest(filler: dict[str, str]) -> str:
    text = json.dumps(sorted(filler.items()))
    return hashlib.sha256(text.encode()).hexdigest() if filler else ""
