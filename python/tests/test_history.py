"""Secrets' histories through the agent: beside the real Vault, and beside Kedge's own interface."""

import gzip
import json
import random
import subprocess
import time
from datetime import datetime

import hvac
import kedge
import pytest
import requests
from conftest import KEDGE, agent_for, wait_until

# Vault's notes on who made a change, which the audit trail has here.
NOT_KEPT = {"created_by", "deleted_by", "last_updated_by"}


def send(vault, method, path, body=None, **headers):
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers |= {"X-Vault-Token": vault.token, "Content-Type": kind}
    data = body if body is None or isinstance(body, bytes) else json.dumps(body)
    return requests.request(
        method, f"{vault.url}/v1/secret/{path}", data=data, headers=headers
    )


def put(vault, name, document, **options):
    body = {"data": document, "options": options}
    return send(vault, "POST", f"data/{name}", body)


def get(vault, name, version=0):
    return send(vault, "GET", f"data/{name}?version={version}").json()["data"]


def comparable(value):
    """Of each time, only whether there is one."""
    if not isinstance(value, dict):
        return value
    if value.get("oldest_version") == 1:
        # Vault goes from 0 to 1 one write before it first drops a version.
        value = value | {"oldest_version": 0}
    return {
        field: bool(inner) if field.endswith("_time") else comparable(inner)
        for field, inner in value.items()
        if field not in NOT_KEPT
    }


def random_request(rng, folder):
    name = f"{folder}/{rng.choice(['a', 'b/c'])}"
    document = {rng.choice("xy"): rng.choice([1, "two", {"z": None}, {"w": [3]}])}
    options = rng.choice([{}, {}, {"cas": rng.choice([None, *range(6)])}])
    versions = {"versions": rng.sample(range(1, 9), 2)}
    labels = {"custom_metadata": {rng.choice("kl"): rng.choice("uv")}}
    settings = [
        {"max_versions": rng.randrange(5)},
        {"cas_required": rng.random() < 0.2},
    ]
    write = ("POST", f"data/{name}", {"data": document, "options": options})
    return rng.choice(
        [
            *[write] * 8,
            *[("PATCH", *write[1:])] * 2,
            *[("GET", f"data/{name}?version={rng.randrange(8)}", None)] * 3,
            *[("GET", f"metadata/{name}", None)] * 3,
            ("GET", f"data/{name}", None),
            ("GET", f"subkeys/{name}?depth={rng.randrange(2)}", None),
            ("GET", f"metadata/{folder}?list=true", None),
            ("DELETE", f"data/{name}", None),
            ("DELETE", f"metadata/{name}x"[: -1 if rng.random() < 0.5 else None], None),
            ("POST", f"delete/{name}", versions),
            *[("POST", f"undelete/{name}", versions)] * 2,
            ("POST", f"destroy/{name}", versions),
            ("POST", f"metadata/{name}", rng.choice([labels, *settings])),
            ("PATCH", f"metadata/{name}", rng.choice([labels, *settings])),
            ("POST", "config", {"max_versions": rng.choice([0, 0, 3])}),
        ]
    )


def test_any_run_of_requests_gets_vaults_answers(agent, real_vault, folder):
    rng = random.Random(1)
    steps = [random_request(rng, folder) for _ in range(1200)]
    for step in [*steps, ("POST", "config", {"max_versions": 0})]:
        ours, theirs = (send(vault, *step) for vault in (agent, real_vault))
        assert ours.status_code == theirs.status_code, (step, ours.text, theirs.text)
        if theirs.text:
            for part in ("data", "errors"):
                got, expected = ours.json().get(part), theirs.json().get(part)
                assert comparable(got) == comparable(expected), step


