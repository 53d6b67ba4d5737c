"""An agent that gets SIGTERM just after a render leaves the former files in its folder, with a deleted secret.

They are removed half a second after a render, and a stop does not wait for that.

With CONTROL=1 the signal comes a second later.
"""

import time

from rigs.cluster import Cluster, until
from rigs.vault_port import Agent
from rigs.verdict import CONTROL, judge, need


def stopped_after_a_render():
    with Cluster() as cluster:
        app, folder = cluster.boot().new_app("pay"), cluster.dir / "out"
        node, leaked = cluster.nodes[0], folder / "leaked"
        app.put(node, "db/kept", "kept")
        app.put(node, "db/leaked", "leaked")
        with Agent(cluster, app.profile, "--render", f"db/={folder}") as agent:
            need(until(leaked.exists, 10), "nothing was rendered")
            status, _ = app.call(node, "DELETE", "/v1/secrets/db/leaked")
            need(status == 200, "the delete failed")
            need(until(lambda: not leaked.is_symlink(), 10), "it was not rendered")
            time.sleep(CONTROL)
            agent.process.terminate()
            code = agent.process.wait(30)
        left = [str(it.relative_to(folder)) for it in folder.rglob("leaked")]
        yield not left, "no file has the deleted secret", f"{left}, after exit {code}"


judge(stopped_after_a_render)
