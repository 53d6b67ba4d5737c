"""Hosts that give any servers any disks that they ever had, cut the power, and leave machines off."""

import json
import random
import shutil
import signal
from asyncio import gather, sleep
from time import monotonic

from ..cluster import Cluster
from ..host import Host
from .admin import Admin, say
from .clients import APP, Clients
from .judge import MAJORITY, SETTLES
from .story import Disaster

FLOOR = 3
MOST_COPIES = 4


class Hosts:
    def __init__(self, cluster: Cluster, clients: Clients, rng: random.Random) -> None:
        self.cluster, self.clients, self.rng = cluster, clients, rng
        self.disasters: list[Disaster] = []
        self.copies: list[str] = []
        self.drops = rng.random() < 0.5

    async def start(self) -> None:
        await self.cluster.start()
        await self.clients.start()
        if self.drops:
            say("silent members are dropped")
            await self.cluster.admin("node", "minimum", str(FLOOR), "--drop-silent")

    async def cause_one(self) -> None:
        cluster, rng = self.cluster, self.rng
        self.clients.resume()
        await sleep(1)
        await self._copy_disks()
        revoked = await self._give_orders()
        early = self._some(cluster.nodes, (0, 0, 1, 3, MAJORITY if self.drops else 2))
        await gather(*(node.lose_power() for node in early))
        await sleep(SETTLES + rng.uniform(1, 5))

        back, off = self._pick_victims(early)
        witnesses = [node for node in cluster.nodes if node not in back + early]
        dead = rng.choice((cluster.servers, list(dict.fromkeys(back + off))))
        disaster = Disaster(monotonic(), revoked=revoked)
        disaster.registry_forgot = len({*back, *off} & set(cluster.replicas)) > 2
        disaster.nodes_forgot = len(cluster.nodes) - len(witnesses) >= MAJORITY
        disaster.witnesses = len(set(witnesses) - set(off))
        self.disasters.append(disaster)
        for host in dead:
            host.signal(signal.SIGSTOP)
        await gather(*(host.lose_power() for host in dead))
        say(f"DISASTER {len(self.disasters)}:", await self._swap_disks(back))
        for what, hosts in (("died early", early), ("lost power", dead), ("off", off)):
            say(f"{what}:", *(host.name for host in hosts))

        await Admin(cluster, rng, disaster, off, witnesses).mend()
        await self.clients.finish_requests()
        disaster.mended = monotonic()
        await self.clients.read_back()
        disaster.end = monotonic()
        if disaster.registry_forgot and not witnesses and not disaster.acceptances:
            # Nobody gave those histories up, so nothing says which is the true one.
            self._discard_copies(0)
        await self.clients.replace_an_agent()

    def _pick_victims(self, early: list[Host]) -> tuple[list[Host], list[Host]]:
        """Those whose disks go back, and those that stay off. In one case of three, no server that runs can tell."""
        nodes, replicas = self.cluster.nodes, self.cluster.replicas
        is_hidden = self.rng.random() < 1 / 3
        back = self._some(nodes, (4, 5, 6, 7) if is_hidden else (0, 1, 3, 4, 5, 6, 7))
        others = [node for node in nodes if node not in back]
        if is_hidden:
            return back + replicas, others
        witnesses = [node for node in others if node not in early]
        off = self.rng.choice(([], witnesses[:5], self._some(nodes, (1, 3, 4))))
        back += self._some(replicas, (0, 2, 3, 4, 5, 5, 5))
        return back, off + self._some(replicas, (0, 0, 0, 1, 2))

    def _some(self, hosts: list[Host], counts: tuple[int, ...]) -> list[Host]:
        return self.rng.sample(hosts, self.rng.choice(counts))

    async def _copy_disks(self) -> None:
        self._discard_copies(MOST_COPIES - 1)
        self.copies.append(f"copy-{len(self.disasters) + 1}")
        for host in self.cluster.servers:
            await host.save_disk(self.copies[-1])
        await sleep(1)

    def _discard_copies(self, left: int) -> None:
        while len(self.copies) > left:
            oldest = self.copies.pop(0)
            for host in self.cluster.servers:
                shutil.rmtree(host.folder / oldest)

    async def _give_orders(self) -> dict[str, float]:
        cluster, thief = self.cluster, f"thief-{len(self.disasters)}"
        await cluster.admin("secret", "rotate")
        await self.clients.change_key("rotate")
        await cluster.issue(APP, thief, False)
        done = await cluster.admin("app", "revoke", APP, "--instance", thief)
        self.clients.thieves += self.clients.at_every_node(APP, thief)
        return {thief: monotonic()} if json.loads(done).get("saved", True) else {}

    async def _swap_disks(self, hosts: list[Host]) -> dict[str, str]:
        """One of the key nodes is never emptied, so that the master secret stays."""
        rng, disks = self.rng, {}
        usual, odd_share = rng.choice(self.copies), rng.choice((0, 0, 0.3, 1))
        empties_registry = rng.random() < 0.15
        spared = next((host for host in hosts if host.role == "node"), None)
        for host in hosts:
            disk = usual
            if rng.random() < odd_share:
                disk = rng.choice(self.copies + ["empty"] * (host is not spared))
            if disk == "empty" or (empties_registry and host.role == "registry"):
                disk = "empty"
                host.wipe()
            else:
                shutil.rmtree(host.data)
                await host.restore_disk(disk)
            disks[host.name] = disk
        return dict(sorted(disks.items()))