def test_a_put_counts_and_is_timed_and_keeps_ten(agent, direct, folder):
    versions = [direct.put(folder, value) for value in "abcdefghijk"]
    metadata = send(agent, "GET", f"metadata/{folder}").json()["data"]
    assert sorted(map(int, metadata["versions"])) == list(range(2, 12))
    assert metadata["max_versions"] == 10
    history = direct.history(folder)
    assert [kept.version for kept in history] == versions[:0:-1]
    assert [kept.state for kept in history] == ["current"] + ["kept"] * 9
    assert direct.get(folder, history[-1].version).value == b"b"
    assert all(kept.writer for kept in history)
    assert history[0].written == datetime.fromisoformat(metadata["updated_time"])
    written = datetime.fromisoformat(metadata["updated_time"]).timestamp()
    assert abs(written - time.time()) < 60


def test_kedges_own_interface_sees_a_delete_and_an_undelete(agent, direct, folder):
    first, second = (direct.put(folder, value) for value in "ab")
    changes = direct.watch(folder, after=second)
    send(agent, "POST", f"destroy/{folder}", {"versions": [1]})
    send(agent, "DELETE", f"data/{folder}")
    assert not direct.list(folder).secrets
    for version in (None, "previous", first, second):
        with pytest.raises(kedge.NotFound):
            direct.get(folder, version=version)
    send(agent, "POST", f"undelete/{folder}", {"versions": [1, 2]})
    deleted, back = next(changes), next(changes)
    assert (deleted.deleted, back.deleted) == (True, False)
    secret = direct.get(folder)
    assert (secret.value, secret.version) == (b"b", back.version)

    direct.delete(folder)
    assert send(agent, "GET", f"metadata/{folder}").status_code == 404


@pytest.mark.parametrize(
    "old", [b"plain\n", b"", b"\xff\x00", b"[1]", b'{\n "b": "<",\n "a": 1\n}\n']
)
@pytest.mark.parametrize("new", [b"other", b"\xfe", b'{"value": "json", "more": 1}'])
def test_a_rollback_restores_the_very_bytes(agent, direct, folder, old, new):
    for first, second in ((old, new), (new, old)):
        direct.put(folder, first)
        number = get(agent, folder)["metadata"]["version"]
        direct.put(folder, second)
        assert put(agent, folder, get(agent, folder, number)["data"], cas=number + 1).ok
        assert direct.get(folder).value == first


def test_a_plain_secret_stays_plain_although_it_once_was_that_json(
    agent, direct, folder
):
    assert put(agent, folder, {"value": "on"}).ok
    direct.put(folder, "off")
    assert put(agent, folder, {"value": "on"}, cas=2).ok
    assert direct.get(folder).value == b"on"


def test_a_json_secret_stays_json_although_it_once_was_that_plain_value(
    agent, direct, folder
):
    direct.put(folder, "on")
    direct.put(folder, '{"value":"off"}')
    refused = put(agent, folder, {"value": "on"}, cas=2)
    assert refused.status_code == 400 and "rollback" in refused.text
    assert direct.get(folder).value == b'{"value":"off"}'
    assert send(agent, "PATCH", f"data/{folder}", {"data": {"value": "on"}}).ok
    assert put(agent, folder, {"value": "off"}, cas=3).ok
    assert put(agent, folder, {"value": "on"}, cas=4).ok
    assert direct.get(folder).value == b'{"value":"on"}'


def test_a_deleted_json_secret_does_not_come_back_plain(agent, direct, folder):
    direct.put(folder, "on")
    direct.put(folder, '{"value":"off"}')
    assert send(agent, "DELETE", f"data/{folder}").ok
    assert put(agent, folder, {"value": "on"}, cas=2).status_code == 400
    assert put(agent, folder, {"value": "on"}).ok
    assert direct.get(folder).value == b'{"value":"on"}'


def test_a_plain_secret_goes_back_to_json_that_no_plain_value_reads_as(
    agent, direct, folder
):
    direct.put(folder, '{"value": 5432}')
    direct.put(folder, "off")
    put(agent, folder, {"value": 5432}, cas=2).raise_for_status()
    assert direct.get(folder).value == b'{"value": 5432}'


