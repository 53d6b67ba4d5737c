"""Vault's transit clients against the agent."""

import base64
import json
import os
import shutil
import subprocess

import hvac
import pytest
import requests
from conftest import PATIENCE, reserved_port, running, wait_until
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import load_pem_public_key
from hvac.exceptions import InvalidPath, InvalidRequest


def b64(data):
    return base64.b64encode(data).decode()


@pytest.fixture(params=["agent", "real_vault"])
def transit(request):
    """A test that takes this shows that the agent and Vault behave alike."""
    vault = request.getfixturevalue(request.param)
    if "transit/" not in vault.sys.list_mounted_secrets_engines()["data"]:
        vault.sys.enable_secrets_engine("transit")
    return vault.secrets.transit


@pytest.fixture
def program(agent):
    def run(*command, feed=b""):
        settings = {"VAULT_ADDR": agent.url, "VAULT_TOKEN": agent.token}
        ran = subprocess.run(
            command,
            input=feed,
            env=os.environ | settings,
            capture_output=True,
            timeout=PATIENCE,
            check=False,
        )
        assert ran.returncode == 0, ran.stderr
        return ran.stdout

    return run


def test_a_keys_life(transit, folder):
    def decrypt(ciphertext):
        return transit.decrypt_data(folder, ciphertext)["data"]["plaintext"]

    old = transit.encrypt_data(folder, b64(b"4242"))["data"]["ciphertext"]
    transit.create_key(folder)
    transit.rotate_key(folder)
    new = transit.rewrap_data(folder, old)["data"]["ciphertext"]
    assert (old[:9], new[:9], decrypt(old)) == ("vault:v1:", "vault:v2:", b64(b"4242"))
    transit.update_key_configuration(folder, min_decryption_version=2)
    for refused in (old, new[:-8], new.replace("v2", "v3", 1), "text"):
        with pytest.raises(InvalidRequest):
            decrypt(refused)
    key = transit.read_key(folder)["data"]
    assert (key["latest_version"], key["min_decryption_version"], [*key["keys"]]) == (
        2,
        2,
        ["2"],
    )
    data_key = transit.generate_data_key(folder, "plaintext")["data"]
    assert decrypt(data_key["ciphertext"]) == data_key["plaintext"]
    assert "plaintext" not in transit.generate_data_key(folder, "wrapped")["data"]
    assert folder in transit.list_keys()["data"]["keys"]

    with pytest.raises(InvalidRequest, match="deletion is not allowed"):
        transit.delete_key(folder)
    transit.update_key_configuration(folder, deletion_allowed=True)
    transit.delete_key(folder)
    with pytest.raises(InvalidPath):
        transit.read_key(folder)
    with pytest.raises(hvac.exceptions.VaultError):
        decrypt(new)


def test_a_batch_has_a_result_for_each_item(transit, folder):
    plain = [{"plaintext": b64(it), "reference": it.decode()} for it in (b"a", b"")]
    sealed = transit.encrypt_data(folder, batch_input=plain)["data"]["batch_results"]
    batch = [
        {"ciphertext": it["ciphertext"], "reference": it["reference"]} for it in sealed
    ]
    opened = transit.decrypt_data(folder, batch_input=batch)["data"]["batch_results"]
    assert [{field: it[field] for field in plain[0]} for it in opened] == plain
    with pytest.raises(InvalidRequest):
        transit.decrypt_data(
            folder, batch_input=[*batch, {"ciphertext": "vault:v1:AAAA"}]
        )


@pytest.mark.parametrize("kind", ["ed25519", "ecdsa-p256"])
@pytest.mark.parametrize("form", ["asn1", "jws"])
def test_signatures_and_hmacs(transit, folder, kind, form):
    transit.create_key(folder, key_type=kind)
    signature = transit.sign_data(folder, b64(b"m"), marshaling_algorithm=form)["data"][
        "signature"
    ]
    tag = transit.generate_hmac(folder, b64(b"m"))["data"]["hmac"]
    transit.rotate_key(folder)
    for proof in (
        {"signature": signature, "marshaling_algorithm": form},
        {"hmac": tag},
    ):
        checks = (
            transit.verify_signed_data(folder, b64(it), **proof) for it in (b"m", b"n")
        )
        assert [it["data"]["valid"] for it in checks] == [True, False]
    if (kind, form) == ("ecdsa-p256", "asn1"):
        pem = transit.read_key(folder)["data"]["keys"]["1"]["public_key"]
        load_pem_public_key(pem.encode()).verify(
            base64.b64decode(signature[9:]), b"m", ec.ECDSA(SHA256())
        )


