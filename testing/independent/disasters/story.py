"""What the hosts and the admin did in each disaster."""

from dataclasses import dataclass, field
from math import inf


@dataclass
class Acceptance:
    """One run of `recover --accept-loss`."""

    at: float
    # The version after which the admin agreed to lose all, if the command had shown one.
    after: float
    # How many nodes ran with their present disks. None counts if `--keep` named another.
    witnesses: int


@dataclass
class Disaster:
    start: float
    # Whether most replicas went back, were emptied or stayed off.
    registry_forgot: bool = False
    # Whether so many nodes went back, were emptied or had missed writes, that they are a majority.
    nodes_forgot: bool = False
    # How many of the other nodes, the witnesses, ran from the start.
    witnesses: int = 0
    # Since when a witness and every replica have run.
    witnessed: float = inf
    acceptances: list[Acceptance] = field(default_factory=list)
    # Every node serves again, and is then asked for all that it has.
    mended: float = inf
    end: float = inf
    # The clients whose revocations said "Done" since the last disaster, and when.
    revoked: dict[str, float] = field(default_factory=dict)
