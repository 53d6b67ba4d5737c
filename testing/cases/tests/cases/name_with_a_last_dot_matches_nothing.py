"""A balancer's name with a last dot goes into the nodes' certificates as it is, and Vault's clients then refuse them.

DNS consoles and zone files show a name as `kedge.example.test.`, and `platform issue --name` takes that. A certificate's
names have no such dot (RFC 5280, 4.2.1.6). So `hvac` refuses the node under both spellings, and the `vault` command under
the usual one. Nothing warns of it.

It is right to drop the dot, or to refuse the name. It needs root and hvac. With CONTROL=1 the name has no last dot.
"""

import hvac
from rigs.cluster import start, until
from rigs.keeper import VAULT_PORT, PortedCluster, in_own_namespaces, order, set_hosts
from rigs.verdict import CONTROL, Untested, judge, need

in_own_namespaces()
NAME = "kedge.example.test"


def last_dot():
    with PortedCluster() as cluster:
        set_hosts(cluster, f"{cluster.host} {NAME} {NAME}.\n")
        start(cluster.authority, *cluster.registry)
        try:
            nodes = [
                cluster.new_node(options=["--name", NAME if CONTROL else f"{NAME}."])
                for _ in range(3)
            ]
        except Untested as refusal:
            need(NAME in str(refusal), refusal)
            yield True, "the name works, or is refused", refusal
            return
        start(*nodes)
        need(until(lambda: cluster.serving() == 3, 40), "the nodes did not serve")
        order(cluster, "vault", "open")
        need(
            until(lambda: cluster.vault(nodes[0], "GET", "sys/health")[0] == 200, 15),
            "the port did not answer by its address",
        )
        for name in NAME, f"{NAME}.":
            client = hvac.Client(
                f"https://{name}:{nodes[0].port + VAULT_PORT}",
                token="",
                verify=str(cluster.home / "ca.pem"),
            )
            try:
                got = client.sys.is_initialized()
            except OSError as error:
                got = str(error)[-150:]
            yield got is True, f"hvac is served at {name}", got


judge(last_dot)
