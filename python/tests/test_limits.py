"""Vault's interface does what it is asked, or refuses. It drops nothing that limits or binds."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import hvac
import kedge
import pytest
import requests
from conftest import KEDGE, PATIENCE, agent_for, wait_until
from hvac.exceptions import Forbidden, InvalidRequest, RateLimitExceeded


def post(vault, path, **fields):
    return vault.adapter.post(f"/v1/{path}", json=fields)


@pytest.mark.parametrize(
    "limit",
    [{"policies": "a"}, {"policies": ["a"]}, {"num_uses": "1"}, {"period": "1h"}],
)
def test_a_token_with_fewer_rights_is_refused(agent, limit):
    with pytest.raises(InvalidRequest, match="fewer rights"):
        post(agent, "auth/token/create", **limit)


def test_a_login_is_not_left_unwrapped(agent):
    with pytest.raises(InvalidRequest, match="wrapping"):
        agent.write_data("auth/x/login", data={"jwt": agent.token}, wrap_ttl="1m")


def test_a_child_token_ends_and_cannot_outlive_itself(agent):
    def child(parent, **limits):
        auth = post(parent, "auth/token/create", **limits)["auth"]
        return hvac.Client(agent.url, auth["client_token"]), auth["lease_duration"]

    hour, _ = child(agent, ttl="1h", num_uses=0, period="0s", policies=[])
    assert hour.is_authenticated() and 0 < child(hour, ttl="9h")[1] <= 3600
    assert 0 < child(hour)[1] <= 3600
    with pytest.raises(Forbidden):
        post(hour, "auth/x/login", jwt=hour.token)
    assert not hvac.Client(
        agent.url, hour.token.replace(".", ".9", 1)
    ).is_authenticated()
    brief, _ = child(agent, ttl="1h", explicit_max_ttl=1)
    wait_until(lambda: not brief.is_authenticated())


@pytest.mark.parametrize("ttl", [None, "1h"])
def test_a_token_is_described_with_all_of_vaults_fields(agent, real_vault, ttl):
    def described(vault):
        if ttl:
            child = post(vault, "auth/token/create", ttl=ttl)["auth"]["client_token"]
            vault = hvac.Client(vault.url, child)
        return vault.lookup_token()["data"]

    ours, theirs = described(agent), described(real_vault)
    assert ours.keys() >= theirs.keys()
    assert all(type(ours[field]) is type(value) for field, value in theirs.items())
    if ttl:
        ends = [datetime.fromisoformat(it["expire_time"]) for it in (ours, theirs)]
        assert abs(ends[0] - ends[1]).total_seconds() < PATIENCE


def test_a_childs_watch_ends_with_it(agent, folder, tmp_path):
    child = post(agent, "auth/token/create", ttl=4)["auth"]["client_token"]
    (tmp_path / "child").write_text(child)
    with pytest.raises(kedge.Forbidden):
        next(kedge.Client.agent(agent.url, token_file=tmp_path / "child").watch(folder))


def test_a_secret_keeps_its_kind_in_an_app_that_is_full(cluster, folder, tmp_path):
    profile, token, app = tmp_path / "app.toml", tmp_path / "token", f"app-{folder}"
    for order in (
        ["create", app, "--max-bytes", "100"],
        ["issue", app, "--write", "--out", profile],
    ):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], "app", *order], check=True
        )
    options = ["--listen", "127.0.0.1:0", "--token-file", token]
    with agent_for(cluster, *options, profile=profile) as url:
        client = kedge.Client.agent(url, token_file=token, timeout=PATIENCE)
        kv = hvac.Client(url, token.read_text().strip()).secrets.kv.v2
        client.put("db", "x" * 100)
        kv.delete_latest_version_of_secret("db")
        kv.create_or_update_secret("db", {"value": "new"})
        assert client.get("db").text == "new"


def test_transit_refuses_what_it_would_drop(agent, folder):
    post(agent, f"transit/keys/{folder}", type="ed25519")
    signed = post(agent, f"transit/sign/{folder}", input="YQ==")["data"]
    proof = {"input": "YQ==", "signature": signed["signature"]}
    batch = {"batch_input": [{"input": "YQ==", "plaintext": ""}]}
    for path, fields in [
        (f"keys/{folder}-mac", {"type": "hmac", "key_size": 32}),
        (f"keys/{folder}/configure", {"min_decryption_version": 2}),
        (f"sign/{folder}", {"input": "YQ==", "signature_context": "Yg=="}),
        (f"verify/{folder}", proof | {"context": "Yg=="}),
        (f"hmac/{folder}", batch | {"context": "Yg=="}),
        (f"hmac/{folder}-missing", batch),
        ("random/seal/32", {}),
    ]:
        with pytest.raises(InvalidRequest):
            post(agent, f"transit/{path}", **fields)


@pytest.mark.parametrize("how", ["delete", "destroy"])
@pytest.mark.parametrize(
    ("before", "after"),
    [(["old"], "new"), (["{}", "old"], "new"), (["old", "{}"], '{"value":"new"}')],
)
def test_a_secret_keeps_its_kind_while_no_value_can_be_read(
    agent, direct, folder, how, before, after
):
    kv = agent.secrets.kv.v2
    for value in before:
        direct.put(folder, value)
    post(agent, f"secret/{how}/{folder}", versions=[len(before)])
    assert kv.read_secret_metadata(folder)["data"]["custom_metadata"] is None
    kv.update_metadata(folder, custom_metadata={"team": "pay"})
    kv.create_or_update_secret(folder, {"value": "new"})
    assert direct.get(folder).text == after
    assert kv.read_secret_metadata(folder)["data"]["custom_metadata"] == {"team": "pay"}


def test_a_rotation_is_not_refused_for_the_read_that_follows(cluster, folder, tmp_path):
    profile, token, app = tmp_path / "app.toml", tmp_path / "token", f"app-{folder}"
    for order in (
        ["create", app],
        ["rates", app, "--reads", "1"],
        ["issue", app, "--write", "--out", profile],
    ):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], "app", *order], check=True
        )
    for node in cluster["nodes"]:
        pem, names = profile.with_suffix(".pem"), [str(it) for it in range(1000)]
        client = kedge.Client.direct(node["url"], ca=cluster["ca"], cert=pem)

        def is_refused(client=client, names=names):
            try:
                return not client.read(names)
            except kedge.Unavailable:
                return True

        wait_until(is_refused)
    options = ["--listen", "127.0.0.1:0", "--token-file", token]
    with agent_for(cluster, *options, profile=profile) as url:
        vault = hvac.Client(url, token.read_text().strip())
        for path in ("key", "key/rotate"):
            assert post(vault, f"transit/keys/{path}").status_code == 204
        with pytest.raises(RateLimitExceeded):
            vault.secrets.transit.read_key("key")


def test_a_secret_that_a_rollback_hid_keeps_its_kind(cluster, agent, direct, folder):
    name, profile = f"{folder}/password", cluster["apps"]["demo"]["profile"]
    direct.put(name, "old")
    rollback = ["rollback", f"{folder}/", "--to", "1h", "--yes"]
    subprocess.run([KEDGE, "--profile", profile, *rollback], check=False)
    agent.secrets.kv.v2.create_or_update_secret(name, {"value": "new"})
    assert direct.get(name).text == "new"


@pytest.mark.parametrize(
    ("old", "new"),
    [("old", "new"), ('{"a": 1}\n{"a": 2}', "new"), ("{}", '{"value":"new"}')],
)
def test_it_keeps_its_kind_if_it_is_then_destroyed(
    cluster, agent, direct, folder, old, new
):
    name, profile = f"{folder}/password", cluster["apps"]["demo"]["profile"]
    direct.put(name, old)
    rollback = ["rollback", f"{folder}/", "--to", "1h", "--yes"]
    subprocess.run([KEDGE, "--profile", profile, *rollback], check=False)
    agent.secrets.kv.v2.destroy_secret_versions(name, [1])
    agent.secrets.kv.v2.create_or_update_secret(name, {"value": "new"})
    assert direct.get(name).text == new


def test_many_patches_of_one_secret_at_once_all_apply(agent, folder):
    agent.secrets.kv.v2.create_or_update_secret(folder, {})

    def patch(number):
        return requests.patch(
            f"{agent.url}/v1/secret/data/{folder}",
            json={"data": {str(number): "x"}},
            headers={
                "X-Vault-Token": agent.token,
                "Content-Type": "application/merge-patch+json",
            },
            timeout=PATIENCE,
        ).status_code

    with ThreadPoolExecutor(200) as pool:
        assert set(pool.map(patch, range(200))) == {200}


def test_a_name_that_is_too_long_to_send_is_invalid(direct):
    with pytest.raises(kedge.Invalid):
        direct.put("n" * 40_000, "x")


def test_labels_that_are_written_during_a_destroy_leave_a_secret_plain(
    agent, direct, folder
):
    kv = agent.secrets.kv.v2

    def send(path, body):
        headers = {"X-Vault-Token": agent.token}
        url = f"{agent.url}/v1/secret/{path}"
        assert requests.post(url, json=body, headers=headers, timeout=PATIENCE).ok

    with ThreadPoolExecutor(2) as pool:
        for name in (f"{folder}/{number}" for number in range(30)):
            direct.put(name, "old")
            paths = f"destroy/{name}", f"metadata/{name}"
            list(
                pool.map(
                    send, paths, ({"versions": [1]}, {"custom_metadata": {"a": "b"}})
                )
            )
            kv.create_or_update_secret(name, {"value": "new"})
            assert direct.get(name).text == "new"
