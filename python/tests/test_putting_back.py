"""What AWS's readers and watchers see of a secret that is put back, or kept after its delete."""

import itertools
import subprocess
import time

import pytest
from aws import connect
from conftest import KEDGE, PATIENCE, wait_until

pytest_plugins = ["aws"]


@pytest.fixture
def manager(aws_settings):
    return connect("secretsmanager")


def run(profile, *arguments, code=0):
    ran = subprocess.run(
        [KEDGE, "--profile", profile, *arguments],
        capture_output=True,
        text=True,
        timeout=PATIENCE,
        check=False,
    )
    assert ran.returncode == code, ran.stdout + ran.stderr
    return ran.stdout


def rollback_to_now(cluster, folder):
    then = int(time.time()) + 1
    time.sleep(3)
    profile = cluster["apps"]["demo"]["profile"]
    return [profile, "rollback", folder, "--to", str(then), "--yes"]


@pytest.mark.parametrize("tool", ["rollback", "restore"])
def test_a_binary_secret_comes_back_as_one(manager, cluster, folder, tmp_path, tool):
    manager.create_secret(Name=folder, SecretBinary=b"pem", Description="ours")
    if tool == "rollback":
        undo = rollback_to_now(cluster, folder)
    else:
        run(cluster["admin"], "backup", "--out", tmp_path / "file")
        undo = [
            cluster["admin"],
            tool,
            tmp_path / "file",
            "--app=demo",
            "--prefix",
            folder,
        ]
    for bad in [{"SecretBinary": b"bad"}, {"SecretString": "pem"}]:
        manager.put_secret_value(SecretId=folder, **bad)
        run(*undo)
        back = manager.get_secret_value(SecretId=folder)
        assert back.get("SecretBinary") == b"pem"
    run(*undo)
    assert manager.get_secret_value(SecretId=folder)["VersionId"] == back["VersionId"]
    assert manager.describe_secret(SecretId=folder)["Description"] == "ours"


def test_a_rollback_names_a_stage_that_it_leaves(manager, cluster, folder):
    manager.create_secret(Name=folder, SecretBinary=b"pem")
    undo = rollback_to_now(cluster, folder)
    pending = manager.put_secret_value(
        SecretId=folder, SecretString="untried", VersionStages=["AWSPENDING"]
    )
    manager.put_secret_value(SecretId=folder, SecretString="bad")
    assert "stage" in run(*undo, code=3)
    assert manager.get_secret_value(SecretId=folder)["SecretBinary"] == b"pem"
    manager.update_secret_version_stage(
        SecretId=folder,
        VersionStage="AWSPENDING",
        RemoveFromVersionId=pending["VersionId"],
    )
    run(*undo)


@pytest.fixture
def kept_deletes(cluster):
    quota = [cluster["admin"], "app", "quota", "demo", "--keep-deleted"]
    run(*quota, "7d")
    yield
    run(*quota, "0s")


def test_watchers_hear_of_a_kept_delete_once(direct, folder, kept_deletes):
    changes = direct.watch(folder)
    direct.put(folder, "mine", ttl=2)
    direct.delete(folder)
    direct.put(f"{folder}/later", "", ttl=4)
    heard = itertools.takewhile(lambda it: it.name == folder or not it.deleted, changes)
    assert [it.deleted for it in heard if it.name == folder] == [False, True]


@pytest.mark.parametrize("value", [{"SecretString": "pem"}, {"SecretBinary": b"pem"}])
def test_an_erased_secret_comes_back_with_its_tags(
    manager, cluster, folder, tmp_path, value
):
    about = {"Description": "ours", "Tags": [{"Key": "team", "Value": "pay"}]}
    manager.create_secret(Name=folder, **value, **about)
    run(cluster["admin"], "backup", "--out", tmp_path / "file")
    manager.delete_secret(SecretId=folder, ForceDeleteWithoutRecovery=True)
    run(
        cluster["admin"], "restore", tmp_path / "file", "--app=demo", "--prefix", folder
    )
    assert value.items() <= manager.get_secret_value(SecretId=folder).items()
    assert about.items() <= manager.describe_secret(SecretId=folder).items()