def test_random_bytes_and_hashes(transit):
    assert len(transit.generate_random_bytes(7, "hex")["data"]["random_bytes"]) == 14
    assert transit.hash_data(b64(b"abc"), "sha2-256")["data"]["sum"].startswith(
        "ba7816bf"
    )


def test_a_context_keeps_ciphertexts_apart_and_no_key_can_be_exported(agent, folder):
    transit = agent.secrets.transit
    sealed = transit.encrypt_data(folder, b64(b"x"), context=b64(b"7"))["data"][
        "ciphertext"
    ]
    assert transit.decrypt_data(folder, sealed, context=b64(b"7"))["data"][
        "plaintext"
    ] == b64(b"x")
    for refused in (
        lambda: transit.decrypt_data(folder, sealed, context=b64(b"8")),
        lambda: transit.create_key(folder + "2", exportable=True),
        lambda: transit.export_key(folder, "encryption-key"),
    ):
        with pytest.raises(InvalidRequest):
            refused()


def test_vaults_command(program, vault_program, folder):
    def write(path, field, *data):
        return program(
            vault_program, "write", f"-field={field}", "-f", f"transit/{path}", *data
        ).decode()

    program(vault_program, "secrets", "enable", "transit")
    assert write(f"keys/{folder}", "type") == "aes256-gcm96"
    sealed = write(f"encrypt/{folder}", "ciphertext", f"plaintext={b64(b'4242')}\n")
    assert write(f"keys/{folder}/rotate", "latest_version") == "2"
    assert write(f"decrypt/{folder}", "plaintext", f"ciphertext={sealed}") == b64(
        b"4242"
    )
    assert folder in json.loads(
        program(vault_program, "list", "-format=json", "transit/keys")
    )


def test_sops(program, agent, folder, tmp_path):
    sops = shutil.which("sops") or pytest.skip("sops is not installed")
    agent.secrets.transit.create_key(folder)
    file = tmp_path / "secrets.json"
    file.write_text('{"password": "hunter2"}')
    program(
        sops,
        "--encrypt",
        "--in-place",
        "--hc-vault-transit",
        f"{agent.url}/v1/transit/keys/{folder}",
        file,
    )
    assert "hunter2" not in file.read_text()
    agent.secrets.transit.rotate_key(folder)
    assert json.loads(program(sops, "--decrypt", file)) == {"password": "hunter2"}


def test_a_real_vault_unseals_itself(vault_program, agent, folder, tmp_path):
    address = f"127.0.0.1:{reserved_port()}"
    agent.secrets.transit.create_key(folder)
    seal = {
        "address": agent.url,
        "token": agent.token,
        "key_name": folder,
        "mount_path": "transit/",
    }
    config = {
        "disable_mlock": True,
        "storage": {"file": {"path": str(tmp_path / "data")}},
        "listener": {"tcp": {"address": address, "tls_disable": True}},
        "seal": {"transit": seal},
    }
    (tmp_path / "vault.json").write_text(json.dumps(config))
    vault = hvac.Client(f"http://{address}")

    def has_health(status):
        try:
            return (
                requests.get(f"{vault.url}/v1/sys/health", timeout=PATIENCE).status_code
                == status
            )
        except OSError:
            return False

    with running(vault_program, "server", "-config", tmp_path / "vault.json"):
        wait_until(lambda: has_health(501))
        vault.token = vault.sys.initialize(recovery_shares=1, recovery_threshold=1)[
            "root_token"
        ]
        wait_until(lambda: has_health(200))
        vault.write_data("cubbyhole/a", data={"kept": "yes"})
    agent.secrets.transit.rotate_key(folder)
    with running(vault_program, "server", "-config", tmp_path / "vault.json"):
        wait_until(lambda: has_health(200))
        assert vault.read("cubbyhole/a")["data"] == {"kept": "yes"}


def test_a_rotation_period_is_set_at_creation_and_in_the_config(transit, folder):
    def period():
        return transit.read_key(folder)["data"]["auto_rotate_period"]

    transit.create_key(folder, auto_rotate_period="24h")
    transit.update_key_configuration(folder, deletion_allowed=True)
    assert period() == 86_400
    with pytest.raises(InvalidRequest, match="hour"):
        transit.update_key_configuration(folder, auto_rotate_period="59m")
    for given, seconds in [("1h30m", 5400), ("0", 0)]:
        transit.update_key_configuration(folder, auto_rotate_period=given)
        assert period() == seconds
