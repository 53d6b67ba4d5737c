"""A CA of the user's own, and restores of several backups."""

import subprocess

from rigs.cluster import KEDGE, Client, until
from rigs.exports import Cluster
from rigs.verdict import need


def openssl(c, options):
    request = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
    )
    subprocess.run(
        f"{request} {options}".split(), cwd=c.dir, check=True, capture_output=True
    )


def root(c, name):
    openssl(c, f"-subj /CN={name} -keyout {name}.key -out {name}.crt")


def bundle(c, *names):
    file = c.dir / ("+".join(names) + ".pem")
    file.write_text("".join((c.dir / f"{it}.crt").read_text() for it in names))
    return file


def leaf(c, name, by, uri):
    ext = f"-addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth -addext subjectAltName=URI:{uri}"
    openssl(
        c,
        f"-subj /CN={name} -keyout {name}.key -out {name}.crt -CA {by}.crt -CAkey {by}.key {ext}",
    )
    (c.dir / f"{name}.pem").write_text(
        (c.dir / f"{name}.crt").read_text() + (c.dir / f"{name}.key").read_text()
    )
    client = Client.__new__(Client)
    client.cluster, client.profile = c, c.dir / f"{name}.toml"
    client.tls = client.new_tls()
    return client


def fence(c):
    c.must("release", "revoke", c.exe)
    need(until(lambda: c.serving() == 0, 25), "the cluster did not stop")


def restored(maker, by, *files, exe=KEDGE):
    """`maker` took the backups, and `by` is the cluster whose admin's profile restores them."""
    shares = []
    for file in files:
        share = file.with_suffix(".share")
        share.exists() or maker.must("backup", "share", file, "--out", share)
        shares += ["--share", share]
    return Cluster(
        exe=exe,
        restore=(by.home / "admin.toml", [*files, *shares, "--old-is-dead"]),
        restored_nodes=1,
    )


def settled(client, node, *request):
    answers = []
    until(
        lambda: (
            answers.append(client.call(node, *request))
            or answers[-1][0] not in (429, 503, 504)
        ),
        10,
    )
    return answers[-1]
