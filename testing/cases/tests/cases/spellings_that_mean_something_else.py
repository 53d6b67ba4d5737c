"""Three spellings get a 2xx from both the agent and Vault, and do different things.

docs/use/agent.md: spellings are "as in Vault". docs/use/keys.md: `auto_rotate_period` is "as in Vault".

- A key's config with `"auto_rotate_period": null`, as a typed client sends for a field that it leaves alone, ends the
  key's rotation. Vault keeps the period.
- `{"versions": "010"}` destroys version 10, and `?version=010` reads it. Vault takes both for 8. In a list, and in any
  other field, the agent refuses such a number for that reason.

Needs `vault` on PATH. CONTROL=1 leaves the null and the zeros out.
"""

from rigs.cluster import Cluster
from rigs.vault_port import Agent, Vault
from rigs.verdict import CONTROL, judge

TEN = "10" if CONTROL else "010"


def period(side):
    side.data("POST", "transit/keys/cards", {"auto_rotate_period": "720h"})
    body = {"deletion_allowed": True} | (
        {} if CONTROL else {"auto_rotate_period": None}
    )
    return side.call("POST", "transit/keys/cards/config", body)[0], side.data(
        "GET", "transit/keys/cards"
    )["auto_rotate_period"]


def fill(side, name):
    for number in range(1, 11):
        side.data("POST", f"secret/data/{name}", {"data": {"number": number}})


def destroyed(side):
    fill(side, "a")
    status = side.call("POST", "secret/destroy/a", {"versions": TEN})[0]
    return status, [
        number
        for number, it in side.data("GET", "secret/metadata/a")["versions"].items()
        if it["destroyed"]
    ]


def read(side):
    fill(side, "b")
    status, answer = side.call("GET", f"secret/data/b?version={TEN}")
    return status, status == 200 and answer["data"]["data"]


def spellings():
    with (
        Cluster() as cluster,
        Vault(cluster) as vault,
        Agent(cluster, cluster.boot().new_app("pay").profile) as agent,
    ):
        for ask in period, destroyed, read:
            (_, wanted), (status, got) = ask(vault), ask(agent)
            yield (
                status == 400 or got == wanted,
                f"{ask.__name__}: {wanted}, as in Vault, or 400",
                f"{status}, {got}",
            )


judge(spellings)