def test_a_plain_secret_stays_plain_or_is_left_alone(agent, direct, folder):
    direct.put(folder, "one")
    assert send(agent, "PATCH", f"data/{folder}", {"data": {"value": "two"}}).ok
    assert put(agent, folder, {"value": "three"}).ok
    for refused in (
        send(agent, "PATCH", f"data/{folder}", {"data": {"more": "x"}}),
        send(agent, "PATCH", f"data/{folder}", {"data": {"value": 4}}),
        send(agent, "PATCH", f"data/{folder}", {"data": {"value": '{"a": 1}'}}),
        put(agent, folder, {"value": "three", "more": "x"}, cas=3),
    ):
        assert refused.status_code == 400 and "plain" in refused.text
    assert direct.get(folder).value == b"three"
    assert put(agent, folder, {"user": "u"}).ok
    assert put(agent, folder, {"value": "v"}).ok
    assert direct.get(folder).value == b'{"value":"v"}'


def test_a_request_that_would_do_something_else_is_refused(agent, folder):
    put(agent, folder, {"k": "old"})
    put(agent, folder, {"k": "new"})
    packed = gzip.compress(b'{"data": {"k": "packed"}}')
    for refused in (
        send(agent, "DELETE", f"data/{folder}?version=1"),
        send(agent, "DELETE", f"data/{folder}", {"versions": [1]}),
        send(agent, "DELETE", f"metadata/{folder}", {"versions": [1]}),
        send(agent, "POST", f"destroy/{folder}", {"versions": [2, "last"]}),
        send(agent, "POST", f"data/{folder}?cas=1", {"data": {}}),
        send(agent, "POST", f"data/{folder}", packed, **{"Content-Encoding": "gzip"}),
        send(agent, "POST", f"metadata/{folder}", {"max_versions": 1001}),
    ):
        assert refused.status_code == 400, refused.request.url
    assert get(agent, folder)["data"] == {"k": "new"}
    assert get(agent, folder, 1)["data"] == {"k": "old"}


def test_health_needs_no_token_and_follows_the_cluster(cluster, agent, tmp_path):
    assert requests.get(f"{agent.url}/v1/sys/health?standbyok=true").status_code == 200
    assert not hvac.Client(agent.url).sys.is_sealed()
    profile = issue(cluster, tmp_path, "--instance", "gone")
    admin(cluster, "app", "revoke", "demo", "--instance", "gone")
    with listening(cluster, tmp_path, profile) as url:
        wait_until(lambda: requests.get(f"{url}/v1/sys/health").status_code == 503)


def test_old_versions_count_towards_the_quota(cluster, folder, tmp_path):
    app = f"q{folder}"
    admin(cluster, "app", "create", app, "--max-bytes", "10000")
    with listening(
        cluster, tmp_path, issue(cluster, tmp_path, "--write", app=app)
    ) as url:
        vault = hvac.Client(url, (tmp_path / "token").read_text().strip())
        large = {"k": "x" * 4000}
        codes = [put(vault, "a", large).status_code for _ in range(4)]
        assert codes == [200, 200, 200, 429]
        send(vault, "POST", "delete/a", {"versions": [1]})
        assert put(vault, "a", large).status_code == 429
        send(vault, "POST", "destroy/a", {"versions": [1]})
        assert put(vault, "a", large).json()["data"]["version"] == 4


def admin(cluster, *arguments):
    command = [KEDGE, "--profile", cluster["admin"], *arguments]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def issue(cluster, tmp_path, *options, app="demo"):
    profile = tmp_path / "client.toml"
    admin(cluster, "app", "issue", app, "--out", profile, *options)
    return profile


def listening(cluster, tmp_path, profile=None):
    options = ["--listen", "127.0.0.1:0", "--token-file", tmp_path / "token"]
    return agent_for(cluster, *options, profile=profile)
