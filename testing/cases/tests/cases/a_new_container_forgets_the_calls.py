"""An agent that starts without its predecessor's file of calls takes the repeat of that one's write for a new write.

By default the file is beside the socket, or in /dev/shm. Here that folder goes with the first agent's container. The
next agent is another app, and stores the first app's secret there when its caller repeats the write.

With CONTROL=1 the folder stays.
"""

import shutil
import uuid

from rigs.cluster import Cluster
from rigs.vault_port import Agent, create_secret, run
from rigs.verdict import CONTROL, judge, need


def repeat():
    with Cluster() as cluster:
        pay = cluster.boot().new_app("pay").profile
        shop = cluster.new_app("shop").profile
        path, call = cluster.dir / "run" / "agent.sock", str(uuid.uuid4())
        with Agent(cluster, pay, "--socket", path):
            need(create_secret(path, "db", call) == 200, "the first attempt failed")
        if not CONTROL:
            shutil.rmtree(path.parent)
        with Agent(cluster, shop, "--socket", path):
            status = create_secret(path, "db", call)
        found = run(shop, "get", "db")
        expected = "the repeat is refused, and shop has no such secret"
        yield (
            found.returncode != 0,
            expected,
            f"{status}, and shop reads {found.stdout!r}",
        )


judge(repeat)
