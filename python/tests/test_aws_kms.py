"""AWS's KMS clients against the agent."""

import json
import shutil
import subprocess
from pathlib import Path

import aws_encryption_sdk as sdk
import pytest
from aws import connect, lose_first_answers, pages, refused
from conftest import PATIENCE, agent_for, wait_until
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import load_der_public_key
from keys import import_as
from test_whole_calls import admin

pytest_plugins = ["aws"]


def create(kms, **asked):
    return kms.create_key(**asked)["KeyMetadata"]["Arn"]


def describe(kms, key):
    return kms.describe_key(KeyId=key)["KeyMetadata"]


def seal(kms, key, **asked):
    return kms.encrypt(KeyId=key, Plaintext=b"4242", **asked)["CiphertextBlob"]


def run(*command, feed=b""):
    return subprocess.run(
        command, input=feed, stdout=subprocess.PIPE, timeout=PATIENCE, check=True
    ).stdout


def test_a_blob_names_its_key_and_binds_its_context_in_any_order(kms):
    key = create(kms)
    blob = seal(kms, key, EncryptionContext={"a": "bc", "d": "é"})
    right = {"EncryptionContext": {"d": "é", "a": "bc"}}
    opened = kms.decrypt(CiphertextBlob=blob, **right)
    assert (opened["Plaintext"], opened["KeyId"]) == (b"4242", key)
    for context in [{}, {"a": "bc"}, {"ab": "c", "d": "é"}]:
        with refused("InvalidCiphertext"):
            kms.decrypt(CiphertextBlob=blob, EncryptionContext=context)
    for damaged in [blob[:-1], blob[:20], blob + b"x", b"\1\2\2\0x" * 40]:
        with refused("InvalidCiphertext"):
            kms.decrypt(CiphertextBlob=damaged, **right)
    with refused("IncorrectKey"):
        kms.decrypt(CiphertextBlob=blob, KeyId=create(kms), **right)


def test_its_keys_are_the_named_keys(kms, direct, folder, monkeypatch):
    name = f"{folder}/a:b+c é"
    direct.keys.create(name)
    about = describe(kms, name)
    assert about["Arn"] == f"arn:aws:kms:eu-west-1:000000000000:key/{about['KeyId']}"
    blob = seal(kms, about["Arn"])
    assert direct.keys.decrypt(name, blob[6 + len(name.encode()) :]) == b"4242"
    elsewhere = f"arn:aws-cn:kms:cn-north-1:111122223333:key/{about['KeyId']}"
    assert kms.decrypt(CiphertextBlob=blob, KeyId=elsewhere)["KeyId"] == elsewhere
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "111122223333")
    assert describe(connect("kms"), name)["AWSAccountId"] == "111122223333"
    for missing in [folder, f"alias/{folder}", "arn:aws:s3:::x", "a//b"]:
        with refused("NotFound"):
            seal(kms, missing)


@pytest.mark.parametrize(
    ("asked", "length"),
    [
        ({"KeySpec": "AES_256"}, 32),
        ({"KeySpec": "AES_128"}, 16),
        ({"NumberOfBytes": 1024}, 1024),
    ],
)
def test_data_keys(kms, asked, length):
    context = {"EncryptionContext": {"a": "b"}}
    asked = asked | context | {"KeyId": create(kms)}
    shown, hidden = (
        kms.generate_data_key(**asked),
        kms.generate_data_key_without_plaintext(**asked),
    )
    first, second = (
        kms.decrypt(CiphertextBlob=it["CiphertextBlob"], **context)["Plaintext"]
        for it in (shown, hidden)
    )
    assert shown["Plaintext"] == first != second and "Plaintext" not in hidden
    assert len(first) == len(second) == length
    randoms = {kms.generate_random(NumberOfBytes=length)["Plaintext"] for _ in "ab"}
    assert [len(it) for it in randoms] == [length] * 2


def test_rotating_and_encrypting_anew(kms, direct, folder):
    direct.keys.create(folder)
    old, other = seal(kms, folder), create(kms)
    for _ in range(3):
        kms.rotate_key_on_demand(KeyId=folder)
    assert len(pages(kms, "list_key_rotations", "Rotations", KeyId=folder)) == 3
    assert not kms.get_key_rotation_status(KeyId=folder)["KeyRotationEnabled"]
    newest = direct.keys.rotate(folder)
    new = kms.re_encrypt(CiphertextBlob=old, DestinationKeyId=folder)["CiphertextBlob"]
    direct.keys.retire(folder, below=newest)
    with refused("InvalidCiphertext", "retired"):
        kms.decrypt(CiphertextBlob=old)
    for key in [folder, other]:
        moved = kms.re_encrypt(
            CiphertextBlob=new,
            DestinationKeyId=key,
            DestinationEncryptionContext={"a": "b"},
        )
        opened = kms.decrypt(
            CiphertextBlob=moved["CiphertextBlob"],
            KeyId=key,
            EncryptionContext={"a": "b"},
        )
        assert opened["Plaintext"] == b"4242"


