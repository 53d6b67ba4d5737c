"""A root that a keeper withdraws after a first restore is back in the second, if an old copy was the keeper's first word.

Monday: k1. Tuesday: k1 and k2. Monday's backup is restored, and the keeper's job (`--follow`) publishes Monday's file, with its old date. Then k2 is
stolen, and the keeper publishes k1 alone from a new file: exit 0. Only the first word is noted, so the restore of Tuesday's trusts k2.
With CONTROL=1 the old file is not published.
"""

import subprocess
import time

from rigs.cluster import KEDGE, kill, said
from rigs.exports import Cluster
from rigs.restores import bundle, fence, leaf, restored, root, settled
from rigs.verdict import CONTROL, judge, need

DERIVE = ("POST", "/v1/derive", '{"path": "db/main"}')
TERMS = ("--name", "corp", "--map", "spiffe://corp/{app}/*")


def withdrawn_by_the_second_word():
    with Cluster() as old:
        writer, keeper = old.boot().new_app("pay"), old.dir / "keeper.toml"
        for key in ("k1", "k2"):
            root(old, key)
        thief = leaf(old, "thief", "k2", "spiffe://corp/pay/thief")
        old.must("app", "issue", "pay", "--instance", "keeper", "--out", keeper)

        def publish(cluster, file):
            done = cluster.cli(keeper, "publish", "corp", file)
            need(done.returncode == 0, f"publish: {said(done)}")
            time.sleep(2)

        def backup(day):
            file = old.dir / f"{day}.backup"
            writer.put(old.nodes[0], "day", day)
            old.must("backup", "--out", file)
            return file

        kept = ("--keeper", "kedge://pay/keeper/read")
        old.must("ca", "add", bundle(old, "k1"), *TERMS, *kept)
        time.sleep(2)
        publish(old, mondays_file := bundle(old, "k1"))
        monday = backup("monday")
        publish(old, bundle(old, "k1", "k2"))
        tuesday = backup("tuesday")
        fence(old)
        old.must("backup", "share", tuesday, "--out", tuesday.with_suffix(".share"))
        with restored(old, old, monday) as first:
            kill(*old.servers())
            first.boot_restored().must("repoint", keeper)
            if not CONTROL:
                command = [KEDGE, "--profile", keeper, "publish", "corp", mondays_file]
                job = subprocess.Popen(
                    [*command, "--follow"], stderr=subprocess.PIPE, text=True
                )
                time.sleep(4)
                is_running = job.poll() is None
                job.kill()
                words = job.communicate()[1]
                need(is_running, f"the keeper's job ended: {words}")
            publish(first, bundle(old, "k1"))
            fence(first)
            with restored(old, first, tuesday) as second:
                kill(*first.servers())
                second.boot_restored()
                answer = settled(second.client_of(thief), second.nodes[0], *DERIVE)
                yield answer[0] != 200, "k2's client is refused", answer


judge(withdrawn_by_the_second_word)
