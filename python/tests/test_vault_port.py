"""Follows docs/use/vault-port.md with Vault's own programs, a real API server's tokens and a real balancer."""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from urllib.parse import urlsplit

import hvac
import pytest
import requests
from conftest import KEDGE, PATIENCE, ROOT, reserved_port, running, wait_until

from testing.secret_lives import vault_port

pytest_plugins = ["api_server"]

PAGE = (ROOT / "docs/use/vault-port.md").read_text()
AGENT = """
auto_auth {
  method "kubernetes" {
    config = { role = "billing", token_path = "billing.jwt" }
  }
  sink "file" { config = { path = "agent.token" } }
}
template_config { static_secret_render_interval = "1s" }
template {
  contents = "{{ with secret \\"secret/db\\" }}{{ .Data.data.password }}{{ end }}"
  destination = "rendered"
}
"""


@contextmanager
def dev(folder, nodes):
    options = [f"--nodes={nodes}", "--vault-ports", "--dir", folder]
    (manifest := folder / "cluster.json").unlink(missing_ok=True)
    with running(KEDGE, "dev", *options, stdout=subprocess.DEVNULL) as process:
        wait_until(lambda: manifest.exists() or process.poll() is not None)
        yield json.loads(manifest.read_text())


@pytest.fixture
def cluster(tmp_path):
    """Its nodes are killed."""
    with dev(tmp_path / "dev", 5) as it:
        yield it


def kedge(profile, *words, feed=""):
    line = [KEDGE, "--json", "--profile", profile, *words]
    return subprocess.check_output(line, input=feed, text=True, timeout=PATIENCE)


@contextmanager
def balancer(cluster, folder):
    program = shutil.which("haproxy") or pytest.skip("HAProxy is not installed")
    port, text = reserved_port(), (ROOT / "deploy/haproxy.cfg").read_text()
    for name, node in zip(["east-1", "east-2", "west-1", "west-2"], cluster["nodes"]):
        own, metrics = urlsplit(node["vault_url"]), urlsplit(node["metrics"])
        text = text.replace(
            f"{name}.example.com:7443 port 7444", f"{own.netloc} port {metrics.port}"
        )
    text = re.sub(r"(?m)^( +bind ).*", rf"\g<1>127.0.0.1:{port}", text)
    (folder / "haproxy.cfg").write_text(text)
    with running(program, "-f", folder / "haproxy.cfg", stderr=subprocess.DEVNULL):
        yield f"https://127.0.0.1:{port}"


def client_at(url, cluster, token=""):
    client = hvac.Client(url, token, verify=cluster["ca"], timeout=PATIENCE)
    client.session.trust_env = False
    return client


def password(client):
    read = client.secrets.kv.v2.read_secret_version
    return read("db", raise_on_deleted_version=True)["data"]["data"]["password"]


def eventually(ask):
    """Its answer, once a node has given one."""
    deadline = time.monotonic() + PATIENCE
    while True:
        try:
            return ask()
        except (requests.ConnectionError, hvac.exceptions.VaultDown):
            assert time.monotonic() < deadline
            time.sleep(0.05)


