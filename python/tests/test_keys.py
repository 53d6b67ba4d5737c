"""Named keys from Python, and their published formats."""

import base64
import hmac
import json

import kedge
import pytest
from conftest import ROOT
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.hazmat.primitives.asymmetric.utils import encode_dss_signature
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDFExpand


def subkey(seed, purpose, context=b""):
    return HKDFExpand(SHA256(), 32, b"kedge named key: " + purpose + context).derive(
        seed
    )


def verify_p256(public, signature, message):
    numbers = (int.from_bytes(half) for half in (signature[:32], signature[32:]))
    public.verify(encode_dss_signature(*numbers), message, ec.ECDSA(SHA256()))


@pytest.mark.parametrize(
    "vector", json.loads((ROOT / "docs/reference/key-vectors.json").read_text())
)
def test_the_vectors_follow_from_the_manual(vector):
    given = {field: bytes.fromhex(text) for field, text in vector.items()}
    seed, message, header = given["seed"], given["message"], given["ciphertext"][:29]
    cipher = AESGCM(subkey(seed, b"encrypt", header))
    assert (
        header + cipher.encrypt(bytes(12), message, given["associated_data"])
        == given["ciphertext"]
    )
    assert hmac.digest(subkey(seed, b"hmac"), message, "sha256") == given["hmac"]
    signer = ed25519.Ed25519PrivateKey.from_private_bytes(subkey(seed, b"ed25519"))
    assert signer.sign(message) == given["ed25519_signature"]
    signer = ec.derive_private_key(
        int.from_bytes(subkey(seed, b"p256", b"\0")), ec.SECP256R1()
    )
    verify_p256(signer.public_key(), given["p256_signature"], message)


def test_a_key_encrypts_through_its_versions(client, folder):
    keys, name = client.keys, f"{folder}/é 7"
    assert keys.create(name) == 1
    old = keys.encrypt(name, b"4242", b"row")
    assert keys.rotate(name) == 2
    new, data_key = keys.rewrap(name, old, b"row"), keys.data_key(name)
    assert keys.decrypt(name, old, b"row") == b"4242"
    keys.retire(name, below=2)
    opened = keys.use_many(
        kedge.Use("decrypt", name, *given)
        for given in [
            (old, b"row"),
            (new, b"row"),
            (new, b"other"),
            (new[:-1], b"row"),
            (data_key.data,),
        ]
    )
    assert [getattr(it, "data", type(it)) for it in opened] == [
        kedge.Invalid,
        b"4242",
        kedge.Invalid,
        kedge.Invalid,
        data_key.plaintext,
    ]
    assert "retired" in str(opened[0])
    tag = keys.hmac(name, b"m")
    assert [
        keys.check_hmac(name, it, tag.data, tag.version) for it in (b"m", b"n")
    ] == [True, False]
    largest = bytes(65_536)
    assert keys.decrypt(name, keys.encrypt(name, largest)) == largest
    for refused in (
        lambda: keys.encrypt(name, largest + b"x"),
        lambda: keys.sign(name, b"m"),
    ):
        with pytest.raises(kedge.Invalid):
            refused()
    keys.disable(name)
    with pytest.raises(kedge.Forbidden):
        keys.decrypt(name, new, b"row")
    assert (keys.names(folder), keys.describe(name)["state"]) == ([name], "disabled")


@pytest.mark.parametrize("kind", ["ed25519", "p256"])
def test_a_signature_verifies_with_the_jwks_alone(client, folder, kind):
    keys = client.keys
    keys.create(folder, kind)
    signed = keys.sign(folder, b"pay 5")
    keys.rotate(folder)
    assert [keys.verify(folder, b"pay 5", signed.data, it) for it in (1, 2)] == [
        True,
        False,
    ]
    jwk = {it["kid"]: it for it in keys.jwks(folder)["keys"]}[f"{folder}:1"]
    point = b"".join(base64.urlsafe_b64decode(jwk.get(it, "") + "==") for it in "xy")
    if kind == "ed25519":
        ed25519.Ed25519PublicKey.from_public_bytes(point).verify(signed.data, b"pay 5")
    else:
        public = ec.EllipticCurvePublicKey.from_encoded_point(
            ec.SECP256R1(), b"\4" + point
        )
        verify_p256(public, signed.data, b"pay 5")
    keys.retire(folder, below=2)
    assert [it["kid"] for it in keys.jwks(folder)["keys"]] == [f"{folder}:2"]
    keys.disable(folder)
    assert keys.jwks(folder) == {"keys": []}
