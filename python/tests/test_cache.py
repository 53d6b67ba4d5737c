"""A caching agent serves nothing older than it has written or returned."""

from contextlib import closing

import kedge
import pytest
from conftest import PATIENCE, agent_for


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


def test_a_value_goes_once_an_answer_has_called_it_missing(caching, direct, folder):
    direct.put(folder, "new")
    caching.get(folder)
    direct.delete(folder)
    assert caching.get(folder).text == "new"
    assert caching.read([folder]).missing
    with pytest.raises(kedge.NotFound):
        caching.get(folder)
