"""`Client.login` keeps its certificate and its list of nodes good, also when it is not used."""

import os
import re
import socket
import subprocess
import sys
import time

import kedge
import pytest
from conftest import KEDGE, PATIENCE, wait_until

# The real command, but with the nodes that a file names.
WRAPPER = """#!{python}
import json, pathlib, subprocess, sys
answer = json.loads(subprocess.check_output([{kedge!r}, *sys.argv[1:]]))
print(json.dumps(answer | {{"nodes": pathlib.Path({nodes!r}).read_text().split()}}))
"""


@pytest.fixture
def issue(cluster, tmp_path):
    def issue(*options):
        profile = tmp_path / "web.toml"
        for line in ("ca renewals on", f"app issue demo --out {profile}"):
            more = options if "issue" in line else ()
            command = [KEDGE, "--profile", cluster["admin"], *line.split(), *more]
            subprocess.run(command, check=True)
        return profile

    return issue


def test_a_client_that_makes_no_request_renews(issue):
    profile = issue("--renewable", "--lifetime", "20s")
    with kedge.Client.login(profile, executable=KEDGE):
        before = profile.with_suffix(".pem").read_text()
        wait_until(lambda: profile.with_suffix(".pem").read_text() != before)


def test_renewals_that_cannot_be_saved_outlast_the_profiles_certificate(issue, caplog):
    profile = issue("--renewable", "--lifetime", "20s")
    pem, end = profile.with_suffix(".pem"), time.time() + 26
    inline = f"'''{pem.read_text()}'''"
    profile.write_text(profile.read_text().replace(f'"{pem.name}"', inline))
    with kedge.Client.login(profile, executable=KEDGE, timeout=PATIENCE) as client:
        time.sleep(max(0, end - time.time()))
        assert len(client.derive("k")) == 32
    assert "lasts only until this process ends" in caplog.text


def test_a_login_that_finds_no_node_is_unavailable(issue):
    profile = issue("--renewable")
    seeds = 'seeds = ["registry@127.0.0.1:1"]'
    profile.write_text(re.sub(r"(?s)seeds = \[.*?\]", seeds, profile.read_text()))
    with pytest.raises(kedge.Unavailable):
        kedge.Client.login(profile, executable=KEDGE)


def test_so_does_a_daemon_whose_parent_has_ended(issue):
    profile = issue("--renewable", "--lifetime", "20s")
    pem, client = (
        profile.with_suffix(".pem"),
        kedge.Client.login(profile, executable=KEDGE),
    )
    before, (reader, writer) = pem.read_text(), os.pipe()
    if (child := os.fork()) == 0:
        os.close(writer)
        os.read(reader, 1)
        os._exit(0)
    del client
    try:
        wait_until(lambda: pem.read_text() != before)
    finally:
        os.close(writer)
        os.close(reader)
        os.waitpid(child, 0)


def test_a_replaced_certificate_is_taken_up(issue, folder):
    profile = issue("--renewable")
    with kedge.Client.login(profile, executable=KEDGE, timeout=PATIENCE) as client:
        with pytest.raises(kedge.Forbidden):
            client.put(folder, "x")
        issue("--renew", "--write")

        def may_write():
            time.sleep(0.2)
            try:
                return client.put(folder, "x")
            except kedge.Forbidden:
                return False

        wait_until(may_write)


def test_renewals_go_on_after_a_full_disk(issue, monkeypatch):
    profile, loads = issue("--renewable", "--lifetime", "20s"), []

    def fail(_):
        loads.append(None)
        raise OSError("no space left")

    with kedge.Client.login(profile, executable=KEDGE):
        monkeypatch.setattr("kedge._login._context_of", fail)
        wait_until(lambda: len(loads) > 1)


def test_a_client_outlives_the_nodes_of_its_first_login(cluster, issue, tmp_path):
    nodes, wrapper = tmp_path / "nodes", tmp_path / "kedge"
    real = os.path.abspath(KEDGE)
    wrapper.write_text(
        WRAPPER.format(python=sys.executable, kedge=real, nodes=str(nodes))
    )
    wrapper.chmod(0o700)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        nodes.write_text(f"127.0.0.1:{closed.getsockname()[1]}")
        client = kedge.Client.login(
            issue("--renewable"), executable=wrapper, timeout=PATIENCE
        )
        nodes.write_text(cluster["nodes"][0]["url"].removeprefix("https://"))
        assert len(client.derive("k")) == 32
    # Logins that name no node still give their certificates.
    nodes.write_text("")
    login = client._transport._directory
    for _ in range(2):
        login._log_in()
    assert login.urls == [cluster["nodes"][0]["url"]]
