"""A share that begins under a watch."""

import subprocess

import kedge
from conftest import KEDGE, PATIENCE


def test_a_watch_that_resumes_from_before_a_share_tells_of_it(
    cluster, direct, folder, tmp_path
):
    def admin(*order):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], "app", *order], check=True
        )

    app, prefix = f"app-{folder}", f"@demo/{folder}/"
    admin("create", app)
    admin("issue", app, "--out", tmp_path / "app.toml")
    url, pem = cluster["nodes"][0]["url"], tmp_path / "app.pem"
    direct.put(f"{folder}/old", "x")
    with kedge.Client.direct(
        url, ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        before = client.list(prefix).version
        admin("share", "demo", f"{folder}/", "--with", app)
        direct.put(f"{folder}/new", "x")
        try:
            first = next(client.watch(prefix, after=before)).name
        except kedge.TooOld:
            return
    assert first == f"{prefix}old"
