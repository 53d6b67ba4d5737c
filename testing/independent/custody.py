"""A cluster whose three admins and whose machines make their own keys, as in docs/operate/install.md, and what one admin gets alone."""

import asyncio
import json
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

from .cluster import Cluster, Stuck, attempt, run_command
from .faults import Hosts, in_custody
from .host import Host, start_tied
from .load import APPS

# Ann proposes, and Bob signs. Eve has run `init`, and is on her own.
ADMINS = ("admin", "bob", "eve")
AWAITS_SIGNATURES = 8


class Custody(Cluster):
    async def init(self, options: list[str]) -> None:
        for who in ADMINS:
            options += ["--admin", await self.new_key(who)]
        for replica in self.replicas:
            options += ["--registry-key", await self.new_key(replica.name)]
        own = str(self.key_file(self.replicas[0].name))
        await super().init([*options, "--threshold", "2", "--machine-key", own])
        shared = (self.folder / "admin.toml").read_text()
        for who in ADMINS:
            text = shared.replace("~/.kedge/admin.key", str(self.key_file(who)))
            (self.folder / f"{who}.toml").touch(0o600)
            (self.folder / f"{who}.toml").write_text(text)
        for who in ("eve", "bob"):
            await self.as_admin(who, "proposal", "sign", "first.proposal")
        for replica in self.replicas:
            self._use_own_key(replica)

    async def certify(self, node: Host, options: tuple[str | Path, ...]) -> str:
        key = await self.new_key(node.name)
        issued = await super().certify(node, ("--key", key, *options))
        self._use_own_key(node)
        return issued

    async def admin(self, *words: str | Path) -> str:
        code, said = await self.as_admin("admin", *words)
        if code == AWAITS_SIGNATURES:
            out = words[words.index("--out") :] if "--out" in words else ()
            proposal = json.loads(said)["proposal"]
            code, said = await self.as_admin("bob", "proposal", "sign", proposal, *out)
        if code:
            raise Stuck(f"{words} failed: {said}")
        if words[:2] == ("app", "create"):
            duties = (word for app in words[2:] for word in ("--certify", app))
            await self.admin("delegate", "add", await self.key("admin"), *duties)
        return said

    async def shares(self, *backups: Path) -> tuple[str | Path, ...]:
        share = backups[-1].with_suffix(".share")
        await self.as_admin("bob", "backup", "share", *backups, "--out", share)
        return "--share", share

    async def as_admin(self, who: str, *words: str | Path) -> tuple[int, str]:
        profile = self.folder / f"{who}.toml"
        command = self.kedge, "--json", "--profile", profile, *words
        done = await attempt(*command, folder=self.folder)
        return done.returncode, done.stdout or done.stderr

    def key_file(self, owner: str) -> Path:
        return self.folder.parent / "keys" / f"{owner}.key"

    async def new_key(self, owner: str) -> str:
        await run_command(self.kedge, "key", "new", self.key_file(owner))
        return await self.key(owner)

    async def key(self, owner: str) -> str:
        shown = await run_command(self.kedge, "key", "show", self.key_file(owner))
        return shown.strip()

    def _use_own_key(self, host: Host) -> None:
        config, own = host.folder / "server.toml", str(self.key_file(host.name))
        text = config.read_text().replace(f"/etc/kedge/{host.role}.key", own)
        config.write_text(text)


async def boot_with(cluster: Custody, original: Host, key: Path) -> str:
    """Starts a copy of a server's folder, at a free address and with this key. Returns why it stopped, if it did."""
    copy = await cluster.copy_of(original, cluster.free_host(original.region))
    config = copy.folder / "server.toml"
    text = config.read_text().replace(str(cluster.key_file(original.name)), str(key))
    config.write_text(text)
    command = cluster.kedge, "serve", original.role, config
    server = start_tied(command, copy.folder / "server.log")
    with suppress(subprocess.TimeoutExpired):
        await asyncio.to_thread(server.wait, 20)
    runs = server.poll() is None
    server.kill()
    server.wait()
    said = (copy.folder / "server.log").read_text().strip()
    shutil.rmtree(copy.folder)
    return "" if runs else said


@in_custody
async def let_one_admin_try_alone(hosts: Hosts) -> None:
    """She signs each of her proposals again, at another leader, and counts her one share twice."""
    cluster = hosts.cluster
    assert isinstance(cluster, Custody)
    own, loot = await cluster.key("eve"), Path(f"loot-{next(hosts.load.numbers)}")
    backup, share = loot.with_suffix(".backup"), loot.with_suffix(".share")
    place = "--region", cluster.regions[0], "--key", own, "--out", loot
    orders: list[tuple[str | Path, ...]] = [
        ("delegate", "add", own, "--certify", APPS[0]),
        ("backup", "escrow", own, "--threshold", "1"),
        ("admin", "set", own, "--threshold", "1"),
        ("app", "share", APPS[0], "hot/", "--with", APPS[1]),
        ("platform", "issue", "--address", f"{cluster.free_host(0).ip}:1", *place),
        ("platform", "delegate", "--cap", "1", *place[2:]),
        ("registry", "replace", "0", *place),
    ]

    async def refused(what: object, *words: str | Path) -> str:
        code, said = await cluster.as_admin("eve", *words)
        hosts.measured("custody", f"one admin's {what} exits with", code, least=1)
        return said if code == AWAITS_SIGNATURES else ""

    logged = await cluster.admin("admin", "log", "--all")
    proposals = [await refused(" ".join(map(str, o[:2])), *o) for o in orders]
    hosts.measured("goes on", "proposals", sum(map(bool, proposals)), len(orders))
    for victim in (cluster.leader, cluster.sequencer):
        await victim.lose_power()
        victim.start()
    for order, proposal in zip(orders, proposals):
        if proposal:
            out = place[-2:] if "--out" in order else ()
            file = json.loads(proposal)["proposal"]
            await refused("second signature", "proposal", "sign", file, *out)
    await cluster.wait_safe()
    await refused("app issue", "app", "issue", APPS[0], "--out", f"{loot}.toml")
    changed = logged != await cluster.admin("admin", "log", "--all")
    hosts.measured("custody", "changes to the admin log", changed, most=0)

    for words in (("--out", backup), ("share", backup, "--out", share)):
        code, _ = await cluster.as_admin("eve", "backup", *words)
        hosts.measured("goes on", "one admin's backup exits with", code, most=0)
    await refused("restore", "restore", backup, *("--share", share) * 2, "--dev", loot)
    for original in (cluster.leader, cluster.sequencer):
        why = await boot_with(cluster, original, cluster.key_file("eve"))
        hosts.measured(
            "custody",
            f"her copy of a {original.role} stops ({why})",
            bool(why),
            least=1,
        )
    made = {path.suffix for path in cluster.folder.glob(f"{loot}*")}
    got = made - {backup.suffix, share.suffix}
    hosts.measured("custody", "folders or certificates that she got", len(got), most=0)
