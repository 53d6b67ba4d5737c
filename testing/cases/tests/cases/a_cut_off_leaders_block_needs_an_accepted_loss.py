"""Plain `recover` never ends if the replicas go back to a leader that was cut off, although every key node runs with its own disk.

docs/operate/recovery.md: a registry with "old disks, such as snapshots" takes `kedge recover`. Here the leader and the
sequencer are cut off under a few writers, and the leader dies. The rest go on. Later the other two replicas go back to
snapshots from before the cut. The leader's last entries carry blocks that were never committed, and the recovery takes
them for anchored. `--accept-loss` then says that it "loses every write after version 0", and in fact loses none.

It needs no writer: the anchor of an empty block does the same. CONTROL=1 takes the leader back to before the cut too.
"""

import json
import random
import shutil
import signal
import threading
import time

from rigs.cluster import kill, start, until
from rigs.hosts import Plain, Site, send
from rigs.power import add_witnesses, words
from rigs.verdict import CONTROL, judge, need


def goes_back(has_witnesses):
    with Site(far=True) as site:
        client, nodes = site.new_app("pay"), site.nodes
        witnesses = add_witnesses(site) if has_witnesses else []
        try:
            client.put(nodes[0], "db", "one"), time.sleep(2)
            status = json.loads(site.admin("status").stdout)
            leader = site.registry[status["leader"]]
            sequencer = next(it for it in nodes if it.id == status["sequencer"])
            rest = [it for it in site.registry if it is not leader]
            other = next(it for it in nodes if it is not sequencer)
            old = site.registry if CONTROL else rest
            send(signal.SIGSTOP, *old)
            snapshots = [shutil.copytree(it.data, it.folder / "snapshot") for it in old]
            send(signal.SIGCONT, *old), time.sleep(1)

            side, names = (
                {leader.name, sequencer.name},
                [it.name for it in site.servers],
            )

            def write(name):
                plain = Plain(client, 1)
                while not site.cuts:
                    plain.call(sequencer, "PUT", f"/v1/secrets/{name}", "x")
                    time.sleep(random.uniform(0, 0.03))

            for name in "abcd":
                threading.Thread(target=write, args=name, daemon=True).start()
            client.put(sequencer, "db", "two"), time.sleep(1)
            site.cuts = {
                (a, b) for a in names for b in names if (a in side) != (b in side)
            }
            site.route()
            time.sleep(0.5), kill(leader)
            client.put(other, "db", last := "three")
            site.cuts = {it for it in site.cuts if leader.name in it}
            site.route()
            need(
                until(lambda: client.get(sequencer, "db") == (200, last), 30),
                "no return",
            )
            time.sleep(2), kill(*rest)

            [it.replace_data(snapshot) for it, snapshot in zip(old, snapshots)]
            site.cuts = set()
            site.route(), time.sleep(0.3), start(*site.registry), time.sleep(3)
            recovered = words(site, "recover", seconds=15)
            answer = client.read(other, "db", 5)
            if answer[0] != 200:
                recovered = recovered[0], words(site, "status")[1][:260]
            got = f"`recover` gave {recovered}; a read gives {answer[0]} {answer[1][:20]!r}"
            if answer[0] != 200:
                lossy = words(site, "recover", "--accept-loss")
                got += f"; `--accept-loss` gave {lossy}"
                if "--lose " in lossy[1]:
                    lose = lossy[1].split("--lose ")[1].split()[0].strip("`.")
                    got += f"; `--lose` gave {words(site, 'recover', '--accept-loss', '--lose', lose)[0]}"
                got += f"; then a read gives {client.read(other, 'db', 10)}"
            yield (
                answer == (200, last),
                f"plain `recover` ends, and {last!r} is read",
                got,
            )
        finally:
            kill(*witnesses)


def without_witnesses():
    yield from goes_back(False)


def with_witnesses():
    yield from goes_back(True)


judge(without_witnesses, with_witnesses)
