"""Some everyday calls take more round trips to the registry than docs/use/hot-path.md says.

That page: "Most calls take as many round trips as the library's own. These take one more", and then a table. It lacks
- `GetSecretValue` with a `VersionId`, which is how `aws-secretsmanager-caching` reads. It takes two reads;
- a `cas` write after this agent's last such write, while the secret keeps a version that is deleted. It reads first;
- `CreateSecret`, which reads twice first, and Vault's `delete` and `destroy` of versions, which read once.

This counts the quorum checks of the first two, one request at a time, beside those of the nearest call that the page covers.
Needs boto3. CONTROL=1 names no version, and deletes none.
"""

import http.client
import re

from rigs.cluster import Cluster, exchange
from rigs.vault_port import Agent
from rigs.verdict import CONTROL, judge

TIMES = 100


def round_trips():
    with (
        Cluster() as cluster,
        Agent(cluster, cluster.boot().new_app("pay").profile) as agent,
    ):
        agent.keeps = True

        def checks():
            pages = (
                exchange(
                    http.client.HTTPConnection(cluster.host, it.port + 1, timeout=3),
                    "GET",
                    "/metrics",
                )
                for it in cluster.nodes
            )
            return sum(
                float(re.search(r"(?m)^kedge_confirms_total (\S+)", page)[1])
                for _, page in pages
            )

        def each(request):
            before = checks()
            for _ in range(TIMES):
                request()
            return (checks() - before) / TIMES

        secrets = agent.aws("secretsmanager")
        version = secrets.create_secret(Name="db", SecretString="hunter2")["VersionId"]
        usual = each(lambda: secrets.get_secret_value(SecretId="db"))
        named = each(
            lambda: secrets.get_secret_value(
                SecretId="db", **({} if CONTROL else {"VersionId": version})
            )
        )
        yield (
            named < usual + 0.6,
            f"a read by the current version's id: {usual:.2f} checks, like one without",
            f"{named:.2f}",
        )

        number = 0

        def write():
            nonlocal number
            number = agent.data(
                "POST",
                "secret/data/lock",
                {"data": {"n": number}, "options": {"cas": number}},
            )["version"]

        agent.data("POST", "secret/metadata/lock", {"max_versions": 1000})
        usual = each(write)
        if not CONTROL:
            agent.data("POST", "secret/delete/lock", {"versions": [1]})
        later = each(write)
        yield (
            later < usual + 0.6,
            f"writes with cas, one after another: {usual:.2f} checks, as before the delete",
            f"{later:.2f}",
        )


judge(round_trips)
