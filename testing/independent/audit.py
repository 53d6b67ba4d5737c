"""Keeps the audit trails in both ways that docs/operate/audit.md advises: copies of the files, and an auditor's exports."""

import asyncio
import json
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from .cluster import Cluster, Stuck, attempt
from .record import WRITES, Trail

# Nothing is missing; hosts have cut some trails short; a member gave none, and the next run catches up.
EXPORTED = (0, 1, 3, 5)


class Archive:
    """It collects only after a fault has ended, so each record must outlive the fault in which it was made."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.folder = cluster, cluster.folder / "archive"
        self.auditor = cluster.folder / "auditor.toml"
        self.exported: list[str] = []

    async def collect(self) -> None:
        self.folder.mkdir(exist_ok=True)
        for node in self.cluster.nodes:
            for path in node.data.glob("audit/*.audit"):
                await asyncio.to_thread(self._keep, path)
        await self._export()

    async def search(self, since: float) -> list[Trail]:
        await self.collect()
        cluster = self.cluster
        admin = cluster.kedge, "--json", "--profile", cluster.folder / "admin.toml"
        # It exits with 1, since hosts have cut some trails short.
        done = await attempt(
            *admin, "audit", "find", "--limit", str(10**8), self.folder
        )
        if not done.stdout:
            raise Stuck(f"audit find failed: {done.stderr}")
        lines = (json.loads(line) for run in self.exported for line in run.splitlines())
        return [
            _trail("find", since, json.loads(done.stdout)["found"]),
            _trail("export", since, lines),
        ]

    async def _export(self) -> None:
        cluster = self.cluster
        if not self.auditor.exists():
            made = await cluster.admin("delegate", "new", "--out", self.auditor)
            await cluster.admin("delegate", "add", json.loads(made)["key"], "--audit")
        auditor = cluster.kedge, "--profile", self.auditor
        cursor = self.auditor.with_suffix(".cursor")
        done = await attempt(*auditor, "audit", "export", "--cursor", cursor)
        if done.returncode not in EXPORTED or (done.returncode and not done.stdout):
            raise Stuck(f"audit export failed: {done.stderr}")
        self.exported.append(done.stdout)

    def _keep(self, path: Path) -> None:
        """Only ever appends, so that a file which a host has rolled back spoils no copy."""
        with suppress(FileNotFoundError), (self.folder / path.name).open("ab") as copy:
            copy.write(path.read_bytes()[copy.tell() :])


def _trail(command: str, since: float, lines: Iterable[dict[str, Any]]) -> Trail:
    trail = Trail(since, [], command)
    for line in lines:
        event = line["event"]
        if event in WRITES and line["result"] == "ok":
            what = line["app"], event, line["name"], line["detail"], line["instance"]
            trail.records.append(what)
        elif event in ("login", "renew"):
            trail.logins.append((event, line["instance"], line["detail"]))
    return trail
