"""A small cluster, its filled shelf, and one client of each kind behind a link."""

import asyncio
import json
import random
import shutil
import ssl
import sys
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from time import monotonic

from ..cluster import PATIENCE, Cluster, Stuck
from ..host import DIRECT_PORT, HIDDEN_PORT, METRICS_PORT, PORT, start_tied
from ..wire import BROKEN, Route
from .clients import Command, Plain, Program
from .link import Link
from .story import FILLER, RECEIPTS, SHELF, Story

APP, NEIGHBOUR = "pay", "shop"
# The secrets under this nearly fill one page.
ONE_PAGE = f"{FILLER}0/"


class SmallCluster(Cluster):
    replica_regions = node_regions = 0, 1, 2
    relays_clients = False


@dataclass
class Release:
    kedge: Path
    library: Path
    python: Path


class Stage:
    def __init__(self, cluster: Cluster, release: Release, rng: random.Random) -> None:
        self.cluster, self.release, self.rng = cluster, release, rng
        self.story = Story()
        self.to_nodes, self.to_agent = self.links = Link(rng), Link(rng)
        self.agent_ip = f"{cluster.subnet}.253"
        self.rendered = cluster.folder / "rendered"
        self.programs: list[Program] = []

    async def start(self, small_secrets: int) -> None:
        cluster = self.cluster
        for number in range(len(cluster.node_regions)):
            ip = cluster.free_host(number).ip
            await self.to_nodes.relay((ip, PORT), (ip, DIRECT_PORT))
        await cluster.start()
        await self.order("app", "create", APP, NEIGHBOUR)
        for app in (APP, NEIGHBOUR):
            profile = cluster.folder / f"{app}.toml"
            await self.order("app", "issue", app, "--write", "--out", profile)
        await self._fill(small_secrets)
        if cluster.kedge != self.release.kedge:
            await self._upgrade()
        await self._start_programs()

    def plain(self, name: str, node: int, port: int = DIRECT_PORT) -> Plain:
        return Plain(name, self.story, self.route(APP, node, port))

    def route(self, app: str, node: int, port: int = DIRECT_PORT) -> Route:
        tls = ssl.create_default_context(cafile=self.cluster.folder / "ca.pem")
        tls.load_cert_chain(self.cluster.folder / f"{app}.pem")
        return Route(app, app, "", (self.cluster.nodes[node].ip, port), tls)

    async def order(self, *words: str | Path) -> str:
        """On a busy machine any one try can fail."""
        deadline = monotonic() + PATIENCE
        while monotonic() < deadline:
            with suppress(Stuck):
                return await self.cluster.admin(*words)
            await asyncio.sleep(0.2)
        return await self.cluster.admin(*words)

    async def agent_is_ready(self) -> bool:
        with suppress(*BROKEN):
            route = Route("", "", "", (self.agent_ip, METRICS_PORT))
            with closing(await route.connect()) as connection:
                connection.send("GET", "/readyz", {}, b"")
                return await connection.status() == 200
        return False

    async def collect_receipts(self) -> None:
        """A write that was repeated could have applied twice, so its receipt's history is read."""
        plain, after, receipts = self.plain("", 0), "", self.story.receipts
        while after is not None:
            target = f"/v1/secrets?prefix={RECEIPTS}" + (after and f"&after={after}")
            page = await plain.insist("GET", target)
            receipts |= {it["name"]: [it["version"]] for it in page["secrets"]}
            after = page["next"]
        repeaters = {program.name for program in self.programs}
        names = {it.receipt for it in self.story.writes if it.client in repeaters}
        left = iter(names & receipts.keys())

        async def read_histories() -> None:
            for name in left:
                history = await plain.insist("GET", f"/v1/history/{name}")
                receipts[name] = [it["version"] for it in history["versions"]]

        await asyncio.gather(*(read_histories() for _ in range(32)))

    async def _fill(self, small_secrets: int) -> None:
        """By single puts, which every format has."""
        sizes = {f"{FILLER}{it // 16}/{it}": 60_000 for it in range(36)}
        sizes |= {f"{FILLER}9/{it}": 20 for it in range(small_secrets)}
        plain, left = self.plain("", 0), iter(sizes.items())

        async def put() -> None:
            for name, size in left:
                value = self.story.filler[name] = self.rng.randbytes(size // 2).hex()
                await plain.insist("PUT", f"/v1/secrets/{name}", value)

        await asyncio.gather(*(put() for _ in range(32)))

    async def _upgrade(self) -> None:
        cluster, new = self.cluster, self.release.kedge
        allowed = json.loads(await self.order("release", "allow", new))
        for host in cluster.servers:
            shutil.copy(allowed["file"], host.folder / "releases")
        for host in (cluster.authority, *cluster.servers):
            host.kill()
            host.kedge = cluster.kedge = new
        cluster.authority.start()
        await cluster.wait_safe()

    async def _start_programs(self) -> None:
        folder, release, ip = self.cluster.folder, self.release, self.agent_ip
        profile, token = folder / f"{APP}.toml", folder / "token"
        kedge = release.kedge, "--json", "--profile", profile
        options = (
            *("--listen", f"{ip}:{HIDDEN_PORT}", "--token-file", token),
            *("--socket", folder / "agent.sock", "--metrics", f"{ip}:{METRICS_PORT}"),
            *("--cache-secrets", "600", "--render", f"{SHELF}={self.rendered}"),
        )
        agent = start_tied((*kedge, "agent", *options), folder / "agent.log")
        self.cluster.agents[APP] = agent
        await self.to_agent.relay((ip, PORT), (ip, HIDDEN_PORT))
        if not await until(self.agent_is_ready):
            raise Stuck("the agent did not get ready")

        def python(constructor: str, **keywords: object) -> tuple[str | Path, ...]:
            puppet = Path(__file__).with_name("puppet.py")
            run = "env", f"PYTHONPATH={release.python}", sys.executable, puppet
            return *run, constructor, json.dumps(keywords, default=str)

        urls = [f"https://{node.ip}:{PORT}" for node in self.cluster.nodes]
        files = {"ca": folder / "ca.pem", "cert": folder / f"{APP}.pem"}
        direct = python("direct", urls=urls, **files)
        through = python("agent", url=f"http://{ip}:{PORT}", token_file=token)
        self.programs = [
            Program("library", self.story, self.to_nodes, (release.library, profile)),
            Program("python", self.story, self.to_nodes, direct),
            Command("command", self.story, self.to_nodes, kedge),
            Program("agent", self.story, self.to_agent, through),
        ]
        self.programs[-1].has_cache = True


async def until(holds: Callable[[], Awaitable[bool]]) -> bool:
    deadline = monotonic() + PATIENCE
    while not await holds():
        if monotonic() > deadline:
            return False
        await asyncio.sleep(0.2)
    return True
