"""A caching agent serves nothing older than it has written or returned."""

import subprocess
import time
from contextlib import closing

import kedge
import pytest
from conftest import KEDGE, PATIENCE, agent_for, wait_until


@pytest.fixture(scope="module")
def caching(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("agent") / "socket"
    with (
        agent_for(cluster, "--socket", path, "--cache-secrets", "3600") as url,
        kedge.Client.agent(url, timeout=PATIENCE) as client,
    ):
        client.derive("up")
        yield client


def watch(client, name):
    with closing(client.watch(name, after=client.get(name).version)) as changes:
        next(changes)


LOOKS = {
    "read": lambda client, name: client.read([name]),
    "prefix": lambda client, name: client.read(prefix=name),
    "list": lambda client, name: client.list(name),
    "history": lambda client, name: client.history(name),
    "vault": lambda client, name: client._json("GET", f"/v1/secret/data/{name}"),
    "watch": watch,
}


@pytest.mark.parametrize("look", LOOKS)
def test_a_value_goes_once_any_answer_has_shown_a_newer(caching, direct, folder, look):
    direct.put(folder, "old")
    caching.get(folder)
    direct.put(folder, "new")
    assert caching.get(folder).text == "old"
    LOOKS[look](caching, folder)
    assert caching.get(folder).text == "new"


@pytest.mark.parametrize("look", ["read", "prefix", "list"])
def test_a_value_goes_once_an_answer_has_shown_it_gone(caching, direct, folder, look):
    direct.put(folder, "new")
    caching.get(folder)
    direct.delete(folder)
    assert caching.get(folder).text == "new"
    LOOKS[look](caching, folder)
    with pytest.raises(kedge.NotFound):
        caching.get(folder)


def test_a_cached_key_goes_when_the_policy_changes(cluster, folder, tmp_path):
    def admin(line):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], *line.split()], check=True
        )

    def is_refused():
        try:
            client.derive("db")
        except kedge.Forbidden:
            return True

    profile, options = (
        tmp_path / "own.toml",
        ["--socket", tmp_path / "socket", "--cache-keys", "3600"],
    )
    admin(f"app role demo r{folder} --derive db")
    admin(f"app issue demo --role r{folder} --out {profile}")
    with (
        agent_for(cluster, *options, profile=profile) as url,
        kedge.Client.agent(url, timeout=PATIENCE) as client,
    ):
        wait_until(lambda: not is_refused())
        client.derive("db")
        admin(f"app role demo r{folder} --derive mail")
        wait_until(is_refused)


def test_a_value_is_renewed_beside_a_read_in_the_second_half_of_its_life(
    cluster, direct, tmp_path, folder
):
    lifetime = 12
    options = ["--socket", tmp_path / "socket", "--cache-secrets", str(lifetime)]
    with (
        agent_for(cluster, *options) as url,
        kedge.Client.agent(url, timeout=PATIENCE) as client,
    ):
        direct.put(folder, "old")
        client.derive("up")
        began = time.monotonic()
        client.get(folder)
        direct.put(folder, "new")
        wait_until(lambda: client.get(folder).value == b"new")
        assert lifetime / 2 <= time.monotonic() - began < lifetime
