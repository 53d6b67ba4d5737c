"""All disks go back, but one running node's note names a later write, which is on its late volume. `recover --accept-loss` shows no
loss, asks for no `--lose`, and gives the write up. CONTROL=1: that node has its volume."""

import shutil
import time

from rigs.verdict import CONTROL, judge, need
from rigs.witnessed import Cluster, cut_power, go_back, start


def a_running_nodes_note():
    with Cluster() as c:
        need(c.boot(witnesses=False).write("db", "old"), "no write"), time.sleep(2)
        (a, b, _), every = c.nodes, [*c.nodes, *c.registry]
        c.signal_all(every, "SIGSTOP")
        copies = c.copy("old", every)
        c.signal_all(every, "SIGCONT")
        need(c.write("db", "new"), "no write"), time.sleep(2), cut_power(*every)
        go_back(copies, every[1:])
        CONTROL or (shutil.rmtree(a.data), shutil.copytree(copies[a] / "data", a.data))
        start(*every), time.sleep(5)
        done = c.words("recover", "--accept-loss", seconds=60)
        answer = c.client.read(b, "db", 10)
        yield (
            answer != (200, "old"),
            "it keeps the write, or shows the loss and asks for --lose",
            f"{done}; then {answer}",
        )


judge(a_running_nodes_note)
