"""Vault's own clients against the agent, and an import from Vault's own server."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import hvac
import pytest
from conftest import KEDGE, PATIENCE
from hvac.exceptions import Forbidden, InvalidPath, InvalidRequest


@pytest.fixture(params=["agent", "real_vault"])
def kv(request):
    """A test that takes this shows that the agent and Vault behave alike."""
    return request.getfixturevalue(request.param).secrets.kv.v2


def read(kv, path, version=None):
    return kv.read_secret_version(path, version, raise_on_deleted_version=True)["data"]


def test_write_read_and_check_and_set(kv, folder):
    data = {"user": "é", "port": 5432, "nested": {"list": [1, None]}}
    first = kv.create_or_update_secret(folder, data, cas=0)["data"]["version"]
    assert (read(kv, folder)["data"], read(kv, folder)["metadata"]["version"]) == (
        data,
        first,
    )
    second = kv.create_or_update_secret(folder, {"user": "b"}, cas=first)["data"][
        "version"
    ]
    for stale in (0, first):
        with pytest.raises(
            InvalidRequest, match="check-and-set parameter did not match"
        ):
            kv.create_or_update_secret(folder, {"user": "lost"}, cas=stale)
    assert read(kv, folder, first)["data"] == data
    metadata = kv.read_secret_metadata(folder)["data"]
    assert (metadata["current_version"], set(metadata["versions"])) == (
        second,
        {str(first), str(second)},
    )
    kv.patch(folder, {"more": "c"})
    assert read(kv, folder)["data"] == {"user": "b", "more": "c"}


def test_list_and_delete(kv, folder):
    for name in ["a", "a/b", "a/c/d", "a b+é", "z"]:
        kv.create_or_update_secret(f"{folder}/{name}", {"k": "v"})
    assert kv.list_secrets(folder)["data"]["keys"] == ["a", "a b+é", "a/", "z"]
    assert kv.list_secrets(f"{folder}/a/")["data"]["keys"] == ["b", "c/"]
    kv.delete_latest_version_of_secret(f"{folder}/z")
    for _ in range(2):
        kv.delete_metadata_and_all_versions(f"{folder}/a/c/d")
    for missing in (
        lambda: read(kv, f"{folder}/z"),
        lambda: kv.list_secrets(f"{folder}/a/c"),
    ):
        with pytest.raises(InvalidPath):
            missing()


def test_a_delete_can_be_undone_until_it_is_destroyed(kv, folder):
    old, new = (
        kv.create_or_update_secret(folder, {"k": value})["data"]["version"]
        for value in ("old", "new")
    )
    kv.create_or_update_secret(f"{folder}/{new}", {"k": "below"})
    kv.delete_latest_version_of_secret(f"{folder}/{new}")
    kv.delete_latest_version_of_secret(folder)
    with pytest.raises(InvalidPath):
        read(kv, folder)
    kept = kv.read_secret_metadata(folder)["data"]["versions"]
    assert set(kept) == {str(old), str(new)} and kept[str(new)]["deletion_time"]

    kv.undelete_secret_versions(folder, [old, new])
    assert read(kv, folder)["data"] == {"k": "new"}
    assert ".vault-deleted/" not in kv.list_secrets("")["data"]["keys"]

    kv.destroy_secret_versions(folder, [old])
    kept = kv.read_secret_metadata(folder)["data"]["versions"]
    assert kept[str(old)]["destroyed"] and not kept[str(new)]["destroyed"]
    kv.delete_metadata_and_all_versions(folder)
    with pytest.raises(InvalidPath):
        kv.read_secret_metadata(folder)
    assert kv.read_secret_metadata(f"{folder}/{new}")["data"]["versions"]


def test_a_listing_steps_over_large_folders(agent, direct, folder):
    names = [f"{folder}/big/{number}" for number in range(1100)] + [
        f"{folder}/big0",
        f"{folder}/c/d",
    ]
    with ThreadPoolExecutor(32) as threads:
        list(threads.map(lambda name: direct.put(name, "x"), names))
    assert agent.secrets.kv.v2.list_secrets(folder)["data"]["keys"] == [
        "big/",
        "big0",
        "c/",
    ]


def test_both_interfaces_see_the_same_secrets(agent, direct, folder):
    agent.secrets.kv.v2.create_or_update_secret(folder, {"n": 10**30})
    assert json.loads(direct.get(folder).value) == {"n": 10**30}
    direct.put(folder, "hunter2")
    assert read(agent.secrets.kv.v2, folder)["data"] == {"value": "hunter2"}


def test_what_is_not_supported_says_so_and_changes_nothing(agent, folder):
    kv = agent.secrets.kv.v2
    version = kv.create_or_update_secret(folder, {"k": "v"})["data"]["version"]
    for unsupported in (
        lambda: kv.update_metadata(folder, delete_version_after="1h"),
        lambda: kv.update_metadata(folder, delete_version_after="never"),
        lambda: agent.write_data(f"secret/metadata/{folder}", data={"max_version": 1}),
        lambda: kv.create_or_update_secret(folder, {"k": "w"}, mount_point="other"),
        lambda: agent.read(f"secret/data/{folder}", wrap_ttl="1m"),
        lambda: read(
            hvac.Client(agent.url, agent.token, namespace="team").secrets.kv.v2, folder
        ),
    ):
        with pytest.raises(InvalidRequest, match="does not support"):
            unsupported()
    assert read(kv, folder)["metadata"]["version"] == version


def test_the_token_is_required(agent, folder):
    assert agent.is_authenticated()
    for token in ("", "wrong", agent.token[:-1]):
        with pytest.raises(Forbidden):
            hvac.Client(agent.url, token).secrets.kv.v2.create_or_update_secret(
                folder, {"k": "v"}
            )


@pytest.mark.parametrize("listener", ["http_url", "socket_url"])
def test_vaults_command_line(request, listener, vault_program, agent, folder):
    environment = os.environ | {
        "VAULT_ADDR": request.getfixturevalue(listener),
        "VAULT_TOKEN": agent.token,
    }

    def vault(*arguments, code=0):
        command = [vault_program, "kv", *arguments]
        ran = subprocess.run(
            command, env=environment, capture_output=True, text=True, check=False
        )
        assert ran.returncode == code, ran.stderr
        return ran.stderr if code else ran.stdout

    path = f"secret/{folder}/db main"
    first = vault(
        "put", "-cas=0", "-field=version", path, "password=one", "user=app"
    ).strip()
    assert "check-and-set" in vault("put", "-cas=0", path, "password=lost", code=2)
    vault("patch", f"-cas={first}", path, "password=two")
    assert json.loads(vault("get", "-format=json", path))["data"]["data"] == {
        "password": "two",
        "user": "app",
    }
    assert f"Version {first}" in vault("metadata", "get", path)
    vault("rollback", f"-version={first}", path)
    assert (
        vault("get", "-mount=secret", "-field=password", f"{folder}/db main") == "one"
    )
    assert json.loads(vault("list", "-format=json", f"secret/{folder}")) == ["db main"]
    assert "does not support" in vault("get", "other/path", code=2)
    last = json.loads(vault("get", "-format=json", path))["data"]["metadata"]["version"]
    vault("delete", path)
    assert json.loads(vault("get", "-format=json", path))["data"]["data"] is None
    vault("undelete", f"-versions={last}", path)
    assert vault("get", "-field=password", path) == "one"


def test_vaults_own_agent_renders_a_secret(
    vault_program, agent, token_file, folder, tmp_path
):
    agent.secrets.kv.v2.create_or_update_secret(folder, {"password": "one"})
    template = f'{{{{ (secret "secret/data/{folder}").Data.data.password }}}}'
    login = {"type": "token_file", "config": {"token_file_path": str(token_file)}}
    config = {
        "exit_after_auth": True,
        "auto_auth": {"method": [login]},
        "template": [{"contents": template, "destination": str(tmp_path / "out")}],
    }
    (tmp_path / "agent.json").write_text(json.dumps(config))
    for arguments in (["status"], ["agent", "-config", tmp_path / "agent.json"]):
        environment = os.environ | {"VAULT_ADDR": agent.url}
        subprocess.run(
            [vault_program, *arguments], env=environment, check=True, timeout=PATIENCE
        )
    assert (tmp_path / "out").read_text() == "one"


@pytest.mark.parametrize("version", [1, 2])
def test_an_import_from_vault_reads_back_through_the_agent(
    cluster, real_vault, agent, folder, version
):
    mount, source = (
        ("secret", real_vault.secrets.kv.v2)
        if version == 2
        else (folder, real_vault.secrets.kv.v1)
    )
    if version == 1:
        real_vault.sys.enable_secrets_engine("kv", mount, options={"version": "1"})
    names = [folder, f"{folder}/a b+é", f"{folder}/a/b/c"]
    for name in [*names, f"{folder}/deleted", f"{folder}-sibling"]:
        source.create_or_update_secret(
            name, secret={"name": name, "n": 2**53}, mount_point=mount
        )
    real_vault.delete(f"{mount}/{'data/' if version == 2 else ''}{folder}/deleted")

    def run_import(token):
        command = [
            KEDGE,
            "--profile",
            cluster["apps"]["demo"]["profile"],
            "--json",
            "import",
            "--vault",
        ]
        environment = os.environ | {"VAULT_ADDR": real_vault.url, "VAULT_TOKEN": token}
        return subprocess.run(
            [*command, f"{mount}/{folder}"],
            env=environment,
            capture_output=True,
            check=False,
        )

    assert run_import("wrong").returncode == 7
    assert json.loads(run_import("root").stdout)["created"] == 3
    assert json.loads(run_import("root").stdout)["unchanged"] == 3
    if version == 2:
        assert b"is to delete" not in run_import("root").stderr
        source.update_metadata(folder, delete_version_after="1h")
        source.create_or_update_secret(folder, secret={"name": folder, "n": 2**53})
        assert b"Vault is to delete 1 later" in run_import("root").stderr
    for name in names:
        assert read(agent.secrets.kv.v2, name)["data"] == {"name": name, "n": 2**53}
