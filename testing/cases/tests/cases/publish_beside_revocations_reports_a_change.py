"""While revocations keep coming, `publish` of the keys that are listed already says `changed: true`.

With CONTROL=1 none come.
"""

import itertools
import json
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cluster import Cluster, said
from rigs.keeper import order
from rigs.verdict import CONTROL, judge, need

NEW_ROOT = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30 -subj /CN=corp -keyout corp.key -out corp.crt"
OPTIONS = "--name corp --map spiffe://corp/{app}/* --keeper kedge://pay/one/write"


def publishes():
    with Cluster() as cluster, ThreadPoolExecutor(4) as pool:
        keeper, stop = cluster.boot().new_app("pay"), threading.Event()
        subprocess.run(
            NEW_ROOT.split(), cwd=cluster.dir, check=True, capture_output=True
        )
        order(cluster, "ca", "add", "corp.crt", *OPTIONS.split())
        numbers = itertools.count()

        def revoke():
            while not CONTROL and not stop.is_set():
                cluster.admin(
                    "app", "revoke", "pay", "--instance", f"gone-{next(numbers)}"
                )

        def has_changed():
            result = cluster.cli(keeper.profile, "publish", "corp", "corp.crt")
            need(result.returncode == 0, f"publish: {said(result)}")
            return json.loads(result.stdout)["changed"]

        for _ in range(4):
            pool.submit(revoke)
        try:
            time.sleep(2)
            got = [has_changed() for _ in range(6)]
        finally:
            stop.set()
        yield not any(got), "nothing has changed, six times", got


judge(publishes)
