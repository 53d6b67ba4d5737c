"""A cluster in three regions on loopback, made and run with the commands in docs/operate/install.md."""

import asyncio
import json
import random
import re
import shutil
import socket
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .host import DIRECT_PORT, HIDDEN_PORT, PEER_PORT, PORT, Host, start_tied
from .record import Figure, Record

ROOT = Path(__file__).parents[2]
REGIONS = ("east", "west", "eu")
REPLICA_REGIONS = (0, 0, 1, 1, 2)
NODE_REGIONS = (0, 1, 2, 0, 1, 2, 0)
FIRST_NODE_IP, LAST_IP = 10, 250
PATIENCE = 90
NEWEST_FORMAT = 8
LATENESS = re.compile("are on time|is stalled")
# The address that agents and commands call from.
AGENTS = Host("agents", Path("agents"), "127.0.0.1", 0)


class Stuck(Exception):
    """The cluster did not do in time what it should."""


class Cluster:
    replica_regions: tuple[int, ...] = REPLICA_REGIONS
    node_regions: tuple[int, ...] = NODE_REGIONS
    # Whether the libraries' way to a node leads through network.py.
    relays_clients = True

    def __init__(
        self, kedge: Path, folder: Path, record: Record, one_region: bool
    ) -> None:
        # `kedge` runs the admin's commands, new servers and new agents. An upgrade replaces it.
        self.kedge, self.folder, self.record = kedge, folder / "cluster", record
        self.format = NEWEST_FORMAT
        self.newest = kedge
        self.is_busy = False
        # In one region, the three groups of hosts share a name and have no delay between them.
        self.one_region = one_region
        self.regions = REGIONS[:1] * len(REGIONS) if one_region else REGIONS
        self.shim = folder / "shim.so"
        self.claim, self.subnet = _claim_subnet()
        self.authority = self._host("authority", 0, 1, 0)
        self.replicas = [
            self._host("registry", slot, 2 + slot, region)
            for slot, region in enumerate(self.replica_regions)
        ]
        self.nodes: list[Host] = []
        self.revoked: list[Host] = []
        self.clones: list[Host] = []
        self.agents: dict[str, subprocess.Popen[bytes]] = {}
        self.proxies: list[subprocess.Popen[bytes]] = []

    @property
    def servers(self) -> list[Host]:
        return self.nodes + self.replicas

    async def start(self) -> None:
        source = ROOT / "testing/lab/src/host/shim.c"
        await run_command(
            "cc", "-shared", "-fPIC", "-O2", "-o", self.shim, source, "-ldl"
        )
        init = ["--authority", f"{self.authority.ip}:{PORT}"]
        for replica in self.replicas:
            init += [
                "--registry",
                f"{self.regions[replica.region]}={replica.ip}:{PORT}",
            ]
        for number in range(len(self.node_regions)):
            init += ["--seed", f"{self.subnet}.{FIRST_NODE_IP + number}:{PORT}"]
        await self.init(init)
        await self._start_proxies()
        for host in (self.authority, *self.replicas):
            host.install(self.kedge, self.shim, self.record)
            host.start()
        # All at once, so that they race for the genesis.
        for node in [await self.add_node(region) for region in self.node_regions]:
            node.start()
        await self.wait_safe()
        self.format = (await self.status())["format"]

    async def init(self, options: list[str]) -> None:
        await run_command(self.kedge, "init", self.folder, *options)

    async def certify(self, node: Host, options: tuple[str | Path, ...]) -> str:
        return await self.admin("platform", "issue", *options, "--out", node.folder)

    async def shares(self, *backups: Path) -> tuple[str | Path, ...]:
        """The options that a restore needs beside the admin's own key."""
        return ()

    def stop(self) -> None:
        for host in (self.authority, *self.servers, *self.revoked, *self.clones):
            host.kill()
        for process in (*self.agents.values(), *self.proxies):
            process.kill()
            process.communicate()
        self.claim.close()

    def free_host(self, region: int) -> Host:
        """Regions follow from addresses, so it has the next free one of its region."""
        taken = {host.ip for host in self.nodes + self.revoked + self.clones}
        last = next(
            last
            for last in range(FIRST_NODE_IP + region, LAST_IP, len(REGIONS))
            if f"{self.subnet}.{last}" not in taken
        )
        return self._host("node", len(taken), last, region)

    async def clone(self, original: Host) -> Host:
        """A second boot from a copy of its folder, at another address."""
        twin = await self.copy_of(original, self.free_host(original.region))
        twin.install(original.kedge, self.shim, self.record)
        self.clones.append(twin)
        return twin

    async def copy_of(self, original: Host, twin: Host) -> Host:
        await original.pause()
        spare = shutil.ignore_patterns("old", "good", "server.log")
        await asyncio.to_thread(
            shutil.copytree, original.folder, twin.folder, ignore=spare
        )
        original.mend()
        config = twin.folder / "server.toml"
        config.write_text(
            config.read_text().replace(f'"{original.ip}:', f'"{twin.ip}:')
        )
        return twin

    async def add_node(self, region: int) -> Host:
        node = self.free_host(region)
        place = "--region", self.regions[region], "--address", f"{node.ip}:{PORT}"
        node.id = json.loads(await self.certify(node, place))["id"]
        node.install(self.kedge, self.shim, self.record)
        self.nodes.append(node)
        return node

    async def issue(
        self, app: str, instance: str, may_write: bool, *options: str
    ) -> Path:
        profile = self.folder / f"{instance}.toml"
        rights = ["--write", *options] if may_write else options
        await self.admin(
            "app", "issue", app, "--instance", instance, *rights, "--out", profile
        )
        return profile

    def seeds(self, node: Host, replicas: Iterable[Host]) -> list[str]:
        beacons = (f"registry@{each.ip}:{PORT}" for each in replicas)
        return [f"{node.ip}:{PORT}", *beacons]

    async def start_agent(
        self, profile: Path, region: int, seeds: list[str], kedge: Path | None = None
    ) -> Path:
        text = f'region = "{self.regions[region]}"\n{profile.read_text()}'
        if seeds:
            only = f"seeds = {json.dumps(seeds)}"
            text, found = re.subn(r"(?m)^seeds = \[[^]]*\]", only, text)
            assert found == 1
        profile.write_text(text)
        path = profile.with_suffix(".sock")
        command = kedge or self.kedge, "--profile", profile, "agent", "--socket", path
        agent = start_tied(command, profile.with_suffix(".log"))
        self.agents[profile.stem] = agent
        while not path.exists():
            if agent.poll() is not None:
                raise Stuck(f"the agent for {profile} did not start")
            await asyncio.sleep(0.02)
        return path

    @property
    def admin_command(self) -> tuple[str | Path, ...]:
        return self.kedge, "--json", "--profile", self.folder / "admin.toml"

    async def admin(self, *words: str | Path) -> str:
        return await run_command(*self.admin_command, *words)

    async def status(self) -> dict[str, Any]:
        """Empty if the cluster is down."""
        try:
            return dict(json.loads(await self.admin("status")))
        except Stuck:
            return {}

    async def wait_safe(self) -> None:
        """Also learns who the sequencer and the registry's leader are."""
        deadline, last = time.monotonic() + PATIENCE, ""
        while time.monotonic() < deadline:
            for host in self.servers:
                host.start()
            try:
                last = await self.admin("status")
            except Stuck as down:
                last = str(down)
            else:
                if self._take(json.loads(last)):
                    return
            await asyncio.sleep(0.3)
        (self.folder / "stuck.json").write_text(last)
        raise Stuck(f"not safe after {PATIENCE} s; see stuck.json")

    async def cut(self, pairs: Iterable[tuple[Host, Host]]) -> None:
        """Replaces the cuts. A pair stops the bytes from its first host to its second."""
        await self._order({"cut": [(a.ip, b.ip) for a, b in pairs]})

    async def break_links(self, pairs: Iterable[tuple[Host, Host]]) -> None:
        await self._order({"break": [(a.ip, b.ip) for a, b in pairs]})

    async def set_weather(self, **shares: float) -> int:
        """For the agents' datagrams, as network.py names the harms. Returns how many there have been so far."""
        return (await self._order({"weather": shares}))["datagrams"]

    async def bytes_sent(self) -> list[int]:
        """By each key node to other nodes and to the registry, so far, with TLS's overhead."""
        sent = await self._order({})
        return [sent[node.ip] for node in self.nodes]

    async def has_stalled(self, since: float) -> bool:
        """Whether a busy machine has stopped a proxy, and so cut its links."""
        return bool((await self._order({"since": since}))["stalled"])

    async def isolate(self, hosts: list[Host], among: list[Host] | None = None) -> None:
        others = [host for host in among or self.servers if host not in hosts]
        pairs = [(a, b) for a in hosts for b in others]
        await self.cut(pairs + [(b, a) for a, b in pairs])

    def _take(self, status: dict[str, Any]) -> bool:
        serving = {node["id"] for node in status["nodes"] if node["serving"]}
        by_id = {node.id: node for node in self.nodes}
        problems = [f["problem"] for f in status["findings"] if f["health"] != "safe"]
        is_excused = self.is_busy and all(map(LATENESS.search, problems))
        if not (status["health"] == "safe" or is_excused) or serving != by_id.keys():
            return False
        if status["sequencer"] not in by_id or status["leader"] is None:
            return False
        self.sequencer = by_id[status["sequencer"]]
        self.leader: Host = self.replicas[status["leader"]]
        self.record.figures += [
            Figure("timely", late, 1, most=0) for late in problems[:1]
        ]
        return True

    def _host(self, role: str, number: int, last: int, region: int) -> Host:
        return Host(
            role, self.folder / f"{role}-{number}", f"{self.subnet}.{last}", region
        )

    async def _start_proxies(self) -> None:
        regions = {replica.ip: replica.region for replica in self.replicas}
        ports = dict.fromkeys(regions, PORT)
        for last in range(FIRST_NODE_IP, LAST_IP):
            ip = f"{self.subnet}.{last}"
            regions[ip], ports[ip] = (last - FIRST_NODE_IP) % len(REGIONS), PEER_PORT
        setups = []
        for region in range(len(REGIONS)):
            self.proxies.append(
                start_tied((sys.executable, ROOT / "testing/independent/network.py"))
            )
            own = [ip for ip in regions if regions[ip] == region]
            routes = [(ip, ports[ip], HIDDEN_PORT, False) for ip in own]
            if self.relays_clients:
                nodes = [ip for ip in own if ports[ip] != PORT]
                routes += [(ip, PORT, DIRECT_PORT, True) for ip in nodes]
            setups.append(
                {"routes": routes, "regions": {} if self.one_region else regions}
            )
        await self._tell_proxies(setups)

    async def _order(self, order: object) -> Counter[str]:
        return await self._tell_proxies([order] * len(REGIONS))

    async def _tell_proxies(self, orders: Iterable[object]) -> Counter[str]:
        def tell(proxy: subprocess.Popen[bytes], order: object) -> Counter[str]:
            assert proxy.stdin and proxy.stdout
            proxy.stdin.write(json.dumps(order).encode() + b"\n")
            proxy.stdin.flush()
            if not (answer := proxy.stdout.readline()):
                raise Stuck("a proxy has ended")
            return Counter(json.loads(answer))

        told = zip(self.proxies, orders)
        sent = await asyncio.gather(*(asyncio.to_thread(tell, *each) for each in told))
        return sum(sent, Counter())


def _claim_subnet() -> tuple[socket.socket, str]:
    """No other run takes these addresses while the socket is open. The lab's start at 127.100."""
    for number in random.sample(range(1, 255), 254):
        try:
            return socket.create_server(
                (f"127.77.{number}.254", PORT)
            ), f"127.77.{number}"
        except OSError:
            continue
    raise Stuck("no loopback subnet is free")


async def attempt(
    *command: str | Path, folder: Path | None = None
) -> subprocess.CompletedProcess[str]:
    return await asyncio.to_thread(
        subprocess.run,
        command,
        cwd=folder,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )


async def run_command(*command: str | Path) -> str:
    done = await attempt(*command)
    if done.returncode:
        raise Stuck(f"{' '.join(map(str, command))} failed: {done.stderr}{done.stdout}")
    return done.stdout