def test_a_rollback_names_a_staged_version_that_stays_deleted(
    manager, agent, cluster, folder
):
    manager.create_secret(Name=folder, SecretString="good")
    manager.put_secret_value(
        SecretId=folder, SecretString="next", VersionStages=["AWSPENDING"]
    )
    undo = rollback_to_now(cluster, folder)
    agent.secrets.kv.v2.delete_secret_versions(folder, [2])
    manager.put_secret_value(SecretId=folder, SecretString="bad")
    assert "stage" in run(*undo, code=3)
    agent.secrets.kv.v2.undelete_secret_versions(folder, [2])
    run(*undo)


def test_a_restored_lifetime_erases_no_deleted_secret(
    manager, direct, cluster, folder, tmp_path
):
    direct.put(folder, "token", ttl=900)
    run(cluster["admin"], "backup", "--out", tmp_path / "file")
    manager.put_secret_value(SecretId=folder, SecretString="lasting")
    manager.delete_secret(SecretId=folder)
    restore = ["restore", tmp_path / "file", "--app=demo", "--prefix", folder]
    assert "RestoreSecret" in run(cluster["admin"], *restore, code=3)
    manager.restore_secret(SecretId=folder)
    assert direct.get(folder).value == b"lasting"


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_rollback_reaches_a_version_that_only_a_stage_has_kept(
    manager, cluster, folder, is_deleted
):
    good = manager.create_secret(Name=folder, SecretString="good")["VersionId"]
    manager.update_secret_version_stage(
        SecretId=folder, VersionStage="GOOD", MoveToVersionId=good
    )
    undo = rollback_to_now(cluster, folder)
    for _ in range(11):
        manager.put_secret_value(SecretId=folder, SecretString="bad")
    if is_deleted:
        manager.delete_secret(SecretId=folder)
    run(*undo)
    assert manager.get_secret_value(SecretId=folder)["SecretString"] == "good"


def test_a_deleted_binary_whose_name_has_expired_comes_back_as_one(
    manager, direct, cluster, folder, kept_deletes
):
    manager.create_secret(Name=folder, SecretBinary=b"pem")
    undo = rollback_to_now(cluster, folder)
    direct.delete(folder)
    direct.put(folder, "brief", ttl=1)
    wait_until(lambda: not run(undo[0], "list", folder))
    run(*undo)
    assert manager.get_secret_value(SecretId=folder)["SecretBinary"] == b"pem"


def test_a_rollback_to_when_delete_secret_stood_hides_every_version(
    manager, direct, cluster, folder
):
    manager.create_secret(Name=folder, SecretString="old")
    manager.put_secret_value(SecretId=folder, SecretString="new")
    manager.delete_secret(SecretId=folder)
    undo = rollback_to_now(cluster, folder)
    manager.restore_secret(SecretId=folder)
    assert "hidden: 1" in run(*undo)
    assert {it.state for it in direct.history(folder)} == {"deleted"}
    assert "to hide: 0" in run(*undo)
    manager.restore_secret(SecretId=folder)
    assert {it.state for it in direct.history(folder)} == {"kept", "current"}


def test_a_repeat_knows_the_kind_of_a_version_that_the_rollback_pushed_out(
    manager, cluster, folder
):
    manager.create_secret(Name=folder, SecretBinary=b"good")
    undo = rollback_to_now(cluster, folder)
    for _ in range(9):
        manager.put_secret_value(SecretId=folder, SecretString="bad")
    assert "Restored: 1" in run(*undo)
    assert "To restore: 0" in run(*undo)


def test_a_rollback_hides_an_old_version_that_was_undeleted_since(
    manager, agent, direct, cluster, folder
):
    manager.create_secret(Name=folder, SecretString="old")
    manager.put_secret_value(SecretId=folder, SecretString="new")
    manager.delete_secret(SecretId=folder)
    undo = rollback_to_now(cluster, folder)
    agent.secrets.kv.v2.undelete_secret_versions(folder, [1])
    run(*undo)
    assert {it.state for it in direct.history(folder)} == {"deleted"}
