"""Mounts by other names, KV version 1, and imports with history, each beside a real Vault."""

import json
import os
import random
import re
import subprocess

import hvac
import kedge
import pytest
from aws import connect
from conftest import KEDGE, PATIENCE, agent_for, wait_until
from hvac.exceptions import InvalidRequest, VaultError
from keys import b64, run
from test_putting_back import rollback_to_now
from test_putting_back import run as command

pytest_plugins = ["aws"]

MOUNTS = ["old=kv1:one", "secrets=kv2:two", "team/pay=transit:pay", "keys=transit:k"]


@pytest.fixture(scope="module")
def mounted(cluster, token_file):
    options = ["--listen=127.0.0.1:0", "--token-file", token_file]
    with agent_for(cluster, *options, *(f"--mount={it}" for it in MOUNTS)) as url:
        yield hvac.Client(url, token_file.read_text().strip())


def outcome(ask, *arguments, **options):
    try:
        answer = ask(*arguments, **options)
    except VaultError as error:
        return type(error)
    return (
        (answer["data"], answer["lease_duration"])
        if isinstance(answer, dict)
        else answer.status_code
    )


def test_version_1_answers_random_requests_as_vault_does(mounted, real_vault):
    real_vault.sys.enable_secrets_engine("kv", "old", options={"version": "1"})
    chance, seen = random.Random(1), set()
    values = [
        {},
        {"value": "x"},
        {"n": 7, "ttl": "90m"},
        {"data": {"é": [None]}, "ttl": 30},
    ]
    for _ in range(400):
        name = "/".join(chance.choices(["data", "a b"], k=chance.randint(1, 3)))
        method = chance.choice(["GET", "POST", "POST", "LIST", "DELETE"])
        more = {"json": chance.choice(values)} if method == "POST" else {}
        here, there = (
            outcome(it.adapter.request, method, f"/v1/old/{name}", **more)
            for it in (mounted, real_vault)
        )
        assert here == there, (method, name, more)
        seen.add((method, type(here)))
    assert len(seen) == 7


def test_each_mount_shows_its_folder_beside_kedges_own_paths(
    mounted, token_file, folder
):
    mounted.secrets.kv.v1.create_or_update_secret(folder, {"n": 1}, mount_point="old")
    mounted.secrets.kv.v2.create_or_update_secret(
        folder, {"n": 2}, mount_point="secrets"
    )
    transit = mounted.secrets.transit
    sealed = transit.encrypt_data(folder, b64(b"x"), mount_point="team/pay")["data"][
        "ciphertext"
    ]
    assert transit.create_key(folder, mount_point="keys")["data"]["name"] == folder
    assert folder in transit.list_keys("team/pay")["data"]["keys"]
    assert transit.decrypt_data(folder, sealed, mount_point="team/pay")["data"][
        "plaintext"
    ] == b64(b"x")
    with pytest.raises(InvalidRequest, match="another key"):
        transit.decrypt_data(folder, sealed, mount_point="keys")

    with kedge.Client.agent(mounted.url, token_file=token_file) as own:
        assert [own.get(f"{it}/{folder}").text for it in ("one", "two")] == [
            '{"n":1}',
            '{"n":2}',
        ]
        assert own.keys.describe(f"pay/{folder}")["kind"] == "aes256"
        own.put(f"one/{folder}", "hunter2")
        mounted.write_data(f"old/{folder}", data=mounted.read(f"old/{folder}")["data"])
        assert own.get(f"one/{folder}").text == "hunter2"


def test_no_request_changes_a_mount_or_the_others_config(mounted):
    mounted.sys.enable_secrets_engine("kv-v2", "secrets")
    for refused, cause in [
        (lambda: mounted.sys.enable_secrets_engine("kv", "secrets"), "--mount"),
        (lambda: mounted.sys.disable_secrets_engine("old"), "--mount"),
        (lambda: mounted.read("secret/data/db"), "old/ and secrets/"),
        (
            lambda: mounted.secrets.kv.v2.configure(1, mount_point="secrets"),
            "one folder",
        ),
    ]:
        with pytest.raises(InvalidRequest, match=cause):
            refused()


@pytest.mark.parametrize("mount", ["old", "secrets"])
def test_vaults_command_finds_each_mounts_version(
    mounted, vault_program, mount, folder, monkeypatch
):
    monkeypatch.setenv("VAULT_ADDR", mounted.url)
    monkeypatch.setenv("VAULT_TOKEN", mounted.token)
    kv, path = [vault_program, "kv"], f"{mount}/{folder}"
    run(*kv, "put", f"{path}/db", "password=one")
    assert run(*kv, "get", "-field=password", f"{path}/db") == b"one"
    assert json.loads(run(*kv, "list", "-format=json", path)) == ["db"]
    run(*kv, "delete", f"{path}/db")
    run(*kv, "get", "-field=password", f"{path}/db", code=2)
    assert f"{mount}/".encode() in run(vault_program, "secrets", "list")