def test_a_keys_states(kms):
    key = create(kms)
    blob = seal(kms, key)
    with refused("KMSInvalidState"):
        kms.cancel_key_deletion(KeyId=key)
    assert describe(kms, key)["Enabled"]
    end = kms.schedule_key_deletion(KeyId=key, PendingWindowInDays=9)["DeletionDate"]
    about = describe(kms, key)
    assert (about["KeyState"], about["DeletionDate"]) == ("PendingDeletion", end)
    assert (end - about["CreationDate"]).days == 9
    for change in [
        kms.enable_key,
        kms.disable_key,
        kms.rotate_key_on_demand,
        kms.schedule_key_deletion,
    ]:
        with refused("KMSInvalidState"):
            change(KeyId=key)
    with refused("KMSInvalidState"):
        seal(kms, key)
    kms.cancel_key_deletion(KeyId=key)
    assert describe(kms, key)["KeyState"] == "Disabled"
    kms.enable_key(KeyId=key)
    assert kms.decrypt(CiphertextBlob=blob)["Plaintext"] == b"4242"
    kms.disable_key(KeyId=key)
    with refused("Disabled"):
        kms.decrypt(CiphertextBlob=blob)


def test_a_retry_makes_no_second_key_or_version(kms):
    before = {it["KeyArn"] for it in pages(kms, "list_keys", "Keys")}
    retrying = connect("kms")
    lose_first_answers(retrying)
    keys = {create(retrying, Description="once") for _ in range(3)}
    assert {it["KeyArn"] for it in pages(kms, "list_keys", "Keys")} - before == keys
    key = keys.pop()
    assert retrying.rotate_key_on_demand(KeyId=key)["ResponseMetadata"]["RetryAttempts"]
    assert len(kms.list_key_rotations(KeyId=key)["Rotations"]) == 1
    assert retrying.schedule_key_deletion(KeyId=key)["PendingWindowInDays"] == 30


@pytest.mark.parametrize(
    ("spec", "algorithm", "how"),
    [
        ("ECC_NIST_P256", "ECDSA_SHA_256", [ec.ECDSA(SHA256())]),
        ("ECC_NIST_EDWARDS25519", "ED25519_SHA_512", []),
    ],
)
def test_signatures(kms, direct, spec, algorithm, how):
    key = create(kms, KeySpec=spec, KeyUsage="SIGN_VERIFY")
    asked = {"KeyId": key, "Message": b"pay 5", "SigningAlgorithm": algorithm}
    signature = kms.sign(**asked)["Signature"]
    public = kms.get_public_key(KeyId=key)
    assert (public["KeySpec"], public["SigningAlgorithms"]) == (spec, [algorithm])
    load_der_public_key(public["PublicKey"]).verify(signature, b"pay 5", *how)
    assert kms.verify(**asked, Signature=signature)["SignatureValid"]
    direct.keys.rotate(key.split("/")[1])
    assert kms.verify(**asked, Signature=signature)["SignatureValid"]
    for wrong in [{"Message": b"pay 6", "Signature": signature}, {"Signature": b"x"}]:
        with refused("KMSInvalidSignature"):
            kms.verify(**asked | wrong)
    with refused("InvalidKeyUsage"):
        kms.sign(
            **asked
            | {
                "SigningAlgorithm": (
                    {"ECDSA_SHA_256", "ED25519_SHA_512"} - {algorithm}
                ).pop()
            }
        )
    with refused("InvalidKeyUsage"):
        seal(kms, key)


