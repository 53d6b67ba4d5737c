"""Keeps copies of the audit files, as docs/audit.md advises, and searches them at the end."""

import asyncio
import json
import subprocess
from contextlib import suppress
from pathlib import Path

from .cluster import Cluster, Stuck
from .record import WRITES, Trail


class Archive:
    """It copies only after a fault has ended, so each record must outlive the fault in which it was made."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.folder = cluster, cluster.folder / "archive"

    async def collect(self) -> None:
        self.folder.mkdir(exist_ok=True)
        for node in self.cluster.nodes:
            for path in node.data.glob("audit/*.audit"):
                await asyncio.to_thread(self._keep, path)

    async def search(self, since: float) -> Trail:
        await self.collect()
        cluster = self.cluster
        admin = cluster.kedge, "--json", "--profile", cluster.folder / "admin.toml"
        command = *admin, "audit", "find", "--limit", str(10**8), self.folder
        # It exits with 1, since hosts have cut some trails short.
        done = await asyncio.to_thread(
            subprocess.run, command, capture_output=True, text=True
        )
        if not done.stdout:
            raise Stuck(f"audit find failed: {done.stderr}")
        fields = "app", "event", "name", "detail", "instance"
        records = [
            tuple(each[field] for field in fields)
            for each in json.loads(done.stdout)["found"]
            if each["event"] in WRITES and each["result"] == "ok"
        ]
        return Trail(since, records)

    def _keep(self, path: Path) -> None:
        """Only ever appends, so that a file which a host has rolled back spoils no copy."""
        with suppress(FileNotFoundError), (self.folder / path.name).open("ab") as copy:
            copy.write(path.read_bytes()[copy.tell() :])
