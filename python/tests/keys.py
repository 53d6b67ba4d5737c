"""One named key, through the command, the agent and a real Vault.

Tests import this before pytest loads it as a plugin, so: PYTEST_DONT_REWRITE
"""

import base64
import re
import subprocess
from pathlib import Path

import pytest
from conftest import KEDGE, PATIENCE, wait_until


def run(*command, feed=b"", code=0):
    ran = subprocess.run(
        command, input=feed, capture_output=True, timeout=PATIENCE, check=False
    )
    assert ran.returncode == code, ran.stderr
    return ran.stdout


def b64(data):
    return base64.b64encode(data).decode()


class Key:
    """One name, in Vault or behind the agent."""

    def __init__(self, vault, name):
        self.vault, self.name = vault, name

    def ask(self, section, end="", **data):
        answer = self.vault.write_data(f"transit/{section}/{self.name}{end}", data=data)
        return answer["data"] if isinstance(answer, dict) else None

    def create(self, **options):
        self.ask("keys", exportable=True, allow_plaintext_backup=True, **options)

    def read(self, section="keys"):
        return self.vault.adapter.get(f"/v1/transit/{section}/{self.name}")["data"]

    def backup(self):
        return self.read("backup")["backup"]

    def rotate(self):
        self.ask("keys", "/rotate")

    def encrypt(self, data, **more):
        return self.ask("encrypt", plaintext=b64(data), **more)["ciphertext"]

    def decrypt(self, sealed, **more):
        opened = self.ask("decrypt", ciphertext=sealed, **more)
        return base64.b64decode(opened["plaintext"])


@pytest.fixture
def there(real_vault, folder):
    if "transit/" not in real_vault.sys.list_mounted_secrets_engines()["data"]:
        real_vault.sys.enable_secrets_engine("transit")
    return Key(real_vault, folder)


@pytest.fixture
def here(agent, folder):
    return Key(agent, folder)


@pytest.fixture
def keys(cluster, folder):
    def run(verb, *options, feed=b"", code=0):
        profile = cluster["apps"]["demo"]["profile"]
        command = [KEDGE, "--profile", profile, "keys", verb, folder, *options]
        ran = subprocess.run(
            command, input=feed, capture_output=True, timeout=PATIENCE, check=False
        )
        assert ran.returncode == code, ran.stderr
        return (ran.stderr if code else ran.stdout).decode()

    return run


def import_as(cluster, *names):
    """One key under several names, as after `restore --key --as`."""
    command = [KEDGE, "--profile", cluster["apps"]["demo"]["profile"], "keys", "import"]
    for name in names:
        run(*command, name, "--aes=-", "--encoding=raw", feed=b"k" * 32)


def audited_changes(cluster, name, last):
    """The key's kinds of write, once the trail has `last`."""
    root = Path(cluster["apps"]["demo"]["profile"]).parents[1]
    find = [KEDGE, "--profile", root / "cluster/admin.toml", "audit", "find"]
    find += ["--name", name, *(it["data"] for it in cluster["nodes"])]
    found = lambda: subprocess.run(find, capture_output=True, check=False).stdout
    wait_until(lambda: last.encode() in found())
    return set(re.findall(r"\bkey_\w+", found().decode()))
