"""Four apps' `revoke-self` can use up the room for ended tokens, so that a fifth app can't end one.

The registry notes 4,096 ends among the tokens that expire in one minute, and 1,024 of them for one app. It keeps none
for an app that has ended nothing. That app's `revoke-self` gets 429, and its token goes on working.

With CONTROL=1 only three apps end theirs.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rigs.vault_port import Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need

BUSY = ["a", "b", "c", "d"][: 3 if CONTROL else 4]


def a_fifth_app_ends_its_token():
    with PortedCluster() as cluster:
        cluster.boot()
        for app in [*BUSY, "modest"]:
            cluster.new_app(app)
        issuer = Issuer(cluster).trust("oidc://jwt/{app}")
        order(cluster, "vault", "open")

        def log_in(job):
            number, app = job
            return Port(cluster, cluster.nodes[number % 3]).log_in(issuer, app)

        end = lambda port: port.call("POST", "auth/token/revoke-self")[0]
        # The tokens must all expire in one minute of the clock.
        time.sleep(62 - time.time() % 60)
        began = time.monotonic()
        with ThreadPoolExecutor(8) as pool:
            ports = list(pool.map(log_in, enumerate(BUSY * 1024)))
        modest = log_in((0, "modest"))
        need(time.monotonic() - began < 55, "the logins took too long")
        with ThreadPoolExecutor(96) as pool:
            list(pool.map(end, ports))
        status = end(modest)
        later = modest.call("GET", "auth/token/lookup-self")[0]
        yield (status, later) == (204, 403), "204, and then 403", (status, later)


judge(a_fifth_app_ends_its_token)
