"""With no fault, the repeat of a keyed write that has applied gets 429, where it should get the first answer.

An agent that is 140 ms away applies a keyed put, and a keyed write of two secrets. Near programs keep writing the same
secrets, each call with its own key: mostly `off`, and about ten times a second `on`. The far caller repeats its calls.

With CONTROL=1 the near programs never write `on`.
"""

import base64
import json
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from rigs.router import Agent, Cluster, Network, own_network
from rigs.verdict import CONTROL, judge, need

own_network()
HERE = SimpleNamespace(inside=())


def put(agent, value, key):
    return agent.call("PUT", "/v1/secrets/flag", value, {"Idempotency-Key": key})


def write(agent, value, key):
    value = base64.b64encode(value.encode()).decode()
    body = json.dumps({"writes": [{"name": it, "value": value} for it in "ab"]})
    return agent.call("POST", "/v1/write", body, {"Idempotency-Key": key})


def switch(stop, agent, call, value, pause):
    while not stop.wait(pause):
        call(agent, value, uuid.uuid4().hex)


def repeats_beside_equal_writes():
    with Cluster() as cluster, Network(lambda _: 0.07) as long:
        profile, stop = cluster.boot().new_app("pay").profile, threading.Event()
        with (
            Agent(HERE, profile) as near,
            Agent(long, profile) as far,
            ThreadPoolExecutor(8) as pool,
        ):
            send = lambda call: call(far, "on", call.__name__)
            time.sleep(2)
            first = {call: send(call) for call in (put, write)}
            need(all(it[0] == 200 for it in first.values()), f"at first: {first}")
            try:
                for call in first:
                    pool.submit(
                        switch, stop, near, call, "other" if CONTROL else "on", 0.07
                    )
                    for _ in range(3):
                        pool.submit(switch, stop, near, call, "off", 0.002)
                time.sleep(2)
                again = {call: Counter(send(call) for _ in range(24)) for call in first}
            finally:
                stop.set()
        for call, answer in first.items():
            yield (
                set(again[call]) == {answer},
                f"each {call.__name__} gets {answer}",
                again[call],
            )


judge(repeats_beside_equal_writes)
