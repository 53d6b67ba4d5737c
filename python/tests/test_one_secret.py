"""One secret through AWS's interface, Vault's and Kedge's own."""

from concurrent.futures import ThreadPoolExecutor

import hvac
import pytest
from aws import connect, refused
from conftest import agent_for
from hvac.exceptions import InvalidRequest
from test_aws_secrets import promote, put, text

pytest_plugins = ["aws"]


@pytest.fixture
def manager(aws_settings):
    return connect("secretsmanager")


@pytest.fixture
def rotated(manager, folder):
    old = manager.create_secret(Name=folder, SecretString="old")["VersionId"]
    promote(manager, folder, old, put(manager, folder, "new", "AWSPENDING"))
    return folder


def readable(direct, name):
    shown = [it for it in direct.history(name) if it.state in ("current", "kept")]
    return {direct.get(name, it.version).value for it in shown}


def test_no_interface_reads_a_deleted_secret(manager, direct, agent, rotated):
    manager.delete_secret(SecretId=rotated)
    assert readable(direct, rotated) == set()
    manager.restore_secret(SecretId=rotated)
    assert readable(direct, rotated) == {b"old", b"new"}

    manager.delete_secret(SecretId=rotated)
    agent.secrets.kv.v2.destroy_secret_versions(rotated, [5])
    assert "DeletedDate" in manager.describe_secret(SecretId=rotated)
    manager.restore_secret(SecretId=rotated)
    assert text(manager, rotated, VersionStage="AWSPREVIOUS") == "old"
    assert readable(direct, rotated) == {b"old"}


def test_a_destroyed_value_has_no_copy_and_no_pending_heir(
    manager, direct, agent, rotated
):
    with pytest.raises(InvalidRequest, match="a copy of the newest"):
        agent.secrets.kv.v2.destroy_secret_versions(rotated, [2])
    agent.secrets.kv.v2.destroy_secret_versions(rotated, [5])
    with refused("InvalidRequest", "was destroyed"):
        put(manager, rotated, "untried", "AWSPENDING")
    assert readable(direct, rotated) == {b"old"}


def test_a_write_beside_a_plain_secrets_first_put_keeps_it_plain(direct, agent, folder):
    write = agent.secrets.kv.v2.create_or_update_secret
    with ThreadPoolExecutor(1) as pool:
        for name in (f"{folder}/{it}" for it in range(100)):
            vaults = pool.submit(write, name, {"value": "second"})
            direct.put(name, "first")
            if vaults.result()["data"]["version"] == 2:
                assert direct.get(name).value == b"second"


@pytest.mark.parametrize("name", ["amz-sdk-invocation-id", "aws-sdk-invocation-id"])
def test_a_repeated_forced_delete_applies_once(manager, direct, folder, name):
    def mark(request, **_):
        del request.headers["amz-sdk-invocation-id"]
        request.headers[name] = folder

    manager.meta.events.register("before-send", mark)
    for value in ["old", "new"]:
        direct.put(folder, value)
        manager.delete_secret(SecretId=folder, ForceDeleteWithoutRecovery=True)
    assert direct.get(folder).value == b"new"


def test_version_1_gives_leases_and_lists_as_vault_does(
    cluster, token_file, agent, real_vault, folder
):
    real_vault.sys.enable_secrets_engine("kv", "plain", options={"version": "1"})
    agent.secrets.kv.v2.create_or_update_secret(f"{folder}/hidden", {})
    agent.secrets.kv.v2.delete_latest_version_of_secret(f"{folder}/hidden")

    def answers(client):
        for fields in [{"lease": "5m"}, {"ttl": 0}, {"ttl": "x", "lease": 9}]:
            client.adapter.post(f"/v1/plain/{folder}/db", json=fields)
            yield client.read(f"plain/{folder}/db")["lease_duration"]
        yield client.adapter.get(f"/v1/plain/{folder}?list=TRUE")["data"]

    options = ["--listen=127.0.0.1:0", "--token-file", token_file, "--mount=plain=kv1"]
    with agent_for(cluster, *options) as url:
        assert [*answers(hvac.Client(url, agent.token))] == [*answers(real_vault)]
