"""Once a CA has about a thousand mappings, the admin log no longer says which mapping a team's order has added.

A change of mappings is described by the CA's whole list, a new mapping goes last, and the description is cut at 64 KiB
with no mark. So each team's order leaves the same text, and the right that it gave is in no record. docs/operate/revocation.md: "Each
record has the order"; docs/operate/policy.md limits that only to an order's "first 500 changes", and this order has one.
With CONTROL=1 the CA has 100 mappings, and not 1,500.
"""

import json

from rigs.custody import Issuer, Platform, done, maps, pod
from rigs.verdict import CONTROL, judge

NEW = "oidc://prod/contractors/laptop/*,app=payments,write"


def one_change_among_many_mappings():
    with Platform() as platform:
        platform.new_app("payments", "shop")
        issuer = Issuer(platform, "prod")
        platform.must(
            *issuer.adding("--kubernetes", *maps("oidc://prod/shop/api/*,app=shop"))
        )
        others = [
            f"oidc://prod/namespace-{it}/service-account/*,app=shop"
            for it in range(100 if CONTROL else 1500)
        ]
        platform.must(
            "policy",
            "apply",
            "--yes",
            platform.file("all.toml", f"[cas.prod]\nmappings = {json.dumps(others)}"),
        )
        platform.must(
            "policy",
            "apply",
            "--yes",
            platform.file(
                "team.toml", f"[apps.payments]\n[cas.prod]\nmappings = ['{NEW}']"
            ),
        )
        done(
            issuer.client(pod("contractors", "laptop"))("put", "db/password", feed="x")
        )
        records = [
            it["description"]
            for it in platform.bob.json("admin", "log", "--all")["actions"]
        ]
        yield (
            any(NEW in it for it in records),
            f"`admin log --all` has the mapping {NEW}, by which a pod has just written",
            f"the last record has {len(records[-1])} bytes, and ends with {records[-1][-70:]!r}",
        )


judge(one_change_among_many_mappings)
