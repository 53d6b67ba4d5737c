"""If its socket's folder is emptied, an agent makes its calls file again without the calls that it still knows.

docs/use/agent.md: "The repeat of a write that it sent as the former app then gets 403", also after "its own restart". The changelog
lists as fixed that "a retried write could apply in two apps, if ... that file had been removed".

That holds only for writes that come after the removal. Here a cleaner removes the folder after a `CreateSecret`. The agent
puts its socket back, notes a later write in a new file, and is stopped in good order. Restarted as another app, it applies
the repeat of that `CreateSecret` there too.

CONTROL=1 leaves the folder alone.
"""

import shutil
import uuid

from rigs.cluster import Cluster, until
from rigs.vault_port import Agent, create_secret, run
from rigs.verdict import CONTROL, judge, need


def repeat():
    with Cluster() as cluster:
        pay, shop = (
            cluster.boot().new_app("pay").profile,
            cluster.new_app("shop").profile,
        )
        path, call = cluster.dir / "run" / "agent.sock", str(uuid.uuid4())
        with Agent(cluster, pay, "--socket", path) as agent:
            need(create_secret(path, "db", call) == 200, "the first attempt failed")
            if not CONTROL:
                shutil.rmtree(path.parent)
            need(until(path.exists, 5), "the socket did not come back")
            need(
                create_secret(path, "later", str(uuid.uuid4())) == 200,
                "the later write failed",
            )
            agent.process.terminate()
            agent.process.wait(30)
        with Agent(cluster, shop, "--socket", path):
            status = create_secret(path, "db", call)
        found = run(shop, "get", "db")
        yield (
            found.returncode != 0,
            "the repeat is refused, and shop has no such secret",
            f"{status}, and shop reads {found.stdout!r}",
        )


judge(repeat)