def test_macs(kms, direct):
    key = create(kms, KeySpec="HMAC_256", KeyUsage="GENERATE_VERIFY_MAC")
    asked = {"KeyId": key, "Message": b"m", "MacAlgorithm": "HMAC_SHA_256"}
    mac = kms.generate_mac(**asked)["Mac"]
    assert mac == direct.keys.hmac(key.split("/")[1], b"m").data
    assert kms.verify_mac(**asked, Mac=mac)["MacValid"]
    with refused("KMSInvalidMac"):
        kms.verify_mac(**asked, Mac=mac[:-1])
    with refused("InvalidKeyUsage"):
        seal(kms, key)
    with refused("InvalidKeyUsage"):
        kms.generate_mac(**asked | {"KeyId": create(kms)})
    with refused("UnsupportedOperation"):
        kms.get_public_key(KeyId=key)


def test_aliases(kms, cluster, token_file, direct, folder):
    first, second = create(kms), create(kms)
    names = [f"alias/{folder}/{it}" for it in range(5)]
    for name in names:
        kms.create_alias(AliasName=name, TargetKeyId=first)
    alias = names.pop()
    with refused("AlreadyExists"):
        kms.create_alias(AliasName=alias, TargetKeyId=second)
    with refused("Validation", "KeySpec"):
        kms.update_alias(
            AliasName=alias,
            TargetKeyId=create(kms, KeySpec="ECC_NIST_P256", KeyUsage="SIGN_VERIFY"),
        )
    with refused("NotFound", "no alias"):
        kms.disable_key(KeyId=alias)
    with agent_for(
        cluster, "--listen", "127.0.0.1:0", "--token-file", token_file
    ) as url:
        other = connect("kms", endpoint_url=url)
        assert describe(other, alias)["Arn"] == describe(kms, alias)["Arn"] == first
        kms.update_alias(AliasName=alias, TargetKeyId=second)
        assert kms.decrypt(CiphertextBlob=seal(kms, alias))["KeyId"] == second
        wait_until(lambda: describe(other, alias)["Arn"] == second)
    listed = pages(kms, "list_aliases", "Aliases", KeyId=first)
    assert [it["AliasName"] for it in listed] == names
    assert describe(kms, listed[0]["AliasArn"])["Arn"] == first
    assert not direct.keys.names("alias/")
    kms.delete_alias(AliasName=alias)
    with refused("NotFound"):
        seal(kms, alias)
    with refused("NotFound"):
        kms.delete_alias(AliasName=alias)


def test_a_description_and_tags_outlast_other_changes(kms):
    tags = [{"TagKey": it, "TagValue": ""} for it in "abcd"]
    key = create(kms, Description="cards", Tags=tags[:2])
    kms.rotate_key_on_demand(KeyId=key)
    kms.tag_resource(KeyId=key, Tags=tags[2:])
    assert describe(kms, key)["Description"] == "cards"
    kms.update_key_description(KeyId=key, Description="old cards")
    kms.untag_resource(KeyId=key, TagKeys=["a"])
    with refused("LimitExceeded"):
        kms.tag_resource(
            KeyId=key, Tags=[{"TagKey": str(it), "TagValue": ""} for it in range(48)]
        )
    assert pages(kms, "list_resource_tags", "Tags", KeyId=key) == tags[1:]
    assert describe(kms, key)["Description"] == "old cards"


@pytest.fixture
def slashed_key(kms, direct, folder):
    """Its name has what these clients split ARNs at."""
    direct.keys.create(f"{folder}/cards+eu")
    return describe(kms, f"{folder}/cards+eu")["Arn"]


def test_the_encryption_sdk(kms, slashed_key):
    client, data = sdk.EncryptionSDKClient(), b"x" * 100_000
    keys = [slashed_key, create(kms)]
    both = sdk.StrictAwsKmsMasterKeyProvider(key_ids=keys)
    sealed, _ = client.encrypt(
        source=data, key_provider=both, encryption_context={"tenant": "7"}
    )
    kms.rotate_key_on_demand(KeyId=slashed_key)
    each = [sdk.StrictAwsKmsMasterKeyProvider(key_ids=[it]) for it in keys]
    for provider in [*each, sdk.DiscoveryAwsKmsMasterKeyProvider()]:
        assert client.decrypt(source=sealed, key_provider=provider)[0] == data


def test_the_encryption_sdks_of_node_and_python_read_each_other(
    kms, slashed_key, folder
):
    node = shutil.which("node") or pytest.skip("Node is not installed")
    envelope = [node, Path(__file__).parent / "node/envelope.js"]
    client = sdk.EncryptionSDKClient()
    provider = sdk.StrictAwsKmsMasterKeyProvider(key_ids=[slashed_key])
    kms.create_alias(AliasName=f"alias/{folder}", TargetKeyId=slashed_key)
    sealed = run(*envelope, "encrypt", f"alias/{folder}", feed=b"from Node")
    assert client.decrypt(source=sealed, key_provider=provider)[0] == b"from Node"
    sealed, _ = client.encrypt(source=b"from Python", key_provider=provider)
    assert run(*envelope, "decrypt", slashed_key, feed=sealed) == b"from Python"
    assert run(*envelope, "decrypt", feed=sealed) == b"from Python"


