"""After `format raise`, another certifier of the keeper's app becomes the keeper, reads another app, and shuts the real keeper out.

formats.md: "The raise binds each keeper as if it were named then", which by login.md is to "the delegate that last certified that instance,
by the admin log". The raise never reads that log. And a keeper of 0.7.0, which upgrade.md upgrades last, is silent until the keys change.
CONTROL=1: the admins do name the keeper then, by the same order.
"""

import shutil
import time

from rigs import cluster as base
from rigs import custody
from rigs.custody import Client, Issuer, Key, Platform, done, pod, said
from rigs.exports import release_0_7_0
from rigs.sources import TERMS, keys, last_line, read, serve, soon
from rigs.verdict import CONTROL, judge, need

NEW, OLD = base.KEDGE, release_0_7_0()


def a_keeper_from_before_the_raise():
    base.KEDGE = custody.KEDGE = OLD
    with Platform(threshold=1) as platform:
        platform.new_app("shop", "platform")
        platform.must("ca", "renewals", "on")
        rival, issuer, own = (
            platform.person("rival"),
            Issuer(platform, "prod"),
            Key("own"),
        )
        platform.must("delegate", "add", rival.key, "--certify", "platform")
        keeper = platform.issue("platform", "keeper", "--renewable")
        platform.must(*issuer.adding(*TERMS))
        platform.spawn(
            "keeper",
            "--profile",
            keeper.profile,
            "publish",
            "prod",
            "--url",
            serve(platform, lambda: (issuer.text(), {})),
            "--follow",
        )
        need(
            soon(lambda: "CA prod ha" in last_line(platform), 20),
            "the keeper said nothing",
        )
        platform.must("release", "allow", NEW)
        base.KEDGE = custody.KEDGE = NEW
        shutil.copytree(
            platform.ann.home / "releases", rival.home / "releases", dirs_exist_ok=True
        )
        for server in [*platform.authority, *platform.registry, *platform.nodes]:
            shutil.copytree(
                platform.ann.home / "releases",
                server.folder / "releases",
                dirs_exist_ok=True,
            )
            (
                server.kill(),
                server.start(),
                time.sleep(1.5),
                platform.await_nodes(),
                platform.ann("status", "--wait", "30s"),
            )
        platform.must("format", "raise")
        if CONTROL:
            platform.must(*issuer.adding(*TERMS))
        time.sleep(12)
        done(
            rival(
                "app",
                "issue",
                "platform",
                "--instance",
                "keeper",
                "--out",
                platform.dir / "own.toml",
            )
        )
        published = Client(platform, platform.dir / "own.toml")(
            "publish", "prod", platform.file("own.json", keys(issuer.key, own))
        )
        got = read(issuer.client(pod("shop", "api"), key=own))
        yield (
            got.returncode != 0,
            "a certifier for `platform` alone gets no secret of shop",
            f"publish: {said(published, 80)}; get: {said(got, 80)}",
        )
        got = keeper("publish", "prod", platform.file("real.json", issuer.text()))
        yield got.returncode == 0, "the real keeper publishes", said(got)


judge(a_keeper_from_before_the_raise)