def test_two_namespaces_keep_their_own_secrets_while_nodes_are_killed(
    cluster, kubernetes, vault_program, tmp_path
):
    shell = kubernetes.shell
    kubernetes.start_server()
    url = kubernetes.stack.enter_context(balancer(cluster, tmp_path))
    shutil.copy(cluster["ca"], tmp_path / "ca.pem")
    set_up, use = re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL)
    shell(set_up)
    eventually(client_at(url, cluster).sys.read_health_status)
    said = shell(use.replace("https://kedge.example.com:8200", url))
    assert "hunter2" in said and "Revoked token" in said
    shell(
        """kedge app issue billing --write --out billing.toml
        printf '{"password": "first"}' | kedge --profile billing.toml put db
        kedge --profile billing.toml keys create cards
        kubectl create namespace billing
        kubectl -n billing create serviceaccount reader
        kubectl -n billing create token reader --audience kedge-prod >billing.jwt
        kedge vault open --lifetime 6s"""
    )
    proofs = {"shop": tmp_path / "jwt", "billing": tmp_path / "billing.jwt"}
    with pytest.raises(hvac.exceptions.Forbidden, match="of app shop, and not of"):
        client_at(url, cluster).auth.kubernetes.login(
            "billing", proofs["shop"].read_text()
        )

    (tmp_path / "agent.hcl").write_text(AGENT)
    kubernetes.environment |= {"VAULT_ADDR": url, "VAULT_CACERT": "ca.pem"}
    kubernetes.start("vault agent -config agent.hcl")
    rendered, sink = tmp_path / "rendered", tmp_path / "agent.token"
    wait_until(lambda: rendered.exists() and rendered.read_text() == "first")
    first_token = sink.read_text()

    seen, is_over = {it: [] for it in proofs}, threading.Event()

    def read_all_along(app):
        client = client_at(url, cluster)
        while not is_over.is_set():
            eventually(
                lambda: client.auth.kubernetes.login(app, proofs[app].read_text())
            )
            try:
                seen[app].extend(
                    eventually(lambda: password(client)) for _ in range(20)
                )
            except hvac.exceptions.Forbidden as error:
                assert "it has expired" in str(error)

    with ThreadPoolExecutor(2) as pool:
        readers = [pool.submit(read_all_along, it) for it in proofs]
        try:
            # The two that the balancer prefers.
            for node in cluster["nodes"][:2]:
                os.kill(node["pid"], signal.SIGKILL)
                goal = max(map(len, seen.values())) + 40
                wait_until(
                    lambda goal=goal: (
                        min(map(len, seen.values())) > goal
                        or any(it.done() for it in readers)
                    )
                )
        finally:
            is_over.set()
        assert [it.result() for it in readers] == [None, None]
    assert {app: {*it} for app, it in seen.items()} == {
        "shop": {"hunter2"},
        "billing": {"first"},
    }

    wait_until(lambda: sink.read_text() != first_token)
    shell(
        """kedge vault open --lifetime 15m
        printf '{"password": "second"}' | kedge --profile billing.toml put db"""
    )
    wait_until(lambda: rendered.read_text() == "second")
    log_in = "export VAULT_TOKEN=$(vault write -field=token auth/kubernetes/login jwt=@billing.jwt)"
    said = shell(
        f"""{log_in}
        sealed=$(vault write -field=ciphertext transit/encrypt/cards plaintext=NDI0Mg==)
        vault write -field=plaintext transit/decrypt/cards ciphertext=$sealed
        vault kv list -format=json secret
        vault kv put secret/db password=third 2>&1 || true
        kedge app revoke billing --instance oidc://kubernetes/billing/reader >/dev/null
        vault kv get secret/db 2>&1 || true"""
    )
    for words in ["NDI0Mg==", '"db"', "this POST to secret/data", "has been revoked"]:
        assert words in said
    shop = client_at(url, cluster)
    shop.auth.kubernetes.login("shop", proofs["shop"].read_text())
    assert password(shop) == "hunter2"


@pytest.fixture(scope="module")
def opened(tmp_path_factory):
    folder = tmp_path_factory.mktemp("opened")
    with dev(folder, 3) as cluster:
        demo = cluster["apps"]["demo"]["profile"]
        kedge(cluster["admin"], *vault_port.trusting_words(folder))
        kedge(demo, "put", "db", feed='{"password": "hunter2"}')
        with pytest.raises(requests.ConnectionError):
            logged_in(cluster)
        kedge(cluster["admin"], "vault", "open")
        yield cluster


def logged_in(cluster, app="demo", node=0):
    client = client_at(cluster["nodes"][node]["vault_url"], cluster)
    client.auth.jwt.jwt_login(app, vault_port.proof_for(app), path=vault_port.ISSUER)
    return client


def at_each_node(cluster, token):
    """The password, or the refusal."""

    def ask(node):
        try:
            return eventually(
                lambda: password(client_at(node["vault_url"], cluster, token))
            )
        except hvac.exceptions.Forbidden as error:
            return error.errors[0]

    return {*map(ask, cluster["nodes"])}


def test_revoke_self_ends_that_token_alone_at_every_node(opened):
    ended, kept = (eventually(lambda: logged_in(opened)) for _ in range(2))
    assert at_each_node(opened, ended.token) == {"hunter2"}
    ended.auth.token.revoke_self()
    refusal = "permission denied: invalid token: it has ended"
    assert at_each_node(opened, ended.token) == {refusal}
    assert at_each_node(opened, kept.token) == {"hunter2"}


