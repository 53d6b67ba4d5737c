"""Under one --keeper pattern, the second region's keeper is refused if its own certifier issues it after the order.

The first certificate under the pattern settles its certifier. Release 0.7.0 took both.
CONTROL=1: both are issued before the order.
"""

from rigs.cluster import said
from rigs.exports import Cluster
from rigs.restores import bundle, root
from rigs.verdict import CONTROL, judge, need

TERMS = ("--name", "corp", "--map", "spiffe://corp/{app}/*", "--keeper")


def issue(cluster, app, instance, by=None, name=None, *more):
    out = cluster.dir / f"{name or instance}.toml"
    made = cluster.cli(
        by or cluster.home / "admin.toml",
        "app",
        "issue",
        app,
        "--instance",
        instance,
        *more,
        "--out",
        out,
    )
    need(made.returncode == 0, f"app issue: {said(made)}")
    return out


def let_the_registry_certify(cluster):
    cluster.must("root", "replace")
    (cluster.home / "client-ca.key").unlink()
    (cluster.home / "ca.pem").write_text(
        cluster.admin("root", "ca", as_json=False).stdout
    )


def delegate(cluster, name, *limits):
    key = cluster.must("delegate", "new", "--out", cluster.dir / f"{name}.toml")["key"]
    cluster.must("delegate", "add", key, "--certify", "platform", *limits)
    return key, cluster.dir / f"{name}.toml"


def two_regions():
    with Cluster() as c:
        let_the_registry_certify(c.boot())
        c.new_app("platform"), root(c, "real")
        jobs = {it: delegate(c, f"job-{it}")[1] for it in ("east", "west")}
        name = lambda: c.must(
            "ca", "add", bundle(c, "real"), *TERMS, "kedge://platform/*/read"
        )
        CONTROL or name()
        keepers = [issue(c, "platform", *it) for it in jobs.items()]
        CONTROL and name()
        for it in keepers:
            got = c.cli(it, "publish", "corp", bundle(c, "real"))
            yield got.returncode == 0, f"keeper {it.stem} publishes", said(got)


judge(two_regions)
