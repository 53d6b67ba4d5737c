"""The direct client's choice of node, and waiting out a rate."""

import os
import signal
import subprocess
import time
from pathlib import Path

import kedge
from conftest import KEDGE, PATIENCE, wait_until


def test_a_client_of_one_node_learns_of_a_standby_and_outlives_that_node(cluster):
    home, pem = cluster["nodes"][0], cluster["apps"]["demo"]["pem"]
    with kedge.Client.direct(
        home["url"], ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        key, servers = client.derive("a"), client._transport._servers
        wait_until(lambda: client.derive("a") == key and servers.standby)
        wait_until(lambda: servers.standby.idle)
        os.kill(home["pid"], signal.SIGSTOP)
        try:
            assert client.derive("a") == key
            # Home now counts as silent, so these do not each wait for it.
            began = time.monotonic()
            assert all(client.derive("a") == key for _ in range(8))
            assert time.monotonic() - began < 6
        finally:
            os.kill(home["pid"], signal.SIGCONT)


def test_a_neighbour_takes_a_late_derive_and_becomes_home(cluster, direct):
    key, servers = direct.derive("a"), direct._transport._servers
    waits = []
    for _ in range(3):
        wait_until(lambda: direct.derive("a") and not servers.silent())
        home = servers.all()[0]
        (pid,) = (it["pid"] for it in cluster["nodes"] if it["url"] == home.url)
        os.kill(pid, signal.SIGSTOP)
        try:
            wait_until(lambda pid=pid: " T " in Path(f"/proc/{pid}/stat").read_text())
            began = time.monotonic()
            assert all(direct.derive("a") == key for _ in range(5))
            direct.list("nothing/")
            waits.append(time.monotonic() - began)
            assert servers.all()[0] is not home
        finally:
            os.kill(pid, signal.SIGCONT)
    # The best leaves out this machine's own stalls.
    assert min(waits) < 0.25


def test_so_does_one_that_only_watches(cluster, folder, direct):
    url, pem = cluster["nodes"][0]["url"], cluster["apps"]["demo"]["pem"]
    with kedge.Client.direct(
        url, ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        changes, servers = client.watch(folder), client._transport._servers
        wait_until(
            lambda: direct.put(folder, "x") and next(changes) and servers.standby
        )


def test_a_long_job_waits_out_a_rate_for_longer_than_its_time_out(cluster, tmp_path):
    admin = [KEDGE, "--profile", cluster["admin"], "app"]
    for order in (
        ["create", "slow"],
        ["rates", "slow", "--derives", "200"],
        ["issue", "slow", "--out", tmp_path / "slow.toml"],
    ):
        subprocess.run([*admin, *order], check=True, capture_output=True)
    url, pem = cluster["nodes"][0]["url"], tmp_path / "slow.pem"
    with kedge.Client.direct(url, ca=cluster["ca"], cert=pem, timeout=2) as client:
        keys = client.derive_many([kedge.Derivation("a")] * 1001)
    assert len(keys) == 1001 and len(set(keys)) == 1
