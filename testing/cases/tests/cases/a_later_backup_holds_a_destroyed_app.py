"""docs/operate/revocation.md: after `app destroy --confirm` "its secrets are erased", and "Earlier backups and copies of disks still hold them".

1. An app with 300,000 secrets is destroyed, and the command says "Done".
2. 20 s later `status` says SAFE, and names no erasure. The admin takes a full backup, to replace those that hold the app.

Expected: the new backup has none of its secrets, or the command or `status` says that they are still there.
Got: `backup verify` reads most of them. CONTROL=1 has 1,000 secrets.
"""

import json
import time

from rigs.cluster import said, until
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need

COUNT = 1000 if CONTROL else 300_000


def destroyed_app():
    with Cluster() as cluster:
        client = cluster.boot().new_app("old")
        source = json.dumps({f"card/{it}": "4242" for it in range(COUNT)})
        done = cluster.cli(client.profile, "import", "-", feed=source, seconds=200)
        need(done.returncode == 0, f"import: {said(done)}")
        cluster.must("app", "revoke", "old")
        cluster.must("app", "destroy", "old", "--wait", "5s")
        need(
            until(
                lambda: (
                    cluster.admin("app", "destroy", "old", "--confirm").returncode == 0
                ),
                30,
            ),
            "no confirmation",
        )
        time.sleep(20)
        status = cluster.admin("status", as_json=False).stdout.split("Key nodes:")[0]
        taken = cluster.admin("backup", "--out", "later", as_json=False)
        need(taken.returncode == 0, f"backup: {said(taken)}")
        held = cluster.must("backup", "verify", "later")["secrets"]
        is_told = any(word in status + taken.stdout for word in ("destro", "eras"))
        yield (
            held == 0 or is_told,
            "none of the app's secrets, or a warning",
            f"{held} of {COUNT}; status: {' '.join(status.split())}",
        )


judge(destroyed_app)
