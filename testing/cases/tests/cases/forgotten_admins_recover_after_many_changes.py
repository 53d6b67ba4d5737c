"""Admins can recover a registry that has forgotten them, however often the admins have changed.

The replicas go back to before the first change, and the key nodes remember all. With CONTROL=1 there are only three changes.
"""

import json
import shutil

from rigs.cluster import kill, said, start, until
from rigs.snapshots import PortedCluster
from rigs.verdict import CONTROL, judge, need


def key_of(result):
    need(result.returncode == 0, said(result))
    return json.loads(result.stdout)["key"]


def recovers(admins, changes):
    with PortedCluster() as cluster:
        client, heir = cluster.boot().new_app("pay"), cluster.home / "heir.toml"
        cluster.snapshot()
        own = key_of(cluster.admin("admin", "new", "--out", heir))
        others = [
            key_of(cluster.admin("key", "new", cluster.dir / f"{it}.key"))
            for it in range(admins - 1)
        ]
        signer = cluster.home / "admin.toml"
        for turn in range(3 if CONTROL else changes):
            keys = [own, *others] if turn % 2 else [*others, own]
            done = cluster.cli(
                signer, "admin", "set", *keys, "--threshold", 1, "--keep-clients"
            )
            if done.returncode:
                return False, f"change {turn + 1} is made", said(done)
            signer = heir
        client.put(cluster.nodes[0], "db", "new")

        kill(*cluster.registry)
        for replica in cluster.registry:
            shutil.rmtree(replica.folder)
            shutil.copytree(
                cluster.dir / "snapshots" / replica.folder.name, replica.folder
            )
        start(*cluster.registry)
        until(lambda: "gone back" in said(cluster.cli(heir, "status")), 20)
        done = cluster.cli(heir, "recover", seconds=120)
        if done.returncode:
            return False, "the last admins recover", said(done)
        read = client.read(cluster.nodes[0], "db", seconds=60)
        return "new" in str(read), "the last write is read", read


def few_admins():
    yield recovers(2, 270)


def a_line_that_fits_no_message():
    yield recovers(64, 500)


judge(few_admins, a_line_that_fits_no_message)
