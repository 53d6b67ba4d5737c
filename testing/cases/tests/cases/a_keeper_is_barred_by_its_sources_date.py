"""A running keeper leaves a withdrawn key listed, because its source's `Date` or `Age` is before the admins' last order.

docs/use/login.md: it "mends any difference"; docs/operate/upgrade.md: an order that overrules a keeper "has its keys put back within 10 s".
1. The issuer's server has a clock that is an hour slow, and no cache. It withdraws a key within an hour of any `ca add-issuer`. 0.7.0 follows.
2. The admins list an old key set again, and the issuer is behind a CDN that has the present set and ignores no-cache, as CloudFront does.
CONTROL=1: the clock is right, and there is no CDN.
"""

import time
from email.utils import formatdate

from rigs.custody import Issuer, Key, Platform, maps, pod, said
from rigs.sources import TERMS, last_line, read, serve, soon
from rigs.verdict import CONTROL, judge, need

date = lambda it: formatdate(it, usegmt=True)


def set_up(platform, headers):
    platform.new_app("shop", "platform")
    platform.must("ca", "renewals", "on")
    keeper, issuer, new = (
        platform.issue("platform", "keeper", "--renewable"),
        Issuer(platform, "prod"),
        Key("two"),
    )
    platform.must(*issuer.adding(*TERMS))
    url = serve(platform, lambda: (issuer.text(), headers()))
    platform.spawn(
        "keeper",
        "--profile",
        keeper.profile,
        "publish",
        "prod",
        "--url",
        url,
        "--follow",
    )
    need(
        soon(lambda: "CA prod ha" in last_line(platform), 20), "the keeper said nothing"
    )
    old, present = (
        issuer.client(pod("shop", "api")),
        issuer.client(pod("shop", "api"), key=new),
    )
    follows = lambda: (read(present).returncode, read(old).returncode) == (0, 7)
    got = lambda: (
        f"withdrawn key: {said(read(old), 60)}; present key: {said(read(present), 60)}; the keeper: {last_line(platform)}"
    )
    return issuer, new, follows, got


def an_issuer_with_a_slow_clock():
    with Platform() as platform:
        issuer, new, follows, got = set_up(
            platform, lambda: {"Date": date(time.time() - 3600 * (not CONTROL))}
        )
        issuer.listed = [new.jwk]
        yield bool(soon(follows, 35)), "the keeper publishes the rotation", got()


def an_old_checkout_and_a_cdn():
    with Platform() as platform:
        filled = [time.time()]
        cached = lambda: {
            "Date": date(filled[0]),
            "Age": str(int(time.time() - filled[0])),
            "Last-Modified": date(filled[0]),
            "Cache-Control": "max-age=86400",
        }
        issuer, new, follows, got = set_up(
            platform, lambda: {"Date": date(time.time())} if CONTROL else cached()
        )
        first_set, issuer.listed, filled[0] = issuer.text(), [new.jwk], time.time()
        need(soon(follows, 35), "the keeper did not publish the rotation")
        time.sleep(2)
        order = platform.order(
            *issuer.adding(
                *TERMS,
                *maps("oidc://prod/web/*/*,app=shop"),
                keys=platform.file("checkout.json", first_set),
            )
        )
        yield (
            bool(soon(follows, 35)),
            "the order is refused, or the keeper puts the issuer's keys back",
            f"order: exit {order.returncode}; {got()}",
        )


judge(an_issuer_with_a_slow_clock, an_old_checkout_and_a_cdn)
