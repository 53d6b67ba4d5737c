"""For each promise: how much evidence there was, and what spoke against it."""

from collections import Counter, defaultdict

PROMISES = {
    "P1": "one key for each request, and none for two",
    "P2": "each secret is linearizable; no acknowledgement without a majority",
    "P3": "revoked nodes and clients are cut off within 10 s",
    "P4": "a node without a majority refuses",
    "P5": "every node holds the same secret",
    "P6": "no holder seals the secret to a large share of a crowd",
    "P7": "a node's bytes, idle and for a write, don't grow with the cluster",
    "errors": "only documented errors; a refused write never applies",
    "conditions": "a write applies exactly if its condition holds",
    "idempotency": "a repeat applies at most once, and gets the first answer",
    "versions": "one log, whose versions rise and stay below 2^53",
    "previous": "the value from before the last overwrite",
    "lists": "current, complete, in order, and no older than their version",
    "batches": "a page of many secrets is current, and of one moment",
    "together": "a page or a backup has all of a write of several secrets, or none",
    "histories": "numbers count up; kept values stay, deleted and destroyed ones don't show",
    "history": "the last puts since a delete, each with its writer and its value",
    "backup": "a restored backup is of one moment, and has what was acknowledged before",
    "roles": "a client gets nothing outside its role or a share",
    "login": "only a good token of a client that is not revoked gets a certificate",
    "datagrams": "they are used, and copies and altered ones are refused",
    "rotation": "the generation named, or the newest within 10 s; none that is retired",
    "named keys": "a rotation or disabling bites within 10 s; ciphertexts open everywhere",
    "destroyed": "a destroyed app or named key stays so when disks go back",
    "barred": "no write applies that a client sent after its revocation returned",
    "audit": "every acknowledged write and each login has its record, found and exported",
    "rollback": "a rollback or restore puts back what it can, no more, and says so",
    "custody": "one admin of three changes nothing, and opens no backup or server's folder",
    "isolation": "an app sees only its own",
    "read-only": "nobody writes without the right",
    "watch": "every change, once and in order, across nodes",
    "lifetimes": "no secret expires early",
    "sealed": "no name, value or key on a disk, in a log or in metrics",
    "leased": "a revoked client gets at most 16 leased decrypts from a frozen node",
    "veto": "a dated request gets 503 where the clocks disagree about a lifetime",
    "tracing": "ids, timings, slow requests, usage and unused secrets fit what the clients saw",
    "status": "not SAFE without an authority",
    "P6 pace": "a crowd joins within a minute, while writes and derives go on",
    "damage": "a node serves on through a little damage, counts it and repairs it",
    "fail-over": "a leader whose links keep breaking gives way",
    "goes on": "a connected majority, restored clients and clients with dead seeds are served",
    "timely": "an answer within 5 s; lifetimes end; service returns",
}
# A machine that is too busy can break these by itself.
OF_TIME = {"P6 pace", "damage", "fail-over", "goes on", "timely"}


class Verdict:
    def __init__(self, promises: dict[str, str] = PROMISES) -> None:
        self.promises = promises
        self.checked: Counter[str] = Counter()
        self.broken: defaultdict[str, list[str]] = defaultdict(list)
        self.notes: list[str] = []

    def require(self, promise: str, holds: bool, *evidence: object) -> bool:
        self.checked[promise] += 1
        if not holds:
            self.broken[promise].append(" ".join(map(str, evidence)))
        return holds

    def exit_code(self) -> int:
        """1 for a wrong answer; 2 for a late one."""
        if self.broken.keys() - OF_TIME:
            return 1
        return 2 if self.broken else 0

    def __str__(self) -> str:
        lines = []
        for promise, meaning in self.promises.items():
            against = self.broken.get(promise, [])
            word = "kept" if self.checked[promise] else "untested"
            word = f"BROKEN {len(against)}x" if against else word
            lines.append(f"{promise:12}{word:13}{self.checked[promise]:8}  {meaning}")
            lines += [f"    {each}" for each in against[:5]]
        return "\n".join(lines + self.notes)
