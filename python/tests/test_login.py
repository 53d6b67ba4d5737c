"""Logging in from Python, and from Vault's own clients."""

import base64
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import hvac
import kedge
import pytest
from conftest import KEDGE, PATIENCE, agent_for, running, wait_until
from kedge._login import Login

PLAN = """
provider "vault" {}
variable "word" {}
resource "vault_kv_secret_v2" "db" {
  mount               = "secret"
  name                = "NAME"
  data_json           = jsonencode({ word = var.word })
  delete_all_versions = true
  custom_metadata { data = { team = "pay" } }
}
data "vault_kv_secret_v2" "db" {
  mount = "secret"
  name  = vault_kv_secret_v2.db.name
  depends_on = [vault_kv_secret_v2.db]
}
output "word" { value = nonsensitive(data.vault_kv_secret_v2.db.data.word) }
"""


def encoded(value):
    raw = value if isinstance(value, bytes) else json.dumps(value).encode()
    return base64.urlsafe_b64encode(raw).rstrip(b"=").decode()


@pytest.fixture
def profile(cluster, folder, tmp_path):
    def run(line):
        environment = os.environ | {"KEDGE_PROFILE": cluster["admin"]}
        words = [Path(KEDGE).resolve() if it == "kedge" else it for it in line.split()]
        return subprocess.check_output(words, cwd=tmp_path, env=environment)

    run("openssl genpkey -algorithm ed25519 -out key")
    public = run("openssl pkey -in key -pubout -outform DER")[-32:]
    keys = {"keys": [{"kty": "OKP", "crv": "Ed25519", "x": encoded(public)}]}
    (tmp_path / "keys.json").write_text(json.dumps(keys))
    claims = {"iss": "ci", "aud": "kedge", "sub": "job", "exp": time.time() + 600}
    signed = f"{encoded({'alg': 'EdDSA'})}.{encoded(claims)}"
    (tmp_path / "signed").write_text(signed)
    signature = run("openssl pkeyutl -sign -rawin -inkey key -in signed")
    (tmp_path / "token").write_text(f"{signed}.{encoded(signature)}")
    run(
        f"kedge ca add-issuer {folder} --issuer ci --keys keys.json --lifetime 8s "
        f"--audience=kedge --map oidc://{folder}/job,app=demo,write"
    )
    run(f"kedge ca profile {folder} --token-file token")
    return tmp_path / "kedge.toml"


def test_a_client_and_its_watch_outlive_their_first_certificate(profile, folder):
    with kedge.Client.login(profile, executable=KEDGE) as client:
        changes = client.watch(folder, after=client.list(folder).version)
        seen = []
        watcher = threading.Thread(target=lambda: seen.append(next(changes).name))
        watcher.start()
        key, end = client.derive("k"), time.monotonic() + 11
        while time.monotonic() < end:
            assert client.derive("k") == key
            time.sleep(0.05)
        client.put(folder, "value")
        watcher.join(PATIENCE)
        assert seen == [folder]
    (profile.parent / "token").write_text("a.b.c")
    with pytest.raises(kedge.Forbidden, match="not a signed JWT"):
        kedge.Client.login(profile, executable=KEDGE)


def test_a_client_renews_its_certificate(cluster, tmp_path):
    profile = tmp_path / "web.toml"
    for line in (
        "ca renewals on",
        f"app issue demo --renewable --lifetime 8s --out {profile}",
    ):
        command = [KEDGE, "--profile", cluster["admin"], *line.split()]
        subprocess.run(command, check=True)
    with kedge.Client.login(profile, executable=KEDGE) as client:
        key, end = client.derive("k"), time.monotonic() + 11
        while time.monotonic() < end:
            assert client.derive("k") == key
            time.sleep(0.05)


