"""A cluster that an earlier release made, taken through docs/operate/upgrade.md while its first agents go on."""

import asyncio
import json
import shutil
from pathlib import Path
from time import monotonic

from .cluster import NEWEST_FORMAT, PATIENCE, Stuck
from .faults import Hosts
from .host import Host
from .record import LEASE


class Upgrade:
    def __init__(self, hosts: Hosts, old: Path) -> None:
        self.hosts, self.cluster = hosts, hosts.cluster
        self.old, self.new = old, hosts.cluster.kedge
        self.cluster.kedge = old

    async def begin(self) -> None:
        cluster = self.cluster
        await self._allow()
        for group in (cluster.nodes, cluster.replicas):
            for host in self.hosts.rng.sample(group, len(group) // 2):
                await self._restart(host, self.new)

    async def roll_calmly(self) -> None:
        """Forward, back, forward and the raise. No agent's request may fail."""
        hosts, cluster, start = self.hosts, self.cluster, monotonic()
        await self._allow()
        servers = [cluster.authority, *cluster.servers]
        for kedge in (self.new, self.old):
            for host in hosts.rng.sample(servers, len(servers)):
                await self._restart(host, kedge)
        await self.finish()
        await asyncio.sleep(LEASE)
        calls = [c for c in hosts.record.calls if c.sent > start]
        statuses = [c.status for c in calls if c.via.startswith("agent")]
        statuses += [call.status for call in hosts.record.vault if call.sent > start]
        failed = sum(not 200 <= status < 429 for status in statuses)
        what = f"of {len(statuses)} requests through agents, failed in the upgrade"
        hosts.measured("goes on", what, failed, most=0)

    async def shuffle(self) -> None:
        """Rolls one server forward or back."""
        host = self.hosts.rng.choice(self.cluster.servers)
        await self._restart(host, self.old if host.kedge == self.new else self.new)

    async def finish(self) -> None:
        cluster = self.cluster
        for host in (cluster.authority, *cluster.servers):
            if host.kedge == self.old:
                await self._restart(host, self.new)
        cluster.kedge, deadline = self.new, monotonic() + PATIENCE
        while cluster.format < NEWEST_FORMAT:
            try:
                await cluster.admin("format", "raise")
                cluster.format = NEWEST_FORMAT
            except Stuck:
                # Until the registry has heard from every node what it reads.
                if monotonic() > deadline:
                    raise
                await asyncio.sleep(1)
        await cluster.wait_safe()
        print(f"{monotonic():.1f} the format is raised", flush=True)

    async def _allow(self) -> None:
        allowed = json.loads(await self.cluster.admin("release", "allow", self.new))
        for host in self.cluster.servers:
            shutil.copy(allowed["file"], host.folder / "releases")

    async def _restart(self, host: Host, kedge: Path) -> None:
        await host.stop()
        host.kedge = kedge
        host.start()
        await asyncio.sleep(0.5)
        await self.cluster.wait_safe()
        # The guide asks for both, but SAFE alone says that every replica votes.
        if host.role == "registry":
            is_false = not await host.is_ready()
            self.hosts.measured(
                "status", "SAFE beside a replica that is not ready", is_false, most=0
            )
        deadline = monotonic() + PATIENCE
        while not await host.is_ready():
            if monotonic() > deadline:
                raise Stuck(f"{host.name} is not ready after {PATIENCE} s")
            await asyncio.sleep(0.1)
