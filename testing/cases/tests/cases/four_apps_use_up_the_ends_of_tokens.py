"""Four apps' `revoke-self` can use up the room for ended tokens, so that a fifth app can't end one.

The registry notes 4,096 ends among the tokens that expire in one minute, and 1,024 of them for one app. It keeps none
for an app that has ended nothing. That app's `revoke-self` gets 429, and its token goes on working.

With CONTROL=1 only three apps end theirs.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rigs.cluster import until
from rigs.vault_port import Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need

BUSY = ["a", "b", "c", "d"][: 3 if CONTROL else 4]
CALLERS = 16
END = ("POST", "auth/token/revoke-self")


def a_fifth_app_ends_its_token():
    with PortedCluster() as cluster:
        cluster.boot()
        for app in [*BUSY, "modest"]:
            cluster.new_app(app)
        issuer = Issuer(cluster).trust("oidc://jwt/{app}")
        order(cluster, "vault", "open")

        jobs = [(app, it % 3) for app in BUSY for it in range(CALLERS)]
        ports = [Port(cluster, cluster.nodes[it], keeps=True) for _, it in jobs]

        def log_in(port, job):
            return [port.log_in(issuer, job[0]).token for _ in range(1024 // CALLERS)]

        def end(port, tokens):
            for token in tokens:
                port.token = token
                need(
                    until(lambda: port.call(*END)[0] in (204, 403), 20), "an end failed"
                )

        # The tokens must all expire in one minute of the clock.
        time.sleep(62 - time.time() % 60)
        began = time.monotonic()
        with ThreadPoolExecutor(8) as pool:
            tokens = list(pool.map(log_in, ports, jobs))
        modest = Port(cluster, cluster.nodes[0]).log_in(issuer, "modest")
        need(time.monotonic() - began < 55, "the logins took too long")
        with ThreadPoolExecutor(len(ports)) as pool:
            list(pool.map(end, ports, tokens))
        status = modest.call(*END)[0]
        later = modest.call("GET", "auth/token/lookup-self")[0]
        yield (status, later) == (204, 403), "204, and then 403", (status, later)


judge(a_fifth_app_ends_its_token)