def test_sops(kms, slashed_key, tmp_path):
    sops = shutil.which("sops") or pytest.skip("sops is not installed")
    file = tmp_path / "secrets.json"
    file.write_text('{"password": "hunter2"}')
    run(
        sops,
        "--encrypt",
        "--in-place",
        "--kms",
        slashed_key,
        "--encryption-context",
        "a:b,c:d",
        file,
    )
    assert "hunter2" not in file.read_text()
    kms.rotate_key_on_demand(KeyId=slashed_key)
    assert json.loads(run(sops, "--decrypt", file)) == {"password": "hunter2"}


def test_a_key_rotates_on_a_period(kms, direct):
    key = kms.create_key()["KeyMetadata"]
    named = {"KeyId": key["KeyId"]}
    kms.enable_key_rotation(**named, RotationPeriodInDays=90)
    status = kms.get_key_rotation_status(**named)
    assert status["KeyRotationEnabled"] and status["RotationPeriodInDays"] == 90
    assert (status["NextRotationDate"] - key["CreationDate"]).days == 90
    assert direct.keys.describe(key["KeyId"])["rotation_period"] == 90 * 86_400

    direct.keys.rotate_every(key["KeyId"], 1)
    wait_until(lambda: kms.list_key_rotations(**named)["Rotations"])
    first = kms.list_key_rotations(**named)["Rotations"][0]
    assert first["RotationType"] == "AUTOMATIC"
    kms.disable_key_rotation(**named)
    assert not kms.get_key_rotation_status(**named)["KeyRotationEnabled"]


def test_a_key_under_a_new_name_opens_its_blobs(kms, cluster, folder):
    new = f"{folder}-restored"
    import_as(cluster, folder, new)
    blob = {"CiphertextBlob": seal(kms, folder)}
    assert kms.decrypt(KeyId=new, **blob)["Plaintext"] == b"4242"
    for to in new, create(kms):
        moved = kms.re_encrypt(SourceKeyId=new, DestinationKeyId=to, **blob)
        opened = kms.decrypt(CiphertextBlob=moved["CiphertextBlob"])
        assert (opened["KeyId"], opened["Plaintext"]) == (moved["KeyId"], b"4242")
    with refused("IncorrectKey"):
        kms.re_encrypt(SourceKeyId=to, DestinationKeyId=to, **blob)


def test_a_key_opens_the_blobs_of_its_restored_copy(
    kms, direct, cluster, folder, tmp_path
):
    direct.keys.create(folder)
    admin(cluster, f"backup --out {tmp_path}/b")
    admin(cluster, f"restore {tmp_path}/b --app demo --key {folder} --as copy-{folder}")
    blob = bytearray(seal(kms, f"copy-{folder}"))
    assert kms.decrypt(KeyId=folder, CiphertextBlob=bytes(blob))["Plaintext"] == b"4242"
    blob[7] ^= 1
    with refused("IncorrectKey"):
        kms.decrypt(KeyId=folder, CiphertextBlob=bytes(blob))


def refuses_an_altered_name(kms, key):
    blob = bytearray(seal(kms, key))
    blob[7] ^= 1
    with refused("IncorrectKey"):
        kms.decrypt(KeyId=key, CiphertextBlob=bytes(blob))


def test_a_blob_with_an_altered_name_does_not_open(kms):
    refuses_an_altered_name(kms, create(kms))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a known issue")
def test_known_issue_a_blob_with_an_altered_name_opens_with_an_imported_key(
    kms, cluster, folder
):
    import_as(cluster, f"abc{folder}")
    refuses_an_altered_name(kms, f"abc{folder}")


def test_a_retired_versions_mac_is_not_called_false(kms, direct, folder):
    direct.keys.create(folder, kind="hmac")
    asked = {"KeyId": folder, "Message": b"m", "MacAlgorithm": "HMAC_SHA_256"}
    mac = kms.generate_mac(**asked)["Mac"]
    direct.keys.retire(folder, below=direct.keys.rotate(folder))
    with refused("KMSInvalidState", "retired"):
        kms.verify_mac(Mac=mac, **asked)
