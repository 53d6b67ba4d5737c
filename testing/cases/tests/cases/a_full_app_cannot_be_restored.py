"""docs/operate/backup.md: `restore --app` gives "each secret that is missing or differs" the backup's value, and `--prune` deletes the rest.

Each case has a backup that fits the app's quota, and a bad deploy that has filled that quota since.

hidden_junk: the deploy deletes the good secrets, and makes junk up to `--max-secrets`. The operator tries `kedge rollback`, which
hides the junk, and then, as docs/use/versions.md and docs/operate/backup.md advise, `restore --app --prune`. CONTROL=1 leaves out the rollback.

moved_bytes: the deploy empties `a/`, and makes the values of `z/` as large as `--max-bytes` allows. CONTROL=1 swaps the two names.

Expected: exit 0, and the backup's values. Got: `quota_exceeded` at every repeat, with "the same command goes on from there".
"""

import json
import time

from rigs.cluster import said
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need


def load(cluster, client, values):
    done = cluster.cli(
        client.profile, "import", "-", "--overwrite", "--as-is", feed=json.dumps(values)
    )
    need(done.returncode == 0, f"import: {said(done)}")


def restored(cluster, client, good):
    results = [
        cluster.admin("restore", "backup", "--app", "shop", "--prune") for _ in range(3)
    ]
    right = sum(
        client.read(cluster.nodes[0], name) == (200, value)
        for name, value in good.items()
    )
    listed = cluster.cli(client.profile, "list", as_json=False).stdout.splitlines()
    got = f"exits {[it.returncode for it in results]}, {right} right, {len(listed)} listed. {results[-1].stderr.strip()}"
    return right == len(good), f"all {len(good)} secrets are back", got


def hidden_junk():
    with Cluster() as cluster:
        client = cluster.boot().new_app("shop")
        cluster.must("app", "quota", "shop", "--max-secrets", 5000)
        good = {f"db/{it}": "good" for it in range(20)}
        load(cluster, client, good)
        cluster.must("backup", "--out", "backup")
        time.sleep(4)
        then = int(time.time()) - 1
        time.sleep(1)
        for name in good:
            need(
                client.call(cluster.nodes[0], "DELETE", f"/v1/secrets/{name}")[0]
                == 200,
                "a delete failed",
            )
        load(cluster, client, {f"junk/{it}": "junk" for it in range(5000)})
        if not CONTROL:
            tried = cluster.cli(client.profile, "rollback", "", "--to", then, "--yes")
            need(tried.returncode == 3, f"rollback: {said(tried)}")
        yield restored(cluster, client, good)


def moved_bytes():
    with Cluster() as cluster:
        client = cluster.boot().new_app("shop")
        cluster.must("app", "quota", "shop", "--max-bytes", 2_100_000, "--versions", 2)
        large, small = "za" if CONTROL else "az"
        values = lambda prefix, size: {
            f"{prefix}/{it:04}": "v" * size for it in range(2000)
        }
        good = values(large, 700) | values(small, 10)
        load(cluster, client, good)
        cluster.must("backup", "--out", "backup")
        load(cluster, client, values(large, 1))
        load(cluster, client, values(small, 1040))
        yield restored(cluster, client, good)


judge(hidden_junk, moved_bytes)
