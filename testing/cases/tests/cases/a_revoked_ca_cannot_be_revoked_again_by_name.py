"""A CA that both earlier clusters refused to their end is trusted after a second restore.

It is revoked on Monday, restored on Tuesday, and revoked on Wednesday. The old cluster is gone, so after a restore of Monday's backup the admins
repeat Wednesday's order. The command finds only trusted and barred CAs by name, and fails. With CONTROL=1 they give its hash.
"""

import time

from rigs.cluster import Client, kill, said, until
from rigs.exports import Cluster
from rigs.restores import bundle, openssl, restored, root, settled
from rigs.verdict import CONTROL, judge, need

DERIVE = ("POST", "/v1/derive", '{"path": "db/main"}')
TERMS = ("--name", "corp", "--map", "spiffe://corp/{app}/*")


def leaf(cluster, name, by):
    openssl(
        cluster,
        f"-subj /CN={name} -keyout {name}.key -out {name}.crt -CA {by}.crt -CAkey {by}.key"
        " -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth"
        f" -addext subjectAltName=URI:spiffe://corp/pay/{name}",
    )
    parts = [(cluster.dir / f"{name}.{it}").read_text() for it in ("crt", "key")]
    (cluster.dir / f"{name}.pem").write_text("".join(parts))
    client = Client.__new__(Client)
    client.profile = cluster.dir / f"{name}.toml"
    return client


def fence(cluster):
    cluster.must("release", "revoke", cluster.exe)
    need(until(lambda: cluster.serving() == 0, 25), "the cluster did not stop")


def repeated_by_name():
    with Cluster() as old:
        writer = old.boot().new_app("pay")
        root(old, "k1")
        thief = leaf(old, "thief", "k1")

        def backup(day):
            file = old.dir / f"{day}.backup"
            writer.put(old.nodes[0], "day", day)
            old.must("backup", "--out", file)
            old.must("backup", "share", file, "--out", file.with_suffix(".share"))
            time.sleep(1.2)
            return file

        old.must("ca", "add", bundle(old, "k1"), *TERMS)
        id = old.must("ca", "revoke", "corp")["done"].split()[-1]
        monday = backup("monday")
        old.must("ca", "restore", "corp")
        tuesday = backup("tuesday")
        old.must("ca", "revoke", "corp")
        kill(*old.servers())
        with restored(old, old, monday) as first:
            first.boot_restored()
            time.sleep(2)
            repeat = first.admin("ca", "revoke", id if CONTROL else "corp")
            fence(first)
            with restored(old, first, tuesday) as second:
                kill(*first.servers())
                second.boot_restored()
                answer = settled(second.client_of(thief), second.nodes[0], *DERIVE)
                got = f"{answer}; the repeat had said: {said(repeat)}"
                yield answer[0] != 200, "its client is refused", got


judge(repeated_by_name)
