"""A call that changes two things about a key is one write, so nothing can part them."""

from functools import partial
from pathlib import Path

import kedge
import pytest
import requests
from aws import connect, refused
from conftest import KEDGE, PATIENCE, agent_for, wait_until
from keys import audited_changes, run

pytest_plugins = ["aws", "keys"]


def test_a_key_is_made_with_its_period(here, cluster):
    assert here.ask("keys", auto_rotate_period="24h")["auto_rotate_period"] == 86400
    here.rotate()
    changes = audited_changes(cluster, here.name, "key_rotate ")
    assert changes == {"key_create", "key_rotate"}


def test_a_cancelled_deletion_disables_its_key_in_the_same_write(kms, cluster):
    key = {"KeyId": kms.create_key()["KeyMetadata"]["KeyId"]}
    kms.schedule_key_deletion(**key)
    kms.cancel_key_deletion(**key)
    assert kms.describe_key(**key)["KeyMetadata"]["KeyState"] == "Disabled"
    kms.enable_key(**key)
    changes = audited_changes(cluster, key["KeyId"], "key_enable")
    assert changes == {"key_create", "key_destroy", "key_cancel", "key_enable"}


@pytest.fixture
def own_app(cluster, aws_settings, token_file, tmp_path, folder):
    """Its KMS client, its own client, and a way to give orders about it."""
    admin = Path(cluster["apps"]["demo"]["profile"]).parents[1] / "cluster/admin.toml"

    def order(verb, *options):
        run(KEDGE, "--profile", admin, "app", verb, f"a{folder}", *options)

    order("create")
    order("issue", "--write", "--out", profile := tmp_path / "app.toml")
    options = "--listen=127.0.0.1:0", "--token-file", token_file
    with (
        agent_for(cluster, *options, profile=profile) as url,
        kedge.Client.agent(url, token_file=token_file, timeout=PATIENCE) as client,
    ):
        yield connect("kms", endpoint_url=url), client, order


def test_a_key_whose_description_does_not_fit_is_not_made(own_app):
    kms, _, order = own_app
    order("quota", "--max-bytes=3000")
    with refused("LimitExceeded"):
        kms.create_key(Description="x" * 4000)
    assert kms.list_keys()["Keys"] == []
    made = kms.create_key(
        Description="x", KeySpec="ECC_NIST_P384", KeyUsage="SIGN_VERIFY"
    )["KeyMetadata"]
    assert kms.describe_key(KeyId=made["KeyId"])["KeyMetadata"] == made


def test_a_refused_read_does_not_replace_a_writes_outcome(own_app, cluster, tmp_path):
    kms, client, order = own_app
    for number in range(100):
        client.put(f"many/{number}", b"x")
    order("rates", "--reads=1")
    # Each node then has about 100 s to make up for.
    for node in cluster["nodes"]:
        read = partial(
            requests.post,
            f"{node['url']}/v1/read",
            json={"prefixes": ["many/"]},
            cert=str(tmp_path / "app.pem"),
            verify=cluster["ca"],
            timeout=PATIENCE,
        )
        wait_until(lambda read=read: read().status_code == 429)
    key = kms.create_key()["KeyMetadata"]["KeyId"]
    assert kms.schedule_key_deletion(KeyId=key)["KeyState"] == "PendingDeletion"