@pytest.fixture
def copy(cluster, real_vault, folder):
    def run_import(*options, mount="secret", code=0):
        command = [
            KEDGE,
            "--profile",
            cluster["apps"]["demo"]["profile"],
            "--json",
            "import",
        ]
        ran = subprocess.run(
            [*command, "--vault", f"{mount}/{folder}", *options],
            env=os.environ | {"VAULT_ADDR": real_vault.url, "VAULT_TOKEN": "root"},
            capture_output=True,
            text=True,
            timeout=PATIENCE,
            check=False,
        )
        assert ran.returncode == code, ran.stderr
        return json.loads(ran.stdout or "{}") | {"said": ran.stderr}

    return run_import


def seen_of(vault, name):
    """All that a client can learn of a secret, to the second. Only a version that is not deleted tells if it is destroyed."""
    kv = vault.secrets.kv.v2
    data = kv.read_secret_metadata(name)["data"]
    fields = [
        "cas_required",
        "created_time",
        "updated_time",
        "current_version",
        "custom_metadata",
        "max_versions",
    ]
    seen = {it: data[it] for it in fields}
    for number, it in data["versions"].items():
        path = f"/v1/secret/data/{name}?version={number}"
        read = vault.adapter.get(path, raise_exception=False)
        read = read if isinstance(read, dict) else read.json()
        seen[number] = [
            read["data"]["data"],
            it["created_time"],
            it["deletion_time"] or it["destroyed"],
        ]
    return json.loads(re.sub(r"\.\d+Z", "Z", json.dumps(seen)))


def test_an_import_keeps_versions_dates_and_metadata(real_vault, agent, copy, folder):
    there, here = real_vault.secrets.kv.v2, agent.secrets.kv.v2
    names = usual, long, deleted, empty = [
        f"{folder}/{it}" for it in ("a b", "long", "deleted", "empty")
    ]
    for name in (long, empty):
        there.update_metadata(name, max_versions=40, custom_metadata={"team": "pay"})
    for name, count, size in [(usual, 14, 1), (long, 25, 60_000), (deleted, 2, 1)]:
        for number in range(count):
            there.create_or_update_secret(name, {"n": number, "fill": "x" * size})
    there.destroy_secret_versions(usual, [5, 8])
    there.delete_secret_versions(usual, [9])
    there.update_metadata(usual, cas_required=True)
    there.delete_latest_version_of_secret(deleted)
    written = seen_of(real_vault, deleted)["2"][2]
    wait_until(
        lambda: (
            here.create_or_update_secret(f"{folder}-clock", {})["data"]["created_time"]
            > written
        )
    )

    assert "come as destroyed" in copy("--history", "--dry-run")["said"]
    assert copy("--history")["created"] == 4
    for name in names:
        assert seen_of(agent, name) == seen_of(real_vault, name)
    assert copy("--history")["unchanged"] == 4
    assert (
        here.create_or_update_secret(usual, {"n": 0}, cas=14)["data"]["version"] == 15
    )


def test_a_later_import_adds_what_is_new_and_gives_no_number_a_second_value(
    real_vault, agent, copy, folder
):
    there, here = real_vault.secrets.kv.v2, agent.secrets.kv.v2
    grown, forked = f"{folder}/grown", f"{folder}/forked"
    for name in (grown, forked):
        there.create_or_update_secret(name, {"n": 1})
    copy("--history")
    for name in (grown, forked):
        there.create_or_update_secret(name, {"n": 2})
    there.delete_secret_versions(grown, [1])
    here.create_or_update_secret(forked, {"n": "ours"})

    assert copy("--history", code=4)["conflicts"] == [forked, grown]
    assert copy("--history", "--overwrite", code=4)["conflicts"] == [forked]
    assert [seen_of(agent, grown)[it][0] for it in "12"] == [None, {"n": 2}]
    assert seen_of(agent, forked)["2"][0] == {"n": "ours"}


def test_a_mounts_config_comes_with_each_secret(real_vault, agent, copy, folder):
    real_vault.sys.enable_secrets_engine("kv-v2", folder)
    there = real_vault.secrets.kv.v2
    wait_until(lambda: outcome(there.configure, 50, True, mount_point=folder) == 204)
    there.create_or_update_secret(folder, {"n": 1}, cas=0, mount_point=folder)
    copy("--history", mount=folder)
    assert [seen_of(agent, folder)[it] for it in ("max_versions", "cas_required")] == [
        50,
        True,
    ]