def test_a_watch_outlasts_a_pause_in_which_its_certificate_ends(
    profile, direct, folder
):
    command = KEDGE, "--profile", profile, "watch", folder
    with running(*command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watch:
        assert b"Watching" in watch.stderr.readline()
        watch.send_signal(signal.SIGSTOP)
        time.sleep(14)
        direct.put(folder, "value")
        watch.send_signal(signal.SIGCONT)
        assert folder.encode() in watch.stdout.readline()


def test_a_watch_outlasts_a_handshake_in_which_its_certificate_ends(
    profile, direct, folder, monkeypatch
):
    def refuse_once(*arguments, **options):
        if time.time() > ends_at:
            return really_open(*arguments, **options)
        time.sleep(ends_at + 0.1 - time.time())
        raise kedge.Forbidden("the cluster refuses this certificate")

    version = direct.list(folder).version
    direct.put(folder, "value")
    with kedge.Client.login(profile, executable=KEDGE) as client:
        transport = client._transport
        ends_at, really_open = transport._directory._ends_at, transport._open
        monkeypatch.setattr(transport, "_open", refuse_once)
        assert next(client.watch(folder, version)).name == folder


def test_a_client_logs_in_after_its_seeds_have_gone(cluster, profile):
    login = Login(profile, KEDGE)
    first = login.current()
    login.dial(cluster["nodes"][1]["url"])
    seeds = 'seeds = ["127.0.0.1:1"]'
    profile.write_text(re.sub(r"(?s)seeds = \[.*?\]", seeds, profile.read_text()))
    with login._local.get().logging_in:
        login._log_in()
    assert login.current() is not first


def test_a_watch_does_not_go_on_in_another_app(cluster, profile, folder, tmp_path):
    def admin(line):
        command = [os.path.abspath(KEDGE), "--profile", cluster["admin"], *line.split()]
        subprocess.run(command, cwd=tmp_path, check=True)

    with kedge.Client.login(profile, executable=KEDGE, timeout=PATIENCE) as client:
        changes = client.watch(folder)
        client.put(folder, "staging")
        next(changes)
        admin(f"app create app-{folder}")
        admin(
            f"ca add-issuer {folder} --issuer ci --keys keys.json --lifetime 8s "
            f"--audience=kedge --map oidc://{folder}/job,app=app-{folder},write"
        )

        def has_moved():
            with suppress(kedge.Forbidden, kedge.OutcomeUnknown):
                return client.put(folder, "prod", create=True)

        wait_until(has_moved)
        with pytest.raises(kedge.TooOld):
            next(changes)


def test_connections_outlast_a_login_that_gives_the_same_certificate(cluster, tmp_path):
    profile = tmp_path / "web.toml"
    for line in ("ca renewals on", f"app issue demo --renewable --out {profile}"):
        command = [KEDGE, "--profile", cluster["admin"], *line.split()]
        subprocess.run(command, check=True)
    login = Login(profile, KEDGE)
    before = login.current()
    login._log_in()
    assert login.current() is before


@pytest.mark.parametrize("method", ["kubernetes", "jwt", "approle"])
def test_vaults_agent_logs_in(
    cluster, vault_program, profile, folder, tmp_path, method
):
    token, own = str(tmp_path / "token"), str(tmp_path / "own")
    settings = {
        "kubernetes": {"role": "any", "token_path": token},
        "jwt": {"role": "any", "path": token, "remove_jwt_after_reading": False},
        "approle": {
            "role_id_file_path": str(tmp_path / "signed"),
            "secret_id_file_path": own,
        },
    }
    template = f'{{{{ (secret "secret/data/{folder}").Data.data.word }}}}'
    config = {
        "exit_after_auth": True,
        "auto_auth": {"method": [{"type": method, "config": settings[method]}]},
        "template": [{"contents": template, "destination": str(tmp_path / "out")}],
    }
    (tmp_path / "agent.json").write_text(json.dumps(config))
    options = ["--listen", "127.0.0.1:0", "--token-file", own]
    with agent_for(cluster, *options, profile=profile) as url:
        with pytest.raises(hvac.exceptions.Forbidden):
            hvac.Client(url).auth.kubernetes.login("any", "a.b.c")
        writer = hvac.Client(url, Path(own).read_text().strip())
        writer.secrets.kv.v2.create_or_update_secret(folder, {"word": "one"})
        command = [vault_program, "agent", "-config", tmp_path / "agent.json"]
        environment = os.environ | {"VAULT_ADDR": url}
        subprocess.run(command, env=environment, check=True, timeout=PATIENCE)
    assert (tmp_path / "out").read_text() == "one"


def test_opentofu_creates_changes_imports_and_destroys_a_secret(
    agent, folder, tmp_path
):
    tofu = shutil.which("tofu") or pytest.skip("OpenTofu is not installed")
    plugins = Path(tofu).parents[1] / "plugins"
    source = 'vault = { source = "registry.terraform.io/hashicorp/vault" }'
    needs = f"terraform {{\n required_providers {{\n {source}\n }}\n}}"
    (tmp_path / "main.tf").write_text(needs + PLAN.replace("NAME", folder))

    def run(line, word="one"):
        vault = {"VAULT_ADDR": agent.url, "VAULT_TOKEN": agent.token}
        environment = os.environ | vault | {"TF_VAR_word": word}
        options = {"cwd": tmp_path, "env": environment, "timeout": PATIENCE}
        return subprocess.check_output([tofu, *line.split()], text=True, **options)

    run(f"init -plugin-dir {plugins}")
    for word in ("one", "two"):
        run("apply -auto-approve", word)
        assert run("output -raw word") == word
        run("plan -detailed-exitcode", word)
    metadata = agent.secrets.kv.v2.read_secret_metadata(folder)["data"]
    assert (metadata["current_version"], metadata["custom_metadata"]) == (
        2,
        {"team": "pay"},
    )
    run("state rm vault_kv_secret_v2.db")
    run(f"import vault_kv_secret_v2.db secret/data/{folder}")
    run("apply -auto-approve", "two")
    run("destroy -auto-approve")
    with pytest.raises(hvac.exceptions.InvalidPath):
        agent.secrets.kv.v2.read_secret_metadata(folder)
