"""An acknowledged write is lost without a stop, although the key nodes that stored and answered it run on with their own disks.

Under load, the leader is cut off from the other replicas, and the sequencer dies. The leader has logged some blocks that
were never committed, and then logs term 2. Its successor grants a term 2 as well, from a lower head, and a put is acknowledged
in it. The replicas stop before the log has passed that leader's head, and the two go back to snapshots. The first leader's
log wins the cold start. It has the same term and a higher head, so no node objects, and they drop the write.

CONTROL=1 takes the leader back to a snapshot too, and the nodes then stop the cluster.
WITNESSES=1 adds witnesses. FAR=1 has the brief's round trips. LINGER is the seconds between the put and the stop.
"""

import json
import os
import random
import shutil
import signal
import threading
import time

from rigs.cluster import kill, start, until
from rigs.hosts import Plain, Site, brief, send
from rigs.power import add_witnesses, words
from rigs.verdict import CONTROL, judge, need

FAR, DELAY = bool(os.environ.get("FAR")), 0.1


def the_followers_go_back():
    with Site(relayed=True, far=FAR) as site:
        client, nodes = site.new_app("pay"), site.nodes
        witnesses = add_witnesses(site) if os.environ.get("WITNESSES") else []
        try:
            client.put(nodes[0], "db", "old"), time.sleep(1)
            status = json.loads(site.admin("status").stdout)
            leader = site.registry[status["leader"]]
            sequencer = next(it for it in nodes if it.id == status["sequencer"])
            rest = [it for it in site.registry if it is not leader]
            other = next(it for it in nodes if it is not sequencer)
            old = site.registry if CONTROL else rest
            send(signal.SIGSTOP, *old)
            snapshots = [shutil.copytree(it.data, it.folder / "snapshot") for it in old]
            send(signal.SIGCONT, *old)
            if not FAR:
                site.extra = {(leader.name, it.name): {"delay": DELAY} for it in rest}
                site.route()

            def write(name):
                plain = Plain(client, 1)
                while sequencer.process:
                    plain.call(sequencer, "PUT", f"/v1/secrets/load-{name}", "x")
                    time.sleep(random.uniform(0, DELAY))

            for name in range(24):
                threading.Thread(target=write, args=[name], daemon=True).start()
            time.sleep(1.5)
            site.cuts = {(leader.name, it.name) for it in rest}
            site.cuts |= {(it.name, leader.name) for it in rest}
            site.route(), time.sleep(0.05), kill(sequencer)
            (death := threading.Timer(0.7, leader.kill)).start()
            time.sleep(0.5)
            plain = Plain(client, 3)
            put = lambda: plain.call(other, "PUT", "/v1/secrets/db", "new")[0] == 200
            need(until(put, 15), "the put was not acknowledged")
            time.sleep(float(os.environ.get("LINGER", "0")))
            send(signal.SIGSTOP, *rest), kill(*rest), death.join()

            [it.replace_data(snapshot) for it, snapshot in zip(old, snapshots)]
            site.cuts, site.extra = set(), {}
            (
                site.route(),
                time.sleep(0.3),
                start(*site.registry, sequencer),
                time.sleep(4),
            )
            answers = [brief(*client.get(it, "db")) for it in nodes]
            got = f"{answers}; status: {words(site, 'status')[1][:110]!r}"
            if not any(it.startswith("200") for it in answers):
                recovered = words(site, "recover", seconds=8)
                answers.append(brief(*client.read(other, "db", 3)))
                got += f"; `recover` gave {recovered[0]}, and then a read {answers[-1]}"
            yield "200 old" not in answers, "'new' is read, or nothing", got
        finally:
            kill(*witnesses)


judge(the_followers_go_back)
