"""One app's `revoke-self` on Vault's port empties the key cache of every agent of every other app.

docs/use/agent.md: `--cache-keys` "reuses single derives, for a day at most, and until its next lease shows a change of policy or
membership". An ended token is neither. But it makes a new epoch, and the epoch is a part of each cached key's name.
External Secrets ends a token at each refresh, so with it no key stays cached for longer than a lease. The price shows in
an outage: a key that was derived well within the cache's time gets 503.

CONTROL=1 logs in and keeps the token.
"""

import time

from rigs.cluster import kill
from rigs.vault_port import Agent, Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need


def key_cache():
    with PortedCluster() as cluster:
        profile = cluster.boot().new_app("pay").profile
        order(cluster, "app", "create", "shop")
        issuer = Issuer(cluster).trust("oidc://jwt/*,app=shop")
        order(cluster, "vault", "open")
        with Agent(cluster, profile, "--cache-keys", "3600") as agent:
            time.sleep(2)
            derive = lambda: agent.call("POST", "derive", {"path": "db/main"})
            first = derive()
            need(first[0] == 200, f"the first derive got {first}")

            other = Port(cluster, cluster.nodes[0]).log_in(issuer, "external-secrets")
            if not CONTROL:
                need(
                    other.call("POST", "auth/token/revoke-self")[0] == 204,
                    "revoke-self failed",
                )
            time.sleep(10)  # for the agent's next lease

            kill(*cluster.nodes)
            again = derive()
            yield (
                again == first,
                "the cached key, 10 s into its hour",
                f"{again[0]} {'the same key' if again == first else again[1]}",
            )


judge(key_cache)