def test_closing_the_port_ends_its_tokens_for_good(opened):
    client = eventually(lambda: logged_in(opened))
    kedge(opened["admin"], "vault", "close")
    with pytest.raises(requests.ConnectionError):
        password(client)
    kedge(opened["admin"], "vault", "open")
    [refusal] = at_each_node(opened, client.token)
    assert "`kedge vault close`" in refusal
    assert password(eventually(lambda: logged_in(opened))) == "hunter2"


def test_a_connection_answers_each_request_as_the_client_of_its_own_token(opened):
    kedge(opened["apps"]["other"]["profile"], "put", "db", feed='{"password": "x"}')
    client, other = (
        eventually(lambda it=it: logged_in(opened, it)) for it in ("demo", "other")
    )
    tokens = [client.token, other.token]
    for token, expected in [*zip(tokens, ["hunter2", "x"])] * 2:
        client.token = token
        assert password(client) == expected
    for forged in [tokens[0][:-6] + "AAAAAA", "root", vault_port.proof_for("demo")]:
        [refusal] = at_each_node(opened, forged)
        assert "has not issued it" in refusal


def test_every_write_is_refused_by_name_and_changes_nothing(opened):
    demo, client = (
        opened["apps"]["demo"]["profile"],
        eventually(lambda: logged_in(opened)),
    )
    kedge(demo, "keys", "create", "kept")
    state = lambda: [
        kedge(demo, *it) for it in (["list"], ["keys", "list"], ["history", "db"])
    ]
    before = state()
    for method, path in [
        *((it, "secret/data/db") for it in ("POST", "PATCH", "DELETE")),
        *((it, "secret/metadata/db") for it in ("POST", "PATCH", "DELETE")),
        *(("POST", f"secret/{it}/db") for it in ("delete", "undelete", "destroy")),
        *(
            ("POST", f"transit/{it}")
            for it in ("keys/new", "keys/kept/rotate", "restore/new")
        ),
        ("POST", "secret/config"),
        ("DELETE", "transit/keys/kept"),
    ]:
        named = f"this {method} to {'/'.join(path.split('/')[:2])};"
        with pytest.raises(hvac.exceptions.InvalidRequest, match=named):
            client.adapter.request(method, f"/v1/{path}", json={"data": {"a": "b"}})
    with pytest.raises(hvac.exceptions.InvalidRequest, match="kedge keys create"):
        client.secrets.transit.encrypt_data("new", "NDI0Mg==")
    assert state() == before


def test_the_largest_batch_is_answered(opened):
    kedge(opened["apps"]["demo"]["profile"], "keys", "create", "bulk")
    transit = eventually(lambda: logged_in(opened)).secrets.transit
    texts = [base64.b64encode(os.urandom(900)).decode() for _ in range(1000)]
    items = [{"plaintext": it} for it in texts]
    sealed = transit.encrypt_data("bulk", batch_input=items)["data"]["batch_results"]
    items = [{"ciphertext": it["ciphertext"]} for it in sealed]
    plain = transit.decrypt_data("bulk", batch_input=items)["data"]["batch_results"]
    assert [it["plaintext"] for it in plain] == texts


def go_client(cluster):
    """Sends what Vault's Go library does, on one connection."""
    session, url = requests.Session(), cluster["nodes"][1]["vault_url"]
    session.trust_env, session.verify = False, cluster["ca"]
    session.headers["X-Vault-Request"] = "true"

    def log_in(method):
        body = {"jwt": vault_port.proof_for("demo"), "role": "demo"}
        auth = ask(method, f"auth/{vault_port.ISSUER}/login", body).json()["auth"]
        session.headers["X-Vault-Token"] = auth["client_token"]

    def ask(method, path, body=None):
        data = body and json.dumps(body)
        return eventually(
            lambda: session.request(method, f"{url}/v1/{path}", data=data)
        )

    return log_in, ask


def test_external_secrets_refresh(opened):
    """Its provider logs in, reads, walks the folders for `find`, and at last checks and revokes its token."""
    demo, (log_in, ask) = opened["apps"]["demo"]["profile"], go_client(opened)
    for name, value in [
        ("team/a", '{"k": "1"}'),
        ("team/a", '{"k": "2"}'),
        ("team/in/b", "text"),
    ]:
        kedge(demo, "put", name, feed=value)
    log_in("PUT")
    assert ask("GET", "secret/data/team/a").json()["data"]["data"] == {"k": "2"}
    assert ask("GET", "secret/data/team/a?version=1").json()["data"]["data"] == {
        "k": "1"
    }
    assert ask("GET", "secret/data/team/none").status_code == 404
    assert "custom_metadata" in ask("GET", "secret/metadata/team/a").json()["data"]
    for folder, keys in [("team", ["a", "in/"]), ("team/in", ["b"])]:
        listed = ask("GET", f"secret/metadata/{folder}?list=true").json()
        assert listed["data"]["keys"] == keys
    assert ask("GET", "secret/data/team/in/b").json()["data"]["data"] == {
        "value": "text"
    }
    token = ask("GET", "auth/token/lookup-self").json()["data"]
    assert token["type"] == "service" and token["expire_time"]
    assert type(token["ttl"]) is int and 60 <= token["ttl"] <= 900
    assert ask("PUT", "auth/token/revoke-self").status_code == 204
    assert ask("GET", "auth/token/lookup-self").status_code == 403


