"""After 224 changes of a set of 64 admins, no order reaches the registry any more: no revocation, and no `admin set`.

Each order carries every earlier set of admins twice, and a replica drops an admin's message of over 1 MiB unread. The
change that crosses that line is carried out, and none can follow it, so nothing shortens the history again. The command
says that no replica answered, while `status` works and the client that was to be revoked goes on deriving.

The sets differ only in their threshold, so that no new root is made. CONTROL=1 makes as many changes of a set of two.
"""

import json
import re
import time

from rigs.autoscaled import Big
from rigs.cluster import said, until
from rigs.verdict import CONTROL, judge, need

ADMINS, CHANGES = 2 if CONTROL else 64, 240


def the_admins_change_often():
    with Big(admins=2) as cluster:
        cluster.boot()
        client = cluster.app("shop")
        keys = json.loads(cluster.admin("admin", "list").stdout)["keys"]
        for number in range(ADMINS - len(keys)):
            keys += re.findall(
                "[0-9a-f]{64}",
                cluster.cli(None, "key", "new", cluster.dir / f"key-{number}").stdout,
            )[:1]
        need(len(keys) == ADMINS, "not all keys were made")

        for number in range(1, CHANGES + 1):
            changed = cluster.order(
                "admin", "set", "--threshold", 1 + number % 2, *keys
            )
            if changed.returncode:
                break
        yield (
            changed.returncode == 0,
            f"all {CHANGES} changes are carried out",
            f"change {number}: {said(changed)}",
        )

        time.sleep(5)
        revoked = cluster.admin("app", "revoke", "shop", "--instance", "one")
        is_cut_off = until(lambda: not client.derive(cluster.nodes[0]), 12)
        yield (
            is_cut_off,
            "one admin can revoke a client",
            f"{said(revoked)}. The client {'is cut off' if is_cut_off else 'still gets its key'}",
        )


judge(the_admins_change_often)
