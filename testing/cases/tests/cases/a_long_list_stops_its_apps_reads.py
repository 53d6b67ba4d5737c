"""Listing a large folder on Vault's port never succeeds, and each try shuts the whole app's reads out of that node for 8 s.

docs/use/vault-port.md: lists are "as at the agent", and "a flood of this port can keep out Vault's clients, but not Kedge's own".

The port charges every page of a listing to the app's memory until the answer is made, at about 640 bytes a name, also
for the names inside subfolders, which it does not keep. Near 90,000 names that is all of the app's share of the thread,
so the next page gets 429. The listing then waits for memory that it holds itself, eight times, and fails. Meanwhile that
app's other reads on that thread get 429, also on the client port. Listings that run together add up, and wait for each other.

The first listing's answer would be only 100 subfolders, of 1,000 secrets each. Then twelve callers list 20,000 names at once.
CONTROL=1 has 50 subfolders, and one caller.
"""

import collections
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rigs.vault_port import Agent, Issuer, Port, PortedCluster, order
from rigs.verdict import CONTROL, judge, need


def fill(agent, folder, count, form):
    for start in range(0, count, 100):
        writes = [
            {"name": f"{folder}/" + form.format(*divmod(it, 1000)), "value": "eA=="}
            for it in range(start, start + 100)
        ]
        answer = agent.call("POST", "write", {"writes": writes})
        need(answer[0] == 200, f"a write got {answer}")


def listings():
    with PortedCluster() as cluster:
        client, node = cluster.boot().new_app("pay"), cluster.nodes[0]
        issuer = Issuer(cluster).trust("oidc://jwt/*,app=pay")
        order(cluster, "vault", "open")
        client.put(node, "db", "hunter2")
        token = Port(cluster, node).log_in(issuer, "lister").token
        with Agent(cluster, client.profile) as agent:
            agent.keeps = True
            scenes = (
                ("tenants", "{}/{}", 50_000 if CONTROL else 100_000, 1),
                ("users", "{}-{}", 20_000, 1 if CONTROL else 12),
            )
            for folder, form, count, together in scenes:
                fill(agent, folder, count, form)
                agent.data("LIST", f"secret/metadata/{folder}")
                ports = [
                    Port(cluster, node, token, keeps=True) for _ in range(together)
                ]
                for port in ports:
                    port.data("GET", "secret/data/db")
                refused, done = [], threading.Event()

                def read(done=done, refused=refused):
                    while not done.wait(0.05):
                        if client.call(node, "GET", "/v1/history/db")[0] == 429:
                            refused.append(time.monotonic())

                reader = threading.Thread(target=read)
                reader.start()
                with ThreadPoolExecutor(together) as pool:
                    answers = list(
                        pool.map(
                            lambda it, folder=folder: it.call(
                                "LIST", f"secret/metadata/{folder}"
                            )[0],
                            ports,
                        )
                    )
                done.set()
                reader.join()
                what = f"{together} at once over {count:,} secrets"
                if together == 1:
                    # 429 tells a client to try again, which can never help.
                    yield (
                        answers[0] in (200, 400, 413),
                        f"{what}: the names, or a refusal that names a limit",
                        answers[0],
                    )
                shut = refused[-1] - refused[0] if refused else 0
                got = f"{len(refused)} got 429 over {shut:.1f} s; the listings got {dict(collections.Counter(answers))}"
                yield shut < 2, f"{what}: the app's reads on the client port go on", got


judge(listings)
