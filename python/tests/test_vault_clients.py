"""Whatever a client's language makes of a request, it gets the status and the fields that Vault gives."""

import pytest
import requests
from conftest import agent_for

FORM = {"Content-Type": "application/x-www-form-urlencoded"}
# Who wrote a version is in Kedge's history, and the agent's Vault is of before these.
LATER_FIELDS = {"last_updated_by", "created_by", "deleted_by"}


@pytest.fixture(scope="module")
def both(cluster, token_file, real_vault):
    """The agent's address and token, and then Vault's."""
    real_vault.sys.enable_secrets_engine("kv", "old", options={"version": "1"})
    real_vault.sys.enable_secrets_engine("transit", "crypto")
    mounts = ["secret=kv2:new", "old=kv1:old", "crypto=transit"]
    options = ["--listen=127.0.0.1:0", "--token-file", token_file]
    with agent_for(cluster, *options, *(f"--mount={it}" for it in mounts)) as url:
        yield [(url, token_file.read_text().strip()), (real_vault.url, "root")]


def ask(both, method, path, headers=(), **body):
    """Returns the agent's answer and Vault's, which must have one status."""
    ours, theirs = (
        requests.request(
            method,
            f"{url}/v1/{path}",
            headers={"X-Vault-Token": token} | dict(headers),
            **body,
        )
        for url, token in both
    )
    assert ours.status_code == theirs.status_code, (path, body, ours.text)
    return [it.json() if it.content else {} for it in (ours, theirs)]


def lacking(ours, theirs, at=""):
    for field, value in theirs.items():
        if field not in ours and field not in LATER_FIELDS:
            yield at + field
        elif value is not None and type(ours.get(field, value)) is not type(value):
            yield f"{at}{field}, as {type(value)}"
        elif isinstance(value, dict) and field in ours:
            yield from lacking(ours[field], value, f"{at}{field}.")


@pytest.mark.parametrize(
    "path",
    ["sys/health", "sys/seal-status", "sys/leader", "sys/init", "secret/config"]
    + ["sys/mounts/secret", "sys/mounts/crypto", "sys/internal/ui/mounts/old"],
)
def test_what_clients_ask_first_has_all_of_vaults_fields(both, path):
    assert not [*lacking(*ask(both, "GET", path))]


def test_mounts_tokens_and_secrets_have_all_of_vaults_fields(both, folder):
    ours, theirs = ask(both, "GET", "sys/mounts")
    assert not [*lacking(ours["old/"], theirs["old/"])]
    assert not [*lacking(ours["data"]["old/"], theirs["data"]["old/"])]
    for method, path, body in [
        ("POST", "auth/token/create", {"ttl": "1h"}),
        ("POST", f"secret/data/{folder}", {"data": {"a": "b"}}),
        ("GET", f"secret/data/{folder}", None),
        ("GET", f"secret/metadata/{folder}", None),
    ]:
        assert not [*lacking(*ask(both, method, path, json=body))]


def test_a_folders_name_is_read_as_a_missing_secret(both, folder):
    ask(both, "POST", f"secret/data/{folder}/db", json={"data": {"a": "b"}})
    for name in [f"{folder}/", "", "x" * 600]:
        for section in ["secret/data", "secret/metadata", "old"]:
            if name or section != "old":
                assert ask(both, "GET", f"{section}/{name}")[0] == {"errors": []}
    assert ask(both, "GET", f"secret/metadata/{folder}/db/")[0]["data"]["versions"]
    ask(both, "GET", f"crypto/keys/{folder}/")


def test_empty_maps_flags_and_numbers_are_taken_in_any_of_vaults_spellings(
    both, folder
):
    for body in [
        {"data": {"a": "b"}, "options": {"cas": ""}},
        {"data": {"a": "c"}, "options": {"cas": ""}},
        {"data": [], "options": []},
        {"data": ["a"]},
    ]:
        ask(both, "POST", f"secret/data/{folder}", json=body)
    for body in [
        {"custom_metadata": {"a": "b"}, "max_versions": 3},
        {"custom_metadata": [], "max_versions": ""},
        *({"cas_required": it} for it in [1, 0, "1", "0", "t", "", 2, "yes"]),
    ]:
        ask(both, "POST", f"secret/metadata/{folder}", json=body)
        ours, theirs = ask(both, "GET", f"secret/metadata/{folder}")
        for field in "custom_metadata", "max_versions", "cas_required":
            assert ours["data"][field] == theirs["data"][field], body


@pytest.mark.parametrize(
    "headers",
    [{"X-Vault-Wrap-TTL": it} for it in ("0", "0s")]
    + [{"X-Vault-Namespace": it} for it in ("/", "root/")]
    + [{"Content-Encoding": "UTF-8"}],
)
def test_a_header_that_asks_for_nothing_is_passed_over(both, folder, headers):
    ask(both, "POST", f"old/{folder}", headers, json={"a": "b"})
    assert ask(both, "GET", f"old/{folder}", headers)[0]["data"] == {"a": "b"}


def test_a_read_passes_over_unknown_parameters_and_a_write_does_not(both, folder):
    ask(both, "POST", f"old/{folder}", json={"a": "b"})
    ask(both, "POST", f"secret/data/{folder}", json={"data": {"a": "b"}})
    refusal = requests.delete(
        f"{both[0][0]}/v1/old/{folder}?version=1", headers={"X-Vault-Token": both[0][1]}
    )
    assert refusal.status_code == 400
    assert ask(both, "GET", f"old/{folder}?version=3&_=1")[0]["data"] == {"a": "b"}
    for answer in ask(both, "GET", f"secret/data/{folder}?verison=2"):
        assert "verison" in answer["warnings"][0]
    ask(both, "GET", f"secret/data/{folder}?version=1&version=2")


def test_a_form_is_a_body_but_a_bare_word_is_none(both, folder):
    for body in ["a=b&c=d+%C3%A9&c=f&g=", '{"a": "b=c"}']:
        ask(both, "POST", f"old/{folder}", FORM, data=body)
        ours, theirs = ask(both, "GET", f"old/{folder}")
        assert ours["data"] == theirs["data"]
    headers = FORM | {"X-Vault-Token": both[0][1]}
    for body in ["hunter2", "'{a: b=c}'", "a=%FF"]:
        refusal = requests.post(f"{both[0][0]}/v1/old/{folder}", body, headers=headers)
        assert refusal.status_code == 400


@pytest.mark.parametrize("kind", ["ed25519", "ecdsa-p256"])
def test_public_keys_are_exported(both, folder, kind):
    ask(both, "GET", f"crypto/export/public-key/{folder}")
    ask(both, "POST", f"crypto/keys/{folder}", json={"type": kind})
    shown = ask(both, "POST", f"crypto/keys/{folder}/rotate")[0]["data"]["keys"]
    public = {number: it["public_key"] for number, it in shown.items()}
    first, last = sorted(public, key=int)
    for end, numbers in [("", [first, last]), ("/latest", [last])]:
        ours, theirs = ask(both, "GET", f"crypto/export/public-key/{folder}{end}")
        assert ours["data"] == theirs["data"] | {
            "keys": {it: public[it] for it in numbers}
        }
    ask(both, "GET", f"crypto/export/public-key/{folder}/v0999999")
    ours = ask(both[:1] * 2, "GET", f"crypto/export/public-key/{folder}/v{first}")[0]
    assert ours["data"]["keys"] == {first: public[first]}
