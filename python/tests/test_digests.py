"""Signing a message by its SHA-256, in each interface and with cosign."""

import base64
import hashlib
import shutil

import kedge
import pytest
from conftest import KEDGE
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import load_pem_public_key
from hvac.exceptions import InvalidRequest
from keys import b64, run

pytest_plugins = ["aws"]

MESSAGE = b"pay 5"
DIGEST = hashlib.sha256(MESSAGE).digest()


def test_a_digest_stands_for_its_message(client, folder):
    client.keys.create(folder, kind="p256")
    signed = client.keys.use(kedge.Use("sign_digest", folder, DIGEST))
    assert client.keys.verify(folder, MESSAGE, signed.data, signed.version)
    for digest in (DIGEST, bytes(32)):
        asked = kedge.Use("verify_digest", folder, digest, signed.data, signed.version)
        assert client.keys.use(asked).valid == (digest == DIGEST)
    for edge in (bytes(32), b"\xff" * 32):
        assert len(client.keys.use(kedge.Use("sign_digest", folder, edge)).data) == 64

    client.keys.create(f"{folder}/ed", kind="ed25519")
    for key, data, cause in [
        (folder, DIGEST.hex().encode(), "32 bytes"),
        (f"{folder}/ed", DIGEST, "can't sign_digest"),
    ]:
        with pytest.raises(kedge.KedgeError, match=cause):
            client.keys.use(kedge.Use("sign_digest", key, data))


def test_the_command(cluster, folder):
    keys = [KEDGE, "--profile", cluster["apps"]["demo"]["profile"], "keys"]
    run(*keys, "create", folder, "--kind=p256")
    signature = run(*keys, "sign-digest", folder, feed=DIGEST)
    run(*keys, "verify", folder, signature, feed=MESSAGE)
    run(*keys, "verify-digest", folder, signature, feed=DIGEST)
    run(*keys, "verify-digest", folder, signature, feed=bytes(32), code=4)


def test_vaults_prehashed(agent, folder):
    transit = agent.secrets.transit
    transit.create_key(folder, key_type="ecdsa-p256")
    signed = transit.sign_data(folder, b64(DIGEST), prehashed=True)["data"]
    for data, prehashed, valid in [
        (MESSAGE, False, True),
        (DIGEST, True, True),
        (DIGEST, False, False),
    ]:
        checked = transit.verify_signed_data(
            folder, b64(data), signature=signed["signature"], prehashed=prehashed
        )
        assert checked["data"]["valid"] == valid
    with pytest.raises(InvalidRequest, match="prehashed"):
        asked = {"input": b64(DIGEST), "prehashed": True}
        agent.write_data(f"transit/hmac/{folder}", data=asked)


def test_aws_message_type(kms):
    key = kms.create_key(KeySpec="ECC_NIST_P256", KeyUsage="SIGN_VERIFY")
    how = {"KeyId": key["KeyMetadata"]["KeyId"], "SigningAlgorithm": "ECDSA_SHA_256"}
    signed = kms.sign(Message=DIGEST, MessageType="DIGEST", **how)
    how["Signature"] = signed["Signature"]
    assert kms.verify(Message=MESSAGE, **how)["SignatureValid"]
    assert kms.verify(Message=DIGEST, MessageType="DIGEST", **how)["SignatureValid"]
    with pytest.raises(kms.exceptions.KMSInvalidSignatureException):
        kms.verify(Message=DIGEST, **how)


@pytest.mark.parametrize("scheme", ["hashivault://", "awskms:///alias/"])
def test_cosign(aws_settings, agent, folder, scheme, monkeypatch, tmp_path):
    cosign = shutil.which("cosign") or pytest.skip("cosign is not installed")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("VAULT_ADDR", agent.url)
    monkeypatch.setenv("VAULT_TOKEN", agent.token)
    key, blob = scheme + folder, MESSAGE * 100_000
    (tmp_path / "blob").write_bytes(blob)
    run(cosign, "generate-key-pair", "--kms", key)

    # These options keep it from Sigstore's public services.
    shared = ["--key", key, "--new-bundle-format=false"]
    alone = ["--tlog-upload=false", "--use-signing-config=false"]
    run(cosign, "sign-blob", *shared, *alone, "--output-signature=sig", "blob")
    verify = [cosign, "verify-blob", *shared, "--insecure-ignore-tlog", "--offline"]
    run(*verify, "--signature=sig", "blob")
    run(*verify, "--signature=sig", "cosign.pub", code=1)
    load_pem_public_key((tmp_path / "cosign.pub").read_bytes()).verify(
        base64.b64decode((tmp_path / "sig").read_bytes()), blob, ec.ECDSA(SHA256())
    )
