"""What the clients sent and got, and what the hosts did. Times are seconds on one monotonic clock."""

import json
from dataclasses import asdict, dataclass, field
from math import inf
from pathlib import Path
from typing import Any

# Statuses beside HTTP's: no connection came about; the request left and nothing came back.
NOT_SENT, NO_ANSWER = -1, 0
# The answers that say something about keys or secrets.
INFORMATIVE = (200, 404, 409, 412)
WRITES = ("put", "delete")
DERIVES = ("derive", "numbered", "newest")
LEASE = 8


@dataclass
class Call:
    """One request. A write that is repeated under its idempotency key makes several, with one `write`."""

    # A key is asked for by derive, numbered or newest, and a named key's hmac is recorded as one.
    op: str  # those, or get, previous, version, history, list, batch, backup, put or delete
    app: str
    name: str = ""  # for a list or a batch, its prefix
    client: str = ""
    via: str = ""  # a node or an agent
    sent: float = 0
    ended: float = 0
    status: int = NOT_SENT
    code: str = ""
    version: int = 0
    value: str = ""  # the digest of the bytes written or read
    write: str = ""
    idempotency_key: str = ""
    together: str = ""  # the write of several secrets that this put is a part of
    wanted: int = 0  # the version or generation that it names
    if_match: int = 0
    if_absent: bool = False
    ttl: int = 0
    must_refuse: int = 0  # the status that a forbidden request, or a reused key, is due
    after: str = ""
    next: str | None = None
    listed: list[tuple[str, int]] = field(default_factory=list)
    keys: list[tuple[str, str, int, str]] = field(default_factory=list)
    # Of a batch: the names that it asks for in place of a prefix, those that it misses, and a digest for each listed.
    names: list[str] = field(default_factory=list)
    missing: list[str] = field(default_factory=list)
    values: list[str] = field(default_factory=list)
    # Of a history, newest first: each version with its writer.
    writers: list[tuple[int, str]] = field(default_factory=list)
    message: str = ""  # of an error
    is_http2: bool = False
    tells_time: bool = (
        False  # a plain derive with `Kedge-Time`, which a lease may answer
    )

    def __str__(self) -> str:
        return (
            f"{self.op} {self.app}:{self.name!r} via {self.via} "
            f"[{self.sent:.3f}, {self.ended:.3f}] -> {self.status} v{self.version}"
        )


@dataclass
class VaultCall:
    """One request to an agent's Vault interface. A secret's versions have the numbers 1, 2, 3 there."""

    op: str  # write, read, delete, undelete or destroy
    name: str
    asked: int = 0  # the number that it names, or for a write its `cas`
    value: str = ""
    number: int = 0
    sent: float = 0
    ended: float = 0
    status: int = NOT_SENT


@dataclass
class Trail:
    """What `kedge audit find` or `export` shows. A write is (app, put|delete, name, version, instance)."""

    since: float
    records: list[tuple[str, str, str, int, str]]
    command: str = "find"
    # (login|renew, instance, detail)
    logins: list[tuple[str, str, str]] = field(default_factory=list)


@dataclass
class Login:
    """A login or renewal, after which its node ran long enough to write its trail."""

    event: str
    instance: str  # of its own, or empty if it was refused
    refusal: str = ""


@dataclass
class Undone:
    """One secret in a rollback or a restore. Values are digests, and empty where it is absent."""

    by: str
    name: str
    due: str  # at the time that the command names
    planned: str  # when the command made its plan
    latest: str  # when the command began to write
    shown: list[str]  # afterwards, at each node
    action: str = ""  # as the command reports it
    is_lost: bool = False  # its history no longer has what is due
    must_say: bool = False


@dataclass
class Bar:
    """From a revocation's return until the order that undoes it: no write of these clients may apply."""

    start: float
    end: float
    clients: list[str]


@dataclass
class Stream:
    """One connection of a watch. An event is (arrival, put|delete|heartbeat, version, name)."""

    app: str
    prefix: str
    after: int
    client: str = ""
    via: str = ""
    events: list[tuple[float, str, int, str]] = field(default_factory=list)

    @property
    def reached(self) -> int:
        return max((event[2] for event in self.events), default=self.after)


