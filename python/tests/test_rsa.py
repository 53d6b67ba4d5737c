"""RSA and P-384 in each interface, against OpenSSL, PyJWT, cosign and a real Vault."""

import base64
import hashlib
import json
import os
import shutil
from pathlib import Path

import jwt
import kedge
import pytest
from aws import lose_first_answers, refused
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, padding
from hvac.exceptions import InvalidRequest
from keys import b64, run

pytest_plugins = ["aws", "keys"]

MESSAGE = b"pay 5"


@pytest.fixture
def openssl(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return lambda line, **more: run("openssl", *line.split(), **more)


@pytest.mark.parametrize("bits", [2048, 3072, 4096])
def test_openssl_verifies_and_encrypts_for_each_version(keys, openssl, bits):
    keys("create", f"--kind=rsa{bits}")
    keys("rotate")
    versions = json.loads(keys("show", "--json"))["versions"]
    assert len({it["public_key"] for it in versions}) == 2
    assert not any(it["imported"] for it in versions)
    Path("key").write_text(keys("public"))
    assert f"({bits} bit)" in openssl("pkey -pubin -in key -text").decode()
    pss = "-sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:"
    paddings = {"pkcs1": "", "pss": pss + "digest", "pss_max": pss + "max"}
    for name in ("sha224", "sha256", "sha384", "sha512"):
        for made_with in paddings:
            how = [f"--hash={name}", f"--padding={made_with}"]
            signed = keys("sign-digest", *how, feed=hashlib.new(name, MESSAGE).digest())
            Path("sig").write_bytes(base64.b64decode(signed.split(":")[1]))
            for checked_with, options in paddings.items():
                line = f"dgst -{name} {options} -verify key -signature sig"
                openssl(line, feed=MESSAGE, code=int(checked_with != made_with))
            keys("verify", signed, *how, feed=MESSAGE)
    keys("verify", signed, *how, feed=b"pay 6", code=4)

    first = str(versions[-1]["version"])
    Path("key").write_text(keys("public", "--version", first))
    for name in ("sha1", "sha256", "sha384", "sha512"):
        line = "pkeyutl -encrypt -pubin -inkey key -pkeyopt rsa_padding_mode:oaep"
        line += f" -pkeyopt rsa_oaep_md:{name} -pkeyopt rsa_oaep_label:37"
        sealed = b64(openssl(line, feed=b"4242")).encode()
        how = ["--bare", first, "--hash", name]
        assert keys("decrypt", *how, "--associated-data=7", feed=sealed) == "4242"
        assert "associated data" in keys("decrypt", *how, feed=sealed, code=1)


def test_an_imported_key_is_the_same_in_any_form_and_signs_as_openssl(keys, openssl):
    openssl("genrsa -out key 3072")
    for form in ("pkey", "rsa -traditional", "pkcs8 -topk8 -nocrypt"):
        for encoding in ("PEM", "DER"):
            file = openssl(f"{form} -in key -outform {encoding}")
            assert "imported as rsa3072" in keys("import", "--pkcs8=-", feed=file)
    expected = b64(openssl("dgst -sha256 -sign key", feed=MESSAGE))
    assert keys("sign", feed=MESSAGE) == f"1:{expected}\n"
    assert keys("public") == openssl("pkey -in key -pubout").decode()
    keys("rotate")
    versions = json.loads(keys("show", "--json"))["versions"]
    assert [it["imported"] for it in versions] == [False, True]


def test_an_imported_p384_key(keys, here, openssl):
    openssl("ecparam -genkey -name secp384r1 -out key")
    keys("import", "--pkcs8=key")
    assert keys("public") == openssl("pkey -in key -pubout").decode()
    signed = here.ask("sign", "/sha2-384", input=b64(MESSAGE))["signature"]
    Path("sig").write_bytes(base64.b64decode(signed[9:]))
    openssl("dgst -sha384 -prverify key -signature sig", feed=MESSAGE)


def test_a_key_for_oaep_never_signs(keys, openssl):
    keys("import", "--oaep=-", feed=openssl("genrsa 2048"))
    assert keys("decrypt", feed=keys("encrypt", feed=b"4242").encode()) == "4242"
    assert "can't sign" in keys("sign", feed=MESSAGE, code=1)
    assert json.loads(keys("jwks"))["keys"][0]["use"] == "enc"


@pytest.mark.parametrize(
    ("kind", "algorithm", "how"),
    [
        ("rsa2048", "RS256", {}),
        ("rsa2048", "PS512", {"hash": "sha512", "padding": "pss"}),
        ("p384", "ES384", {}),
    ],
)
def test_pyjwt_checks_tokens_across_a_rotation(client, folder, kind, algorithm, how):
    def token(version):
        parts = [{"alg": algorithm, "kid": f"{folder}:{version}"}, {"sub": "7"}]
        text = b".".join(
            jwt.utils.base64url_encode(json.dumps(it).encode()) for it in parts
        )
        signed = client.keys.sign(folder, text, version, **how)
        assert client.keys.verify(folder, text, signed.data, version, **how)
        return text + b"." + jwt.utils.base64url_encode(signed.data)

    tokens = [
        token(client.keys.create(folder, kind)),
        token(client.keys.rotate(folder)),
    ]
    known = {it["kid"]: it for it in client.keys.jwks(folder)["keys"]}
    named = [known[jwt.get_unverified_header(it)["kid"]] for it in tokens]
    public = [jwt.PyJWK(it, algorithm if how else None) for it in named]
    for signed, key in zip(tokens, public):
        assert jwt.decode(signed, key, [algorithm]) == {"sub": "7"}
    with pytest.raises(jwt.InvalidSignatureError):
        jwt.decode(tokens[0], public[1], [algorithm])


def test_rsa_wraps_data_keys_and_rewraps(direct, folder):
    direct.keys.create(folder, "rsa2048")
    made = direct.keys.data_key(folder, b"row")
    newest = direct.keys.rotate(folder)
    sealed = direct.keys.rewrap(folder, made.data, b"row")
    direct.keys.retire(folder, below=newest)
    assert (
        direct.keys.decrypt(folder, sealed[5:], b"row", bare=newest) == made.plaintext
    )
    with pytest.raises(kedge.KedgeError, match="retired"):
        direct.keys.decrypt(folder, made.data, b"row")
    for data in (b"", bytes(190)):
        assert direct.keys.decrypt(folder, direct.keys.encrypt(folder, data)) == data


def test_what_would_have_no_effect_or_be_unsafe_is_refused(direct, folder):
    for kind in ("rsa2048", "p384", "ed25519", "aes256"):
        direct.keys.create(f"{folder}/{kind}", kind)
    for kind, op, size, how, cause in [
        ("rsa2048", "encrypt", 191, {}, "at most 190 bytes"),
        ("rsa2048", "encrypt", 1, {"padding": "pkcs1"}, "choice of padding"),
        ("rsa2048", "encrypt", 1, {"hash": "sha224"}, "OAEP takes"),
        ("rsa2048", "sign", 1, {"hash": "sha1"}, "too weak"),
        ("p384", "sign_digest", 32, {}, "48 bytes"),
        ("p384", "sign", 1, {"padding": "pss"}, "choice of padding"),
        ("p384", "encrypt", 1, {}, "can't encrypt"),
        ("ed25519", "sign", 1, {"hash": "sha512"}, "choice of hash"),
        ("aes256", "encrypt", 1, {"hash": "sha256"}, "choice of hash"),
    ]:
        with pytest.raises(kedge.KedgeError, match=cause):
            direct.keys.use(kedge.Use(op, f"{folder}/{kind}", bytes(size), **how))


@pytest.mark.parametrize(
    "kind", ["rsa-2048", "rsa-3072", "rsa-4096", "ecdsa-p256", "ecdsa-p384"]
)
def test_a_key_from_vault_works_on_both_sides(there, here, kind):
    there.create(type=kind)
    there.rotate()
    here.ask("restore", backup=there.backup())
    for field in ("type", "supports_signing", "supports_encryption"):
        assert here.read()[field] == there.read()[field]
    for field in ("name", "public_key"):
        assert here.read()["keys"]["1"][field] == there.read()["keys"]["1"][field]
    ways = [
        {},
        {"signature_algorithm": "pkcs1v15", "marshaling_algorithm": "jws"},
        {"salt_length": 20, "hash_algorithm": "sha2-224"},
        {"salt_length": "hash", "hash_algorithm": "sha2-512"},
        {"prehashed": True, "hash_algorithm": "sha2-384"},
    ]
    unnamed_salts = [
        (how | {"salt_length": salt}, how)
        for salt in ("hash", 1, 20, 150)
        for how in ({}, {"signature_algorithm": "pss", "hash_algorithm": "sha2-512"})
    ]
    message, other = (b64(os.urandom(48)) for _ in range(2))
    for one, two in ((there, here), (here, there)):
        for made, checked in [*zip(ways, ways), *unnamed_salts]:
            signed = one.ask("sign", input=message, key_version=1, **made)["signature"]
            batch = [{"input": it, "signature": signed} for it in (other, message)]
            results = two.ask("verify", batch_input=batch, **checked)["batch_results"]
            assert [it["valid"] for it in results] == [False, True], made
        if kind.startswith("rsa"):
            assert two.decrypt(one.encrypt(b"4242", context=b64(b"7"))) == b"4242"
            with pytest.raises(InvalidRequest, match="associated_data"):
                one.encrypt(b"4242", associated_data=b64(b"7"))
    for name in ("/sha1", "/sha2-224", "/sha2-384", "/sha2-512"):
        assert here.ask("hmac", name, input=message) == there.ask(
            "hmac", name, input=message
        )
    with pytest.raises(InvalidRequest, match="oaep"):
        here.encrypt(b"4242", padding_scheme="pkcs1v15")


def aws_key(kms, spec, usage):
    key = kms.create_key(KeySpec=spec, KeyUsage=usage)["KeyMetadata"]
    assert (key["KeySpec"], key["KeyUsage"], key["Origin"]) == (spec, usage, "AWS_KMS")
    public = kms.get_public_key(KeyId=key["KeyId"])["PublicKey"]
    return key, serialization.load_der_public_key(public)


def aws_hash(algorithm):
    return getattr(hashes, "SHA" + algorithm.split("_")[-1])()


@pytest.mark.parametrize(("spec", "count"), [("RSA_2048", 6), ("ECC_NIST_P384", 1)])
def test_aws_signs_with_each_algorithm(kms, spec, count):
    key, public = aws_key(kms, spec, "SIGN_VERIFY")
    assert len(key["SigningAlgorithms"]) == count
    for algorithm in key["SigningAlgorithms"]:
        how, sha = (
            {"KeyId": key["KeyId"], "SigningAlgorithm": algorithm},
            aws_hash(algorithm),
        )
        signed = kms.sign(Message=MESSAGE, **how)["Signature"]
        scheme = {
            "SHA": [ec.ECDSA(sha)],
            "PKCS1": [padding.PKCS1v15(), sha],
            "PSS": [padding.PSS(padding.MGF1(sha), sha.digest_size), sha],
        }
        public.verify(signed, MESSAGE, *scheme[algorithm.split("_")[1]])
        assert kms.verify(Message=MESSAGE, Signature=signed, **how)["SignatureValid"]
        with refused("KMSInvalidSignature"):
            kms.verify(Message=b"pay 6", Signature=signed, **how)
    for algorithm in ("SYMMETRIC_DEFAULT", "RSAES_OAEP_SHA_256"):
        with refused("InvalidKeyUsage"):
            kms.encrypt(
                KeyId=key["KeyId"], Plaintext=b"x", EncryptionAlgorithm=algorithm
            )


@pytest.mark.parametrize("algorithm", ["RSAES_OAEP_SHA_1", "RSAES_OAEP_SHA_256"])
def test_aws_opens_what_a_partner_has_encrypted(kms, direct, algorithm):
    key, public = aws_key(kms, "RSA_3072", "ENCRYPT_DECRYPT")
    name, sha = key["KeyId"], aws_hash(algorithm)
    how = {"KeyId": name, "EncryptionAlgorithm": algorithm}
    theirs = public.encrypt(b"4242", padding.OAEP(padding.MGF1(sha), sha, None))
    direct.keys.rotate(name)
    for blob in (theirs, kms.encrypt(Plaintext=b"4242", **how)["CiphertextBlob"]):
        assert (len(blob), kms.decrypt(CiphertextBlob=blob, **how)["Plaintext"]) == (
            384,
            b"4242",
        )
    symmetric = kms.create_key()["KeyMetadata"]["KeyId"]
    moved = kms.re_encrypt(
        CiphertextBlob=theirs,
        SourceKeyId=name,
        SourceEncryptionAlgorithm=algorithm,
        DestinationKeyId=symmetric,
    )
    assert kms.decrypt(CiphertextBlob=moved["CiphertextBlob"])["Plaintext"] == b"4242"

    for blob in (theirs[:-1], b"x", theirs[::-1]):
        with refused("InvalidCiphertext"):
            kms.decrypt(CiphertextBlob=blob, **how)
    with refused("Validation", "KeyId"):
        kms.decrypt(CiphertextBlob=theirs, EncryptionAlgorithm=algorithm)
    with refused("Validation", "EncryptionContext"):
        kms.encrypt(Plaintext=b"x", EncryptionContext={"a": "b"}, **how)
    for misuse in (
        lambda: kms.encrypt(KeyId=name, Plaintext=b"x"),
        lambda: kms.generate_data_key(KeyId=name, KeySpec="AES_256"),
        lambda: kms.sign(
            KeyId=name, Message=b"x", SigningAlgorithm="RSASSA_PSS_SHA_256"
        ),
        lambda: kms.encrypt(Plaintext=b"x", **how | {"KeyId": symmetric}),
    ):
        with refused("InvalidKeyUsage"):
            misuse()


def test_a_retry_brings_another_key_and_is_still_known_for_a_retry(kms, direct):
    before = set(direct.keys.names())
    lose_first_answers(kms)
    key, _ = aws_key(kms, "RSA_2048", "SIGN_VERIFY")
    assert set(direct.keys.names()) - before == {key["KeyId"]}


@pytest.mark.parametrize("kind", ["rsa2048", "rsa4096", "p384"])
@pytest.mark.parametrize("scheme", ["hashivault://", "awskms:///alias/"])
def test_cosign(kms, agent, keys, folder, scheme, kind, openssl, monkeypatch):
    cosign = shutil.which("cosign") or pytest.skip("cosign is not installed")
    monkeypatch.setenv("HOME", os.getcwd())
    monkeypatch.setenv("VAULT_ADDR", agent.url)
    monkeypatch.setenv("VAULT_TOKEN", agent.token)
    keys("create", "--kind", kind)
    kms.create_alias(AliasName=f"alias/{folder}", TargetKeyId=folder)
    Path("blob").write_bytes(MESSAGE * 100_000)
    Path("key").write_bytes(run(cosign, "public-key", "--key", scheme + folder))
    assert Path("key").read_text() == keys("public")

    # These options keep it from Sigstore's public services.
    old = "--new-bundle-format=false"
    alone = ["--tlog-upload=false", "--use-signing-config=false"]
    run(
        cosign,
        "sign-blob",
        "--key",
        scheme + folder,
        old,
        *alone,
        "--output-signature=sig",
        "blob",
    )
    verify = [
        cosign,
        "verify-blob",
        old,
        "--insecure-ignore-tlog",
        "--offline",
        "--signature=sig",
    ]
    run(*verify, "--key", scheme + folder, "blob")
    run(*verify, "--key", scheme + folder, "key", code=1)


def test_an_unusual_rsa_key_is_refused_with_the_rule_that_it_breaks(keys, openssl):
    for making, cause in [
        ("genrsa -primes 3 -out key 2048", "two primes"),
        ("genpkey -algorithm RSA-PSS -out key", "RSA-PSS"),
    ]:
        openssl(making)
        for option in ("--oaep=key", "--pkcs8=key"):
            said = keys("import", option, code=1)
            assert cause in said
    advised = said.split("`")[1].removeprefix("openssl ")
    keys("import", "--pkcs8=-", feed=openssl(advised, feed=Path("key").read_bytes()))


@pytest.mark.parametrize(("curve", "length"), [("prime256v1", 64), ("secp384r1", 96)])
def test_a_der_signature_is_refused_for_its_form(keys, openssl, curve, length):
    openssl(f"ecparam -genkey -name {curve} -out key")
    keys("import", "--pkcs8=key")
    der = b64(openssl("dgst -sha256 -sign key", feed=MESSAGE))
    said = keys("verify", f"1:{der}", "--hash=sha256", feed=MESSAGE, code=4)
    assert "DER" in said and f"{length} bytes" in said
    own = keys("sign", feed=MESSAGE)
    assert "DER" not in keys("verify", own, feed=b"pay 6", code=4)
