"""The direct client's choice of node, and waiting out a rate."""

import os
import signal
import subprocess
import time

import kedge
from conftest import KEDGE, PATIENCE, wait_until


def test_a_client_of_one_node_learns_of_a_standby_and_outlives_that_node(cluster):
    home, pem = cluster["nodes"][0], cluster["apps"]["demo"]["pem"]
    with kedge.Client.direct(
        home["url"], ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        key, servers = client.derive("a"), client._transport._servers
        wait_until(lambda: client.derive("a") == key and servers._standby)
        assert servers._standby.idle
        os.kill(home["pid"], signal.SIGSTOP)
        try:
            assert client.derive("a") == key
            # Home now rests, so these do not each wait for it.
            began = time.monotonic()
            assert all(client.derive("a") == key for _ in range(8))
            assert time.monotonic() - began < 6
        finally:
            os.kill(home["pid"], signal.SIGCONT)


def test_so_does_one_that_only_watches(cluster, folder, direct):
    url, pem = cluster["nodes"][0]["url"], cluster["apps"]["demo"]["pem"]
    with kedge.Client.direct(
        url, ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        changes, servers = client.watch(folder), client._transport._servers
        wait_until(
            lambda: direct.put(folder, "x") and next(changes) and servers._standby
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
