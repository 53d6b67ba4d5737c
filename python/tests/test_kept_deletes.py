"""Vault's and AWS's deletes, in an app that keeps deleted secrets."""

import subprocess
import time

import pytest
from aws import connect
from conftest import KEDGE

pytest_plugins = ["aws"]


def run(profile, *arguments):
    subprocess.run([KEDGE, "--profile", profile, *arguments], check=True)


@pytest.fixture
def roll_back(cluster, folder):
    """Called once, it notes the time. The next call rolls back to that."""
    quota = [cluster["admin"], "app", "quota", "demo", "--keep-deleted"]
    profile, times = cluster["apps"]["demo"]["profile"], []

    def step():
        if times:
            run(profile, "rollback", folder, "--to", times[0], "--yes")
        else:
            # A write's date can be off by a second either way.
            times.append(str(int(time.time()) + 2))
            time.sleep(5)

    run(*quota, "7d")
    yield step
    run(*quota, "0s")


def test_vaults_purge_frees_the_name_and_can_be_undone(agent, folder, roll_back):
    store, name = agent.secrets.kv.v2, f"{folder}/db"
    store.create_or_update_secret(f"{folder}/other", {})
    store.create_or_update_secret(name, {"password": "good"})
    roll_back()
    store.delete_metadata_and_all_versions(name)
    assert store.list_secrets(folder)["data"]["keys"] == ["other"]
    store.create_or_update_secret(name, {"password": "bad"}, cas=0)
    roll_back()
    read = store.read_secret_version(name, raise_on_deleted_version=True)
    assert read["data"]["data"] == {"password": "good"}


def test_awss_forced_delete_does_too(aws_settings, folder, roll_back):
    manager = connect("secretsmanager")
    manager.create_secret(Name=folder, SecretString="good")
    roll_back()
    manager.delete_secret(SecretId=folder, ForceDeleteWithoutRecovery=True)
    made = manager.create_secret(Name=folder, SecretString="bad")["VersionId"]
    stages = manager.describe_secret(SecretId=folder)["VersionIdsToStages"]
    assert stages == {made: ["AWSCURRENT"]}
    assert manager.get_secret_value(SecretId=folder)["SecretString"] == "bad"
    roll_back()
    assert manager.get_secret_value(SecretId=folder)["SecretString"] == "good"


@pytest.mark.parametrize("maker", ["aws", "vault"])
def test_a_secret_that_is_made_again_with_no_value_is_new(
    aws_settings, agent, folder, roll_back, maker
):
    manager = connect("secretsmanager")
    manager.create_secret(Name=folder, SecretString="leaked")
    manager.delete_secret(SecretId=folder, ForceDeleteWithoutRecovery=True)
    if maker == "aws":
        manager.create_secret(Name=folder)
    else:
        agent.secrets.kv.v2.update_metadata(folder, max_versions=5)
    assert "DeletedDate" not in manager.describe_secret(SecretId=folder)
    manager.restore_secret(SecretId=folder)
    assert agent.secrets.kv.v2.read_secret_metadata(folder)["data"]["versions"] == {}
    made = manager.put_secret_value(SecretId=folder, SecretString="new")["VersionId"]
    assert manager.get_secret_value(SecretId=folder)["VersionId"] == made


@pytest.mark.parametrize("maker", ["aws", "kedge"])
def test_a_binary_value_outlasts_a_new_secret_of_its_name(
    aws_settings, direct, folder, roll_back, maker
):
    manager = connect("secretsmanager")
    manager.create_secret(Name=folder, SecretBinary=b"good")
    roll_back()
    direct.delete(folder)
    if maker == "aws":
        manager.create_secret(Name=folder, SecretString="bad")
    else:
        direct.put(folder, "bad")
    roll_back()
    assert manager.get_secret_value(SecretId=folder)["SecretBinary"] == b"good"


def test_an_undeleted_version_of_the_old_secret_becomes_previous(
    aws_settings, agent, direct, folder, roll_back
):
    manager = connect("secretsmanager")
    direct.put(folder, "old")
    direct.delete(folder)
    manager.create_secret(Name=folder)
    agent.secrets.kv.v2.undelete_secret_versions(folder, [1])
    direct.put(folder, "new")
    previous = manager.get_secret_value(SecretId=folder, VersionStage="AWSPREVIOUS")
    assert previous["SecretString"] == "old"