def test_the_csi_providers_mounts(opened):
    """It keeps its token, and logs in again at a 403, with the old token still in its header."""
    log_in, ask = go_client(opened)
    log_in("POST")
    assert ask("GET", "secret/data/db").json()["data"]["data"] == {
        "password": "hunter2"
    }
    ask("PUT", "auth/token/revoke-self")
    assert ask("GET", "secret/data/db").status_code == 403
    log_in("POST")
    assert ask("GET", "secret/data/db?version=1").status_code == 200


def test_the_trail_has_each_step_under_the_clients_own_name(opened):
    kedge(opened["admin"], "app", "create", "traced")
    client = eventually(lambda: logged_in(opened, "traced"))
    client.session.headers["X-Request-Id"] = "order-7"
    # Only their times order the records of different nodes, and those are whole seconds.
    time.sleep(2)
    with pytest.raises(hvac.exceptions.InvalidPath):
        password(client)
    time.sleep(2)
    client.auth.token.revoke_self()
    time.sleep(2)
    with pytest.raises(hvac.exceptions.Forbidden):
        password(client)

    def events():
        lines = kedge(opened["admin"], "audit", "export").splitlines()
        own = [it for it in map(json.loads, lines) if it.get("app") == "traced"]
        assert {it["instance"] for it in own} <= {"oidc://lives/traced"}
        own.sort(key=lambda it: it["time"])
        return [(it["event"], it["result"], it["request_id"]) for it in own]

    wait_until(lambda: len(events()) >= 4)
    assert events() == [
        ("login", "ok", None),
        ("get", "not_found", "order-7"),
        ("logout", "ok", "order-7"),
        ("vault", "forbidden", "order-7"),
    ]


def test_tokens_and_their_ends_outlast_a_cold_start(tmp_path):
    with dev(tmp_path, 3) as cluster:
        kedge(cluster["admin"], *vault_port.trusting_words(tmp_path))
        kedge(cluster["admin"], "vault", "open")
        kedge(cluster["apps"]["demo"]["profile"], "put", "db", feed='{"password": "a"}')
        ended, kept = (eventually(lambda: logged_in(cluster)) for _ in range(2))
        ended.auth.token.revoke_self()
        for server in cluster["nodes"] + cluster["registry"]:
            os.kill(server["pid"], signal.SIGKILL)
    with dev(tmp_path, 3) as cluster:
        assert at_each_node(cluster, kept.token) == {"a"}
        [refusal] = at_each_node(cluster, ended.token)
        assert "it has ended" in refusal


def test_a_login_and_a_refused_token_keep_their_request_id(opened):
    url, login = opened["nodes"][0]["vault_url"], f"auth/{vault_port.ISSUER}/login"
    asked = {
        "a-login": ("POST", login, {"jwt": vault_port.proof_for("demo")}, 200),
        "a-bad-login": ("POST", login, {"jwt": "a.b.c"}, 403),
        "a-bad-token": ("GET", "secret/data/db", None, 403),
    }
    eventually(lambda: logged_in(opened))
    session = client_at(url, opened).session
    for name, (method, path, body, status) in asked.items():
        headers = {"X-Request-Id": name, "X-Vault-Token": "mistyped"}
        options = {"json": body, "headers": headers, "verify": opened["ca"]}
        answer = eventually(
            partial(session.request, method, f"{url}/v1/{path}", **options)
        )
        assert answer.headers["X-Request-Id"] == name
        assert answer.status_code in (status, 503)

    def recorded():
        lines = kedge(opened["admin"], "audit", "export").splitlines()
        return {json.loads(it).get("request_id") for it in lines}

    wait_until(lambda: asked.keys() <= recorded())