@dataclass
class Silence:
    """A time in which some requests must not succeed. An empty list matches all."""

    promise: str
    why: str
    start: float
    end: float
    vias: list[str] = field(default_factory=list)
    clients: list[str] = field(default_factory=list)
    ops: list[str] = field(default_factory=list)
    ordered: float = 0  # for a revocation: when the admin's command returned
    below: float = inf  # it forbids only older versions or generations than this
    spared_ops: list[str] = field(default_factory=list)
    # Whether a derive that tells the time may go on for a lease's length.
    spares_leases: bool = True
    # For a revoked node: since when the network has held back what is sent to it.
    deaf_since: float = inf

    def covers(self, via: str, client: str, op: str) -> bool:
        if op in self.spared_ops:
            return False
        asked = ((via, self.vias), (client, self.clients), (op, self.ops))
        return all(not names or name in names for name, names in asked)


@dataclass
class Duty:
    """A time in which some requests must go on being answered."""

    promise: str
    why: str
    start: float
    end: float
    vias: list[str]
    ops: list[str]
    longest_gap: float
    least_share: float = 0


@dataclass
class Figure:
    """Something that a fault measured, and the range that the documents allow."""

    promise: str
    what: str
    value: float
    least: float = 0
    most: float = inf


@dataclass
class Crowd:
    """Nodes that joined at once, and how often each node sealed the secret meanwhile."""

    joiners: int
    seconds: float
    seals: list[int]


@dataclass
class Traffic:
    """What each node sent or stored, in one idle second or for one write."""

    what: str
    nodes: list[float]


@dataclass
class Span:
    what: str
    start: float
    end: float


@dataclass
class Sample:
    """What a node says about itself: its secret's hash, its height, and its counts of good answers."""

    node: str
    at: float
    secret_hash: str
    height: int
    answers: str


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    streams: list[Stream] = field(default_factory=list)
    silences: list[Silence] = field(default_factory=list)
    samples: list[Sample] = field(default_factory=list)
    faults: list[Span] = field(default_factory=list)
    # When a node had no working clock or CPU, and when the recorder itself ("recorder") was kept waiting.
    stalls: list[Span] = field(default_factory=list)
    leaks: list[str] = field(default_factory=list)
    troubles: list[str] = field(default_factory=list)
    duties: list[Duty] = field(default_factory=list)
    figures: list[Figure] = field(default_factory=list)
    crowds: list[Crowd] = field(default_factory=list)
    traffic: list[Traffic] = field(default_factory=list)
    vault: list[VaultCall] = field(default_factory=list)
    trails: list[Trail] = field(default_factory=list)
    bars: list[Bar] = field(default_factory=list)
    logins: list[Login] = field(default_factory=list)
    undone: list[Undone] = field(default_factory=list)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps({"format": 6, **asdict(self)}))

    @staticmethod
    def load(path: Path) -> "Record":
        saved: dict[str, Any] = json.loads(path.read_text())
        return Record(
            calls=[Call(**each) for each in saved["calls"]],
            streams=[Stream(**each) for each in saved["streams"]],
            silences=[Silence(**each) for each in saved["silences"]],
            samples=[Sample(**each) for each in saved["samples"]],
            faults=[Span(**each) for each in saved["faults"]],
            stalls=[Span(**each) for each in saved["stalls"]],
            leaks=saved["leaks"],
            troubles=saved["troubles"],
            duties=[Duty(**each) for each in saved["duties"]],
            figures=[Figure(**each) for each in saved["figures"]],
            crowds=[Crowd(**each) for each in saved["crowds"]],
            traffic=[Traffic(**each) for each in saved["traffic"]],
            vault=[VaultCall(**each) for each in saved["vault"]],
            trails=[Trail(**each) for each in saved["trails"]],
            bars=[Bar(**each) for each in saved["bars"]],
            logins=[Login(**each) for each in saved["logins"]],
            undone=[Undone(**each) for each in saved["undone"]],
        )
