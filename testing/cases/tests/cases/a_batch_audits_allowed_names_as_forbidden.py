"""A `BatchGetSecretValue` with one forbidden name has the allowed ones audited as forbidden too, although their values are given.

It needs boto3. Right is that no record calls an allowed name forbidden. With CONTROL=1 every name is allowed.
"""

import time

from rigs.addresses import Agent, Cluster
from rigs.verdict import CONTROL, judge, need


def a_batch_with_one_forbidden_name():
    with Cluster() as cluster:
        cluster.boot()
        names = ["mine/a", "mine/b", "mine/c" if CONTROL else "theirs/c"]
        need(all(cluster.write(it, "value") for it in names), "a put failed")
        cluster.done("app", "role", "app", "reader", "--read", "mine/")
        profile = cluster.dir / "reader.toml"
        cluster.done(
            "app",
            "issue",
            "app",
            "--instance",
            "reader",
            "--role",
            "reader",
            "--out",
            profile,
        )
        answer = (
            Agent(cluster, profile)
            .aws("secretsmanager")
            .batch_get_secret_value(SecretIdList=names)
        )
        given = [it["Name"] for it in answer["SecretValues"]]
        need(given[:2] == names[:2], f"the batch gave {answer}")
        time.sleep(3)
        records = [
            (it["name"], it["result"])
            for it in cluster.export()[1]
            if it.get("instance") == "reader" and it.get("name")
        ]
        need({(it, "ok") for it in given} <= set(records), f"the trail has {records}")
        false = sorted(it for it in records if it[0] in given and it[1] != "ok")
        yield (
            not false,
            f"no refusal on record for {given}, whose values were given",
            false or "none",
        )


judge(a_batch_with_one_forbidden_name)
