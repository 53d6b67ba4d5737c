"""At a planned stop Vault's port refuses connections at once, while the client port answers for 2 s more.

docs/reference/api.md: on SIGTERM a node fails its probes, "and for 2 s keeps answering". That is the time in which a balancer learns
of the stop. docs/use/vault-port.md allows any TCP balancer that probes /servingz. One that does not dial a second node for
a refused connection, like a Kubernetes Service or a cloud's network balancer, fails each new caller of Vault's port until
its next probe. Here it probes once a second, and the node has a client all the while.

With CONTROL=1 the same balancer and callers use the client port.
"""

import http.client
import itertools
import time

from rigs.cluster import exchange, until
from rigs.keeper import Key, PortedCluster, add_issuer, key_set, order
from rigs.verdict import CONTROL, judge, need


def planned_stop():
    with PortedCluster() as cluster:
        client, key, nodes = cluster.boot().new_app("shop"), Key("one"), cluster.nodes
        client.put(nodes[0], "db", '{"password": "one"}')
        need(add_issuer(cluster, key_set(key)).returncode == 0, "add-issuer failed")
        order(cluster, "vault", "open")
        answers = []
        log_in = lambda: cluster.vault(
            nodes[0], "POST", "auth/ci/login", {"jwt": key.sign()}
        )
        need(
            until(lambda: answers.append(log_in()) or answers[-1][0] == 200, 15),
            f"the login got {answers[-1]}",
        )
        token = answers[-1][1]["auth"]["client_token"]
        read = lambda node: (
            client.get(node, "db")
            if CONTROL
            else cluster.vault(node, "GET", "secret/data/db", token=token)
        )
        need(
            until(lambda: all(read(it)[0] == 200 for it in nodes), 15),
            "a node did not serve the read",
        )

        # A client that keeps its connection, so that the node takes its whole 2 s.
        staying = http.client.HTTPSConnection(
            cluster.host, nodes[0].port, context=client.tls, timeout=5
        )
        staying.request("GET", "/v1/secrets/db")
        staying.getresponse().read()

        probe = lambda node: exchange(
            http.client.HTTPConnection(cluster.host, node.port + 1, timeout=1),
            "GET",
            "/servingz",
        )[0]
        in_service = [it for it in nodes if probe(it) == 200]
        need(len(in_service) == 3, "a node was not serving")
        nodes[0].process.terminate()
        next_probe, results = time.monotonic() + 1, []
        for node in itertools.cycle(in_service):
            if time.monotonic() > next_probe:
                break
            results.append(read(node))
        need(probe(nodes[0]) != 200, "the next probe did not take the node out")
        failed = [it for it in results if it[0] != 200]
        yield (
            not failed,
            "every read before the next probe is answered",
            f"{len(failed)} of {len(results)} failed: {failed[:1]}",
        )


judge(planned_stop)
