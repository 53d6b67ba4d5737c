"""A cluster that release 0.4.0 made, taken through the upgrade in docs/install.md while its first agents go on."""

import asyncio
import json
import shutil
from pathlib import Path
from time import monotonic

from .cluster import NEWEST_FORMAT, PATIENCE, Stuck
from .faults import Hosts
from .host import Host


class Upgrade:
    def __init__(self, hosts: Hosts, old: Path) -> None:
        self.hosts, self.cluster = hosts, hosts.cluster
        self.old, self.new = old, hosts.cluster.kedge
        self.cluster.kedge = old

    async def begin(self) -> None:
        cluster = self.cluster
        allowed = json.loads(await cluster.admin("release", "allow", self.new))
        for host in cluster.servers:
            shutil.copy(allowed["file"], host.folder / "releases")
        for group in (cluster.nodes, cluster.replicas):
            for host in self.hosts.rng.sample(group, len(group) // 2):
                await self._restart(host, self.new)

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
