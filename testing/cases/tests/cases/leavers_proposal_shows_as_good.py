"""`proposal show` passes the proposal of an admin who has since been removed, and no number of signatures carries it out.

docs/reference/cli.md: `show` "also says if the registry would refuse it now". It says that one more signature is needed, and calls
the maker an admin. Each present admin who then signs is told to "have more sign", but that signature is not saved, so
the next is told the same. It is right to say that it has ended, or that it needs two, and then to take two.
With CONTROL=1 its maker stays an admin.
"""

import json

from rigs.custody import Platform, done, said
from rigs.verdict import CONTROL, judge


def after_its_maker_has_left():
    with Platform() as platform:
        file = platform.propose("app", "create", "shop", by=platform.eve)
        stays = [platform.eve] if CONTROL else []
        keys = [
            it.key
            for it in (platform.ann, platform.bob, platform.person("zoe"), *stays)
        ]
        platform.must("admin", "set", *keys, "--threshold", 2)
        done(platform.ann("admin", "list"))
        shown = platform.bob("proposal", "show", file)
        facts = json.loads(
            platform.bob("--json", "proposal", "show", file).stdout or "{}"
        )
        warns = shown.returncode or facts.get("ended") or facts.get("refusal")
        first, second = [
            it("proposal", "sign", file) for it in (platform.bob, platform.ann)
        ]
        needs_one = "needs 1 more signature" in shown.stdout
        yield (
            bool(warns) or (first if needs_one else second).returncode == 0,
            "`show` says that it would be refused, or the signatures that it asks for carry it out",
            f"show: {said(shown, 130)}; the first signer: {said(first, 110)}; the second: {said(second, 110)}",
        )


judge(after_its_maker_has_left)
