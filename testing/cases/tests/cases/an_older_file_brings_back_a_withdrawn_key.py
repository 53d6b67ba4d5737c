"""`publish --follow` publishes a file that is older than the listed keys, and a withdrawn key logs in again.

docs/use/login.md: "It never publishes a copy that is older than the last, by the file's date ... A file that you publish without --follow counts whatever its date."
1. A leaked key is withdrawn with the keeper's own `publish` by hand. The running keeper's file, an hour old, undoes that. 0.7.0 kept it out.
2. The admins withdraw it, and the keeper confirms the same new set from its file. It restarts on an hour-old file, and publishes that.
CONTROL=1: the new set is first published by a keeper with --follow.
"""

import os
import time

from rigs.custody import Issuer, Key, Platform, done, pod, said
from rigs.sources import TERMS, keys, last_line, read, soon
from rigs.verdict import CONTROL, judge, need


def set_up(platform):
    platform.new_app("shop", "platform")
    platform.must("ca", "renewals", "on")
    keeper, issuer, new = (
        platform.issue("platform", "keeper", "--renewable"),
        Issuer(platform, "prod"),
        Key("two"),
    )
    platform.must(*issuer.adding(*TERMS))
    old_file = platform.file("old.json", keys(issuer.key, new))
    os.utime(old_file, (time.time() - 3600,) * 2)
    follow = lambda name, file: platform.spawn(
        name, "--profile", keeper.profile, "publish", "prod", file, "--follow"
    )
    return keeper, issuer, new, old_file, follow, issuer.client(pod("shop", "api"))


def verdict(platform, leaked):
    is_back = soon(lambda: read(leaked).returncode == 0, 25)
    time.sleep(12 * bool(is_back))
    return (
        not is_back,
        "the withdrawn key stays out",
        f"{said(read(leaked), 80)}; the keeper: {last_line(platform)}",
    )


def withdrawn_by_hand_beside_a_running_keeper():
    with Platform() as platform:
        keeper, _issuer, new, old_file, follow, leaked = set_up(platform)
        follow("keeper", old_file)
        need(
            soon(lambda: "Done" in last_line(platform), 20),
            "the keeper published nothing",
        )
        new_file = platform.file("new.json", keys(new))
        if CONTROL:
            other = follow("other", new_file)
            need(
                soon(lambda: "Done" in last_line(platform, "other"), 20),
                "nothing was published",
            )
            other.kill()
        else:
            done(keeper("publish", "prod", new_file))
        need(read(leaked).returncode == 7, "the key was not withdrawn")
        yield verdict(platform, leaked)


def withdrawn_by_the_admins_and_confirmed_by_the_keeper():
    with Platform() as platform:
        _keeper, issuer, new, old_file, follow, leaked = set_up(platform)
        new_file = platform.file("new.json", keys(new))
        if not CONTROL:
            platform.must(*issuer.adding(*TERMS, keys=new_file))
        first = follow("first", new_file)
        need(
            soon(lambda: "CA prod ha" in last_line(platform, "first"), 20),
            "the keeper said nothing",
        )
        need(read(leaked).returncode == 7, "the key was not withdrawn")
        first.kill()
        follow("keeper", old_file)
        yield verdict(platform, leaked)


judge(
    withdrawn_by_hand_beside_a_running_keeper,
    withdrawn_by_the_admins_and_confirmed_by_the_keeper,
)
