"""A second restore takes for the admins' endings what the first restore's older backup only lacked, or still had.

Between Monday's and Tuesday's backups the admins do one ordinary thing. Monday's is restored by mistake, and then Tuesday's, with
"an admin's profile of the cluster that served last". Nobody gives an order in between. Tuesday's clients are then refused.
With CONTROL=1 the first restore is of Tuesday's too.
"""

import json

from rigs.cluster import kill, until
from rigs.exports import Cluster
from rigs.restores import bundle, fence, leaf, restored, root, settled
from rigs.verdict import CONTROL, judge, need

D = ("POST", "/v1/derive", '{"path": "db/main"}')
MAP = ("--name", "corp", "--map", "spiffe://corp/{app}/*")


def twice(old, client, old_answers):
    monday, tuesday = old.dir / "monday.backup", old.dir / "tuesday.backup"
    need(
        until(lambda: client.call(old.nodes[0], *D)[0] == 200, 15),
        "the client did not work in the old cluster",
    )
    fence(old) if old_answers else kill(*old.servers())
    with restored(old, old, tuesday if CONTROL else monday, exe=old.exe) as first:
        fence(first.boot_restored())
        with restored(old, first, tuesday, exe=old.exe) as new:
            answer = settled(new.boot_restored().client_of(client), new.nodes[0], *D)
            told = json.loads(new.made.stdout)["revoked_since"]
            return (
                answer[0] == 200,
                "a key, as in the backup and in the old cluster to its end",
                f"{str(answer)[:150]}; listed as ended: {told}",
            )


def begin(old):
    client = old.boot().new_app("pay")
    [root(old, it) for it in ("k1", "k2", "k3")]
    return client, lambda day: (
        client.put(old.nodes[0], "day", day),
        old.must("backup", "--out", old.dir / f"{day}.backup"),
    )


def a_ca_has_rotated_its_root():
    with Cluster() as old:
        _, backup = begin(old)
        old.must("ca", "add", bundle(old, "k1"), *MAP), backup("monday")
        old.must("ca", "add", bundle(old, "k2"), *MAP), backup("tuesday")
        yield twice(old, leaf(old, "web", "k2", "spiffe://corp/pay/web"), True)


def a_ca_has_added_roots():
    with Cluster() as old:
        _, backup = begin(old)
        old.must("ca", "add", bundle(old, "k1"), *MAP), backup("monday")
        old.must("ca", "add", bundle(old, "k1", "k2"), *MAP), backup("tuesday")
        old.must("ca", "add", bundle(old, "k1", "k2", "k3"), *MAP)
        yield twice(old, leaf(old, "web", "k2", "spiffe://corp/pay/web"), True)


def a_retirement_was_undone():
    with Cluster() as old:
        client, backup = begin(old)
        (
            old.must("secret", "rotate"),
            old.must("secret", "retire", 0, "--app", "pay"),
            backup("monday"),
        )
        old.must("secret", "restore", 0, "--app", "pay"), backup("tuesday")
        yield twice(old, client, False)


judge(a_ca_has_rotated_its_root, a_ca_has_added_roots, a_retirement_was_undone)
