"""After an accepted loss, running clients are let on even if the lost history had over 2^19 epochs.

docs/internals/rollbacks.md, "What a client does": after a founding a client is let on if that "knew of the client's branch, from the registry
or from a node". Here the replicas and two of three key nodes come back from snapshots of that very branch. There are no witnesses.

Without its id, a branch is known only by epochs that are under 2^19 apart. `revoke-self` can make that many in 36 hours.

To take minutes and not days, this makes the epochs by orders, with the project's own example. Build that first:

    cargo build --release --example revocations

It is looked for in `examples/` beside the executable, or at REVOCATIONS. A run takes about eight minutes.
With CONTROL=1 it stops at 480,000 epochs.
"""

import json
import time

from rigs.cluster import said
from rigs.snapshots import Agent, PortedCluster, in_the_old_form, revoke_many
from rigs.verdict import CONTROL, judge, need

EPOCHS = 480_000 if CONTROL else 2**19 + 1000


def epoch(cluster):
    return json.loads(cluster.admin("status").stdout)["epoch"]


def running_client():
    with PortedCluster() as cluster:
        client, admin = cluster.boot().new_app("pay"), cluster.home / "admin.toml"
        admin = in_the_old_form(admin) if revoke_many(admin, 1, 1).returncode else admin
        client.put(cluster.nodes[0], "db", '{"password": "old"}')
        cluster.snapshot()
        with Agent(cluster, client.profile) as agent:
            first = epoch(cluster)
            while (made := epoch(cluster) - first) < EPOCHS:
                ran = revoke_many(admin, 1500, 20)
                need(ran.returncode == 0, f"the example: {said(ran)}")
            client.put(cluster.nodes[0], "db", '{"password": "new"}')
            time.sleep(10)  # for the agent's next lease
            need(
                '"new"' in agent.settled("GET", "secret/data/db")[1],
                "the agent did not read the write",
            )

            cluster.go_back(lost=cluster.nodes[2:])
            cluster.accept_loss()
            with Agent(cluster, client.profile, port=18010) as fresh:
                need(
                    fresh.settled("GET", "secret/data/db")[0] == 200,
                    "a new agent was not served",
                )
            status, text = agent.settled("GET", "secret/data/db", seconds=60)
            expected = f"the running agent is served within a minute of the recovery, {made} epochs after the snapshot"
            yield (
                status == 200,
                expected,
                status if status == 200 else f"{status} {text[:300]}",
            )


judge(running_client)
