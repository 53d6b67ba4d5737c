"""An admin who knows only which machines are off, and does what `kedge status` and docs/operate/recovery.md say."""

import json
import random
import re
from asyncio import sleep
from math import inf
from time import monotonic
from typing import Any

from ..cluster import Cluster, Stuck, attempt
from ..host import Host
from .story import Acceptance, Disaster

PATIENCE = 400
# How often in a row the status must be the same before the admin believes it.
LOOKS = 5


def say(*words: object) -> None:
    print(f"{monotonic():.1f}", *words, flush=True)


class Admin:
    def __init__(
        self,
        cluster: Cluster,
        rng: random.Random,
        disaster: Disaster,
        off: list[Host],
        witnesses: list[Host],
    ) -> None:
        self.cluster, self.rng, self.disaster = cluster, rng, disaster
        self.off, self.witnesses = off, witnesses

    async def mend(self) -> None:
        deadline = monotonic() + PATIENCE
        while monotonic() < deadline:
            self._start_servers()
            status = await self._steady_status()
            advice = " ".join(
                f"{each['problem']}: {each['remedy']}." for each in status["findings"]
            )
            say("status:", status["health"], advice)
            nodes = {node["id"]: node for node in status["nodes"]}
            serves = status["health"] != "down"
            serving = sum(node["serving"] for node in nodes.values())
            if serves and not self.off and serving == len(self.cluster.nodes):
                return
            for host in self.cluster.nodes:
                remedy = nodes.get(host.id, {}).get("remedy") or ""
                if serves and "move its `data/` away" in remedy:
                    say("empties the stranger", host.name)
                    host.wipe()
                    self.witnesses = [w for w in self.witnesses if w is not host]
                elif "restart it to join" in remedy or (
                    serves and host.id not in nodes
                ):
                    host.kill()
            command = [] if serves else self._command(advice)
            if self.off and (not command or self.rng.random() < 0.25):
                say("starts", *(host.name for host in self.off))
                self.off = []
            elif command:
                await self._run(command)
        raise Stuck(f"following `status` mended nothing in {PATIENCE} s: {advice}")

    def _start_servers(self) -> None:
        for host in self.cluster.servers:
            if host not in self.off:
                host.mend()
        if self._running_witnesses() and not set(self.off) & set(self.cluster.replicas):
            self.disaster.witnessed = min(self.disaster.witnessed, monotonic())

    def _running_witnesses(self) -> list[str]:
        return [node.id for node in self.witnesses if node not in self.off]

    async def _steady_status(self) -> dict[str, Any]:
        seen: list[object] = []
        while len(seen) < LOOKS or (len(set(seen[-LOOKS:])) > 1 and len(seen) < 20):
            await sleep(1)
            done = await attempt(*self.cluster.admin_command, "status")
            failure = {"problem": "no status", "remedy": done.stderr}
            down = {"health": "down", "nodes": [], "findings": [failure]}
            status: dict[str, Any] = json.loads(done.stdout) if done.stdout else down
            serving = sum(node["serving"] for node in status["nodes"])
            seen.append((status["health"] == "down", serving))
        return status

    def _command(self, advice: str) -> list[str]:
        if offered := re.findall(r"`kedge (recover[^`]*)`", advice):
            words: list[str] = max(offered, key=len).split()
            if "NODE" in words:
                named = re.findall(r"[Nn]ode ([0-9a-f]{16,}) (?:\(|has a hist)", advice)
                words[words.index("NODE")] = self.rng.choice(named or ["NODE"])
            for slot, replica in enumerate(self.cluster.replicas):
                words += ["--dead", str(slot)] * (replica in self.off)
            return words
        gone = [node.id for node in self.cluster.nodes if node in self.off]
        is_offered = gone and "`kedge node remove`" in advice
        return ["node", "remove", *gone] if is_offered else []

    async def _run(self, words: list[str], after: float = inf) -> None:
        if "--accept-loss" in words:
            running = self._running_witnesses()
            if "--keep" in words and words[words.index("--keep") + 1] not in running:
                running = []
            accepted = Acceptance(monotonic(), after, len(running))
            self.disaster.acceptances.append(accepted)
        say("$ kedge", *words)
        done = await attempt(*self.cluster.admin_command, *words)
        say("exit", done.returncode, *(done.stdout + done.stderr).split())
        if agreeing := re.search(r"`kedge (recover[^`]* --lose \w+)`", done.stderr):
            shown = re.search(r"every write after version (\d+)", done.stderr)
            await self._run(agreeing[1].split(), int(shown[1]) if shown else 0)
        elif "--accept-empty" in done.stderr and "--accept-empty" not in words:
            await self._run([*words, "--accept-empty"], after)
        elif "or agree to that with --accept-loss" in done.stderr:
            # It covers only a later rollback, so it excuses nothing here.
            await attempt(*self.cluster.admin_command, *words, "--accept-loss")
