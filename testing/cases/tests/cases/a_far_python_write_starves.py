"""With no fault, a far Python worker never gets a lock that is free most of the time.

A worker near the servers takes a lock with `put(create=True)`, and deletes it, ten times a second. One that is 140 ms
away tries the same. The sequencer takes the near worker's equal write for the far one's repeat. So each far attempt
that finds the lock free is sent again, until it finds it held. Release 0.7.0 gives it the lock.

With CONTROL=1 the far worker's value has its own name in it.
"""

import sys
import threading
import time
from contextlib import suppress

from rigs.router import Agent, Cluster, Network, own_network
from rigs.verdict import CONTROL, judge

sys.path.insert(0, "python/src")
import kedge

own_network()


def keep_locking(client, stop):
    while not stop.wait(0.09):
        with suppress(kedge.Conflict):
            client.put("lock", "held", create=True, ttl=30)
            client.delete("lock")


def try_lock(client):
    try:
        client.put("lock", "held-far" if CONTROL else "held", create=True, ttl=30)
    except kedge.KedgeError as error:
        return type(error).__name__
    client.delete("lock")
    return "taken"


def a_far_worker():
    with Cluster() as cluster, Network() as short, Network(lambda _: 0.07) as long:
        profile, stop = cluster.boot().new_app("pay").profile, threading.Event()
        with Agent(short, profile) as near, Agent(long, profile) as far:
            near, far = (
                kedge.Client.agent(f"unix://{it.socket}") for it in (near, far)
            )
            thread = threading.Thread(target=keep_locking, args=[near, stop])
            time.sleep(2)
            thread.start()
            got, end = [], time.monotonic() + 20
            try:
                while time.monotonic() < end:
                    got.append(try_lock(far))
                    time.sleep(0.5)
            finally:
                stop.set()
                thread.join()
        yield 2 * got.count("taken") >= len(got), "the lock, in most tries", got


judge(a_far_worker)
