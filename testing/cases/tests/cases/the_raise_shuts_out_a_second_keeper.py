"""On 0.7.0 two regions' deploy jobs each issue a keeper. After `format raise`, whichever is heard second is refused for good.

upgrade.md names only keepers "from a limited duty, from a delegate that is added after the raise, or from another CA". Both jobs
here are older and have no limits. So too if an admin issued the keeper once, and a job has since. Running the order again does not help.
CONTROL=1: one job issues both.
"""

import shutil
import time

from rigs import cluster as base
from rigs import custody
from rigs.custody import Issuer, Key, Platform, done, maps, said
from rigs.exports import release_0_7_0
from rigs.sources import keys
from rigs.verdict import CONTROL, judge

NEW, OLD = base.KEDGE, release_0_7_0()


def two_regions_keepers():
    base.KEDGE = custody.KEDGE = OLD
    with Platform(threshold=1) as platform:
        platform.new_app("shop", "platform")
        platform.must("ca", "renewals", "on")
        other, issuer = platform.person("west-job"), Issuer(platform, "prod")
        platform.must("delegate", "add", other.key, "--certify", "platform")
        east = platform.issue("platform", "east", "--renewable")
        west = platform.issue(
            "platform", "west", "--renewable", by=None if CONTROL else other
        )
        terms = [
            "--kubernetes",
            "--keeper",
            "kedge://platform/*/read",
            *maps("oidc://prod/shop/*/*,app=shop"),
        ]
        platform.must(*issuer.adding(*terms))
        publish = lambda by: by(
            "publish", "prod", platform.file("next.json", keys(Key("next")))
        )
        done(publish(east)), done(publish(west))
        platform.must("release", "allow", NEW)
        base.KEDGE = custody.KEDGE = NEW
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
        done(publish(east)), done(publish(west))
        raised = done(platform.order("format", "raise"))
        done(publish(east))
        got = publish(west)
        yield (
            got.returncode == 0 or "keeper" in raised.stdout + raised.stderr,
            "it publishes, or the raise has said that it won't",
            said(got),
        )


judge(two_regions_keepers)
