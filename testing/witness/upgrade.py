"""A cluster that an earlier release made, taken through the upgrade in docs/install.md while its first agents go on."""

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
        self.had_old_nodes = True

    async def begin(self) -> None:
        cluster = self.cluster
        cluster.record.raised_from = cluster.format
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
        self._note_old_nodes()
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
        cluster.record.raised = monotonic()
        print(f"{monotonic():.1f} the format is raised", flush=True)

    def _note_old_nodes(self) -> None:
        """Since the last look, one may have been upgraded, or removed by a fault."""
        if self.had_old_nodes:
            self.cluster.record.old_until = monotonic()
        self.had_old_nodes = any(it.kedge == self.old for it in self.cluster.nodes)

    async def _restart(self, host: Host, kedge: Path) -> None:
        await host.stop()
        host.kedge = kedge
        self._note_old_nodes()
        host.start()
        await asyncio.sleep(0.5)
        await self.cluster.wait_safe()
        # The guide asks for both. But SAFE says that every replica votes, which an earlier release said too soon.
        if host.role == "registry" and kedge == self.new:
            is_false = not await host.is_ready()
            self.hosts.measured(
                "status", "SAFE beside a replica that is not ready", is_false, most=0
            )
        deadline = monotonic() + PATIENCE
        while not await host.is_ready():
            if monotonic() > deadline:
                raise Stuck(f"{host.name} is not ready after {PATIENCE} s")
            await asyncio.sleep(0.1)