def test_what_vault_has_dropped_is_hidden_only_in_a_copy(
    real_vault, agent, copy, folder
):
    there, here = real_vault.secrets.kv.v2, agent.secrets.kv.v2
    copied, ours = f"{folder}/copied", f"{folder}/ours"
    made = there.create_or_update_secret(copied, {"n": 1})["data"]["created_time"]
    wait_until(
        lambda: (
            here.create_or_update_secret(f"{folder}-clock", {})["data"]["created_time"]
            > made
        )
    )
    copy("--history")
    made = here.create_or_update_secret(ours, {"n": "ours"})["data"]["created_time"]
    wait_until(
        lambda: (
            there.create_or_update_secret(f"{folder}-clock", {"n": 1})["data"][
                "created_time"
            ]
            > made
        )
    )
    for name in [copied, ours] * 12:
        there.create_or_update_secret(name, {"n": 2})

    assert copy("--history", "--overwrite", code=4)["conflicts"] == [ours]
    assert [seen_of(agent, copied)[it][0] for it in ("1", "13")] == [None, {"n": 2}]
    assert seen_of(agent, ours)["current_version"] == 1


def test_a_write_here_stays_although_vault_has_dropped_its_number(
    real_vault, agent, copy, folder
):
    there, here, name = real_vault.secrets.kv.v2, agent.secrets.kv.v2, f"{folder}/a"
    there.update_metadata(name, max_versions=2)
    there.create_or_update_secret(name, {"n": 1})
    copy("--history")
    here.create_or_update_secret(name, {"n": "ours"})
    for number in (2, 3, 4):
        there.create_or_update_secret(name, {"n": number})
    assert copy("--history", "--overwrite", code=4)["conflicts"] == [name]
    assert seen_of(agent, name)["2"][0] == {"n": "ours"}


def test_a_later_import_keeps_the_stages_and_the_description(
    real_vault, aws_settings, copy, folder
):
    there, manager, name = (
        real_vault.secrets.kv.v2,
        connect("secretsmanager"),
        f"{folder}/a",
    )
    there.create_or_update_secret(name, {"n": 1})
    copy("--history")
    first = manager.get_secret_value(SecretId=name)["VersionId"]
    manager.update_secret(SecretId=name, Description="ours")
    manager.update_secret_version_stage(
        SecretId=name, VersionStage="OLD", MoveToVersionId=first
    )
    assert copy("--history")["unchanged"] == 1
    there.create_or_update_secret(name, {"n": 2})
    assert copy("--history", "--overwrite")["replaced"] == 1
    assert manager.describe_secret(SecretId=name)["Description"] == "ours"
    assert (
        manager.get_secret_value(SecretId=name, VersionStage="OLD")["VersionId"]
        == first
    )


def test_a_failed_import_shows_nothing_until_it_is_repeated(
    real_vault, cluster, folder, tmp_path, monkeypatch
):
    there, name = real_vault.secrets.kv.v2, f"{folder}/a"
    there.update_metadata(name, max_versions=50)
    for number in range(25):
        there.create_or_update_secret(name, {"n": number, "ca": "x" * 1000})
    monkeypatch.setenv("VAULT_ADDR", real_vault.url)
    monkeypatch.setenv("VAULT_TOKEN", "root")
    admin, profile = cluster["admin"], tmp_path / "small.toml"
    command(admin, "app", "create", "small")
    command(admin, "app", "quota", "small", "--max-bytes=20000")
    command(admin, "app", "issue", "small", "--write", "--out", profile)
    job = [profile, "import", "--vault", f"secret/{folder}", "--history"]
    command(*job, code=1)
    command(profile, "get", name, code=3)
    command(admin, "app", "quota", "small", "--max-bytes=1000000")
    command(*job)
    assert json.loads(command(profile, "get", name))["n"] == 24
    assert command(profile, "history", name).count("kept") == 24


def test_a_rollback_hides_an_import_only_if_vault_did_not_have_it_then(
    real_vault, direct, cluster, copy, folder
):
    there, name = real_vault.secrets.kv.v2, f"{folder}/a"
    before_all = rollback_to_now(cluster, folder)
    there.create_or_update_secret(name, {"n": 1})
    to_the_first = rollback_to_now(cluster, folder)
    for number in (2, 3):
        there.create_or_update_secret(name, {"n": number})
    there.delete_secret_versions(name, [2])
    copy("--history")
    assert "imported only at" in command(*to_the_first, code=3)
    assert json.loads(direct.get(name).value) == {"n": 3}
    command(*before_all)
    with pytest.raises(kedge.NotFound):
        direct.get(name)


def test_a_later_import_never_hides_a_secret(real_vault, direct, copy, folder):
    there, name = real_vault.secrets.kv.v2, f"{folder}/a"
    there.update_metadata(name, max_versions=200)

    def bring(numbers, code=0):
        for number in numbers:
            there.create_or_update_secret(name, {"n": number})
        return copy("--history", "--overwrite", code=code)

    changes = direct.watch(folder)
    bring([1])
    bring(range(2, 27))
    assert [next(changes).deleted for _ in range(2)] == [False, False]
    assert "too much" in bring(range(27, 128), code=4)["said"]
    assert json.loads(direct.get(name).value) == {"n": 26}
