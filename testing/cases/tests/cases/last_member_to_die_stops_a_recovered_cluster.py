"""With witnesses, a member that outlived the others by 2 s stops the cluster when it returns after a plain recovery.

docs/operate/witnesses.md: when most replicas' disks go back, `kedge recover` "needs a majority of members, and one node with the last
write and order". Here the replicas lose their disks, two of three members have every write and order, and the recovery
loses nothing. When the third returns, it remembers a later moment of the old registry, and every node stops serving.

The known issues have this for a rollback of every disk. Here no key node's disk goes back.
A second plain `recover` ends it. With TOKEN=1 a client has sent `revoke-self` in those seconds, and it takes `--accept-loss`.

CONTROL=1 kills all servers at once.
"""

import contextlib
import os
import time

from rigs.cluster import Server, kill, said, start, until
from rigs.vault_port import Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need


@contextlib.contextmanager
def witnessed(cluster):
    addresses = [f"{cluster.host}:{17500 + 10 * it}" for it in range(3)]
    witnesses = [Server("witness", cluster.dir / f"witness-{it}") for it in range(3)]
    try:
        for witness, address in zip(witnesses, addresses):
            order(
                cluster, "witness", "new", "--address", address, "--out", witness.folder
            )
            witness.start()
        need(
            until(lambda: all((it.data / "id").exists() for it in witnesses), 15),
            "the witnesses did not start",
        )
        order(
            cluster,
            "witness",
            "set",
            *[
                f"{(it.data / 'id').read_text().strip()}@{at}"
                for it, at in zip(witnesses, addresses)
            ],
        )
        yield
    finally:
        kill(*witnesses)


def late_member():
    with PortedCluster() as cluster, witnessed(cluster.boot()):
        client, (last, *rest) = cluster.new_app("pay"), cluster.nodes
        issuer = Issuer(cluster).trust("oidc://jwt/*,app=pay")
        order(cluster, "vault", "open")
        client.put(last, "db", "hunter2")
        port = Port(cluster, last, keeps=True).log_in(issuer, "external-secrets")
        time.sleep(11)  # a node saves a view that only ends tokens once in 10 s

        if not CONTROL:
            kill(*rest)
            if os.environ.get("TOKEN"):
                port.call("POST", "auth/token/revoke-self")
            time.sleep(2)
        kill(*cluster.registry, last, *rest)
        for replica in cluster.registry:
            replica.replace_data()
        start(*cluster.registry, *rest)
        time.sleep(3)
        recovered = cluster.order("recover", "--accept-empty", seconds=60)
        if recovered.returncode:
            yield (
                True,
                "the recovery waits for the third member, or that one returns quietly",
                said(recovered),
            )
            return
        need(
            until(lambda: cluster.serving() == 2, 20),
            "the recovered cluster did not serve",
        )

        last.start()
        time.sleep(12)
        answers = [client.get(it, "db") for it in rest]
        yield (
            all(it == (200, "hunter2") for it in answers),
            "the two go on serving after the third has returned",
            answers,
        )


judge(late_member)
