"""Counts what each call of each protocol waits for: quorum checks and writes. Across regions each is a round trip.

The agent saves some by what it remembers of keys and secrets, so the last tests make that wrong.
"""

import itertools
import json
import re
import subprocess
import time
import uuid

import hvac
import pytest
import requests
from aws import connect, refused
from conftest import KEDGE, PATIENCE, agent_for, running, wait_until
from keys import b64, run
from test_kubernetes_kms import call as grpc
from test_kubernetes_kms import message

from testing.secret_lives import vault_port

pytest_plugins = ["aws"]

DATA = b64(b"4242")
# A lease's renewal may fall into one try, and requests that are sent together may miss each other's check.
TRIES = 40


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    options = ["--nodes=3", "--vault-ports", "--dir", folder]
    with running(KEDGE, "dev", *options, stdout=subprocess.DEVNULL) as dev:
        wait_until(lambda: (folder / "cluster.json").exists() or dev.poll() is not None)
        cluster = json.loads((folder / "cluster.json").read_text())
        for order in [
            vault_port.trusting_words(folder),
            ["vault", "open"],
        ]:
            run(KEDGE, "--profile", cluster["admin"], *order)
        yield cluster


def waits_so_far(cluster):
    pages = "".join(
        requests.get(f"{it['metrics']}/metrics", timeout=PATIENCE).text
        for it in cluster["nodes"]
    )
    counts = re.findall(r"(?m)^kedge_(?:confirm|write)_seconds_count (\d+)", pages)
    assert len(counts) == 2 * len(cluster["nodes"])
    return sum(map(int, counts))


def check_waits(cluster, calls):
    """Each call comes with its number of waits, and with what must be done before each try."""

    def fewest(wanted, call, prepare=lambda: None):
        counts = []
        while len(counts) < TRIES and wanted not in counts[1:]:
            prepare()
            before = waits_so_far(cluster)
            call()
            counts.append(waits_so_far(cluster) - before)
        return min(counts[1:])

    found = {name: fewest(*it) for name, it in calls.items()}
    assert found == {name: it[0] for name, it in calls.items()}


def native_calls(client, name):
    client.put(name, "value")
    client.keys.create(aes := f"{name}/aes")
    client.keys.create(p256 := f"{name}/p256", "p256")
    sealed = client.keys.encrypt(aes, b"4242")
    mac, signature = client.keys.hmac(aes, b"4242"), client.keys.sign(p256, b"4242")
    return {
        "derive": (0, lambda: client.derive(name)),
        "get": (1, lambda: client.get(name)),
        "read": (1, lambda: client.read([name, f"{name}/none"])),
        "list": (1, lambda: client.list(name)),
        "history": (1, lambda: client.history(name)),
        "put": (1, lambda: client.put(name, uuid.uuid4().hex)),
        "delete": (1, lambda: client.delete(name), lambda: client.put(name, "x")),
        "encrypt": (0, lambda: client.keys.encrypt(aes, b"4242")),
        "data key": (0, lambda: client.keys.data_key(aes)),
        "decrypt": (1, lambda: client.keys.decrypt(aes, sealed)),
        "rewrap": (1, lambda: client.keys.rewrap(aes, sealed)),
        "hmac": (1, lambda: client.keys.hmac(aes, b"4242")),
        "check hmac": (
            1,
            lambda: client.keys.check_hmac(aes, b"4242", mac.data, mac.version),
        ),
        "sign": (1, lambda: client.keys.sign(p256, b"4242")),
        "verify": (
            0,
            lambda: client.keys.verify(
                p256, b"4242", signature.data, signature.version
            ),
        ),
        # It reads the key's kind first.
        "rotate": (2, lambda: client.keys.rotate(aes)),
    }


@pytest.mark.parametrize("client", ["socket"], indirect=True)
def test_kedges_own_calls(cluster, client, folder):
    check_waits(cluster, native_calls(client, folder))


def test_plain_calls_at_a_node(cluster, direct, folder):
    """This client tells its time with derives and writes, and not with a key's use."""
    calls = native_calls(direct, folder)
    for name in ("encrypt", "data key", "verify"):
        calls[name] = (1, calls[name][1])
    check_waits(cluster, calls)


def vault_reads(vault, owner, name):
    kv, transit = vault.secrets.kv.v2, vault.secrets.transit
    owner.secrets.kv.v2.create_or_update_secret(f"{name}/db", {"a": "b"})
    kinds = {"aes": "aes256-gcm96", "p256": "ecdsa-p256", "rsa": "rsa-2048"}
    for key, kind in {**kinds, "ed": "ed25519"}.items():
        owner.secrets.transit.create_key(f"{name}-{key}", key_type=kind)

    def use(op, key, **data):
        return vault.write_data(f"transit/{op}/{name}-{key}", data=data)["data"]

    def proofs(key):
        signature = use("sign", key, input=DATA)["signature"]

        def verify(data):
            verdict = use("verify", key, input=data, signature=signature)["valid"]
            assert verdict == (data == DATA)

        calls = {
            f"sign {key}": (1, lambda: use("sign", key, input=DATA)),
            f"verify {key}": (0, lambda: verify(DATA)),
        }
        if key != "rsa":
            calls[f"verify a false {key}"] = (0, lambda: verify(b64(b"other")))
        return calls

    sealed = use("encrypt", "aes", plaintext=DATA)["ciphertext"]
    mac, oaep = use("hmac", "aes", input=DATA)["hmac"], {"padding_scheme": "oaep"}
    wrapped = use("encrypt", "rsa", plaintext=DATA, **oaep)["ciphertext"]
    return {
        "read": (1, lambda: vault.read(f"secret/data/{name}/db")["data"]),
        "metadata": (1, lambda: kv.read_secret_metadata(f"{name}/db")),
        "list": (1, lambda: kv.list_secrets(name)),
        "key": (1, lambda: transit.read_key(f"{name}-p256")),
        "encrypt": (0, lambda: use("encrypt", "aes", plaintext=DATA)),
        "encrypt rsa": (0, lambda: use("encrypt", "rsa", plaintext=DATA, **oaep)),
        "data key": (0, lambda: use("datakey/plaintext", "aes")),
        "decrypt": (1, lambda: use("decrypt", "aes", ciphertext=sealed)),
        "decrypt rsa": (1, lambda: use("decrypt", "rsa", ciphertext=wrapped, **oaep)),
        "rewrap": (1, lambda: use("rewrap", "aes", ciphertext=sealed)),
        "hmac": (1, lambda: use("hmac", "aes", input=DATA)),
        "verify hmac": (1, lambda: use("verify", "aes", input=DATA, hmac=mac)),
        **proofs("p256"),
        **proofs("ed"),
        **proofs("rsa"),
    }


def test_vaults_calls(cluster, agent, folder):
    kv, numbers, count = agent.secrets.kv.v2, {}, itertools.count()

    def write(name, field="a", is_edit=False):
        name, document = f"{folder}/{name}", {field: str(next(count))}
        cas = numbers.get(name, 0) if is_edit else None
        written = kv.create_or_update_secret(name, document, cas=cas)["data"]
        numbers[name] = written["version"]
        return written["custom_metadata"]

    def write_labelled():
        assert write("labelled") == {"a": "b"}

    def patch():
        body = {"data": {"a": str(next(count))}}
        agent.adapter.request("PATCH", f"/v1/secret/data/{folder}/db", json=body)

    kv.update_metadata(f"{folder}/labelled", custom_metadata={"a": "b"})
    calls = {
        **vault_reads(agent, agent, folder),
        "write": (1, lambda: write("a")),
        "write with cas": (1, lambda: write("b", is_edit=True)),
        "write of `value`": (1, lambda: write("c", "value")),
        # Its read goes beside it.
        "write with metadata": (2, write_labelled),
        "delete": (1, lambda: kv.delete_latest_version_of_secret(f"{folder}/a")),
        "undelete": (1, lambda: kv.undelete_secret_versions(f"{folder}/a", [1])),
        "patch": (2, patch),
    }
    check_waits(cluster, calls)


def test_calls_at_vaults_port(cluster, agent, folder):
    """Each request's one check comes before the node decrypts it."""
    port = hvac.Client(cluster["nodes"][0]["vault_url"], verify=cluster["ca"])
    port.session.trust_env = False
    port.auth.jwt.jwt_login(
        "demo", vault_port.proof_for("demo"), path=vault_port.ISSUER
    )
    calls = vault_reads(port, agent, folder)
    check_waits(cluster, {name: (1, it[1]) for name, it in calls.items()})


def test_secrets_managers_calls(cluster, aws_settings, folder):
    secrets, one = connect("secretsmanager"), {"SecretId": f"{folder}/a"}
    names = [f"{folder}/{it}" for it in "ab"]
    for name in names:
        secrets.create_secret(Name=name, SecretString="first")
    value = lambda: {**one, "SecretString": uuid.uuid4().hex}
    tags = [{"Key": "a", "Value": "b"}]
    calls = {
        "get": (1, lambda: secrets.get_secret_value(**one)),
        "batch": (1, lambda: secrets.batch_get_secret_value(SecretIdList=names)),
        "describe": (1, lambda: secrets.describe_secret(**one)),
        "versions": (1, lambda: secrets.list_secret_version_ids(**one)),
        "put": (1, lambda: secrets.put_secret_value(**value())),
        "update": (1, lambda: secrets.update_secret(**value())),
        "pending": (
            2,
            lambda: secrets.put_secret_value(**value(), VersionStages=["p"]),
        ),
        "tag": (2, lambda: secrets.tag_resource(**one, Tags=tags)),
    }
    check_waits(cluster, calls)


def test_kms_calls(cluster, kms, folder):
    def key(spec, usage):
        made = kms.create_key(KeySpec=spec, KeyUsage=usage)
        return {"KeyId": made["KeyMetadata"]["KeyId"]}

    aes, data = key("SYMMETRIC_DEFAULT", "ENCRYPT_DECRYPT"), {"Plaintext": b"4242"}
    kms.create_alias(AliasName=f"alias/{folder}", TargetKeyId=aes["KeyId"])
    rsa = key("RSA_2048", "ENCRYPT_DECRYPT")
    rsa["EncryptionAlgorithm"] = "RSAES_OAEP_SHA_256"
    signed = key("ECC_NIST_P256", "SIGN_VERIFY")
    signed |= {"Message": b"4242", "SigningAlgorithm": "ECDSA_SHA_256"}
    maced = key("HMAC_256", "GENERATE_VERIFY_MAC")
    maced |= {"Message": b"4242", "MacAlgorithm": "HMAC_SHA_256"}
    sealed, wrapped = (
        {"CiphertextBlob": kms.encrypt(**it, **data)["CiphertextBlob"]}
        for it in (aes, rsa)
    )
    signature, mac = kms.sign(**signed)["Signature"], kms.generate_mac(**maced)["Mac"]
    calls = {
        "encrypt": (0, lambda: kms.encrypt(**aes, **data)),
        "by alias": (0, lambda: kms.encrypt(KeyId=f"alias/{folder}", **data)),
        "encrypt rsa": (0, lambda: kms.encrypt(**rsa, **data)),
        "data key": (0, lambda: kms.generate_data_key(**aes, KeySpec="AES_256")),
        "decrypt": (1, lambda: kms.decrypt(**sealed)),
        "decrypt rsa": (1, lambda: kms.decrypt(**rsa, **wrapped)),
        "again": (1, lambda: kms.re_encrypt(**sealed, DestinationKeyId=aes["KeyId"])),
        "sign": (1, lambda: kms.sign(**signed)),
        "verify": (0, lambda: kms.verify(**signed, Signature=signature)),
        "mac": (1, lambda: kms.generate_mac(**maced)),
        "verify mac": (1, lambda: kms.verify_mac(**maced, Mac=mac)),
        "describe": (1, lambda: kms.describe_key(**aes)),
        "public key": (1, lambda: kms.get_public_key(KeyId=signed["KeyId"])),
    }
    check_waits(cluster, calls)


def test_kubernetes_calls(cluster, direct, tmp_path, folder):
    direct.keys.create(folder)
    options = ["--kubernetes-socket", tmp_path / "kms", "--kubernetes-key", folder]
    with agent_for(cluster, *options) as url:

        def ask(method, **fields):
            status, answer = grpc(url, method, message(**fields))
            assert status == 0, answer
            return answer[7 : 7 + answer[6]]

        sealed, key_id = ask("Encrypt", data=b"4242"), f"kedge:1:1:{folder}".encode()
        calls = {
            # The API server refuses an older version than the status has named.
            "encrypt": (1, lambda: ask("Encrypt", data=b"4242")),
            "decrypt": (1, lambda: ask("Decrypt", data=sealed, key_id=key_id)),
        }
        check_waits(cluster, calls)


def test_kms_verifies_with_a_version_that_came_since(cluster, kms, direct):
    made = kms.create_key(KeySpec="HMAC_256", KeyUsage="GENERATE_VERIFY_MAC")
    name = made["KeyMetadata"]["KeyId"]
    asked = {"KeyId": name, "Message": b"4242", "MacAlgorithm": "HMAC_SHA_256"}
    macs = []
    for _ in range(3):
        macs.append(kms.generate_mac(**asked)["Mac"])
        assert all(kms.verify_mac(**asked, Mac=it)["MacValid"] for it in macs[::-1])
        with refused("KMSInvalidMac"):
            kms.verify_mac(**asked, Mac=bytes(32))
        direct.keys.rotate(name)
    direct.keys.disable(name)
    with refused("Disabled"):
        kms.verify_mac(**asked, Mac=macs[-1])


def test_puts_in_a_row_leave_what_single_ones_would(aws_settings, direct, folder):
    secrets, one, tokens = connect("secretsmanager"), {"SecretId": folder}, []

    def put(token):
        asked = {"ClientRequestToken": token, "SecretString": token}
        return secrets.put_secret_value(**one, **asked)["VersionStages"]

    secrets.create_secret(Name=folder, SecretString="first")
    began = time.time()
    for number in range(28):
        tokens.append(str(uuid.uuid4()))
        assert put(tokens[-1]) == ["AWSCURRENT"]
        if number == 13:
            direct.put(folder, "another writer's")
        elif number == 22:
            assert put(tokens[-2]) == ["AWSPREVIOUS"]
    listed = secrets.list_secret_version_ids(**one, IncludeDeprecated=True)["Versions"]
    stages = {it["VersionId"]: it.get("VersionStages") for it in listed}
    newest = {tokens[-1]: ["AWSCURRENT"], tokens[-2]: ["AWSPREVIOUS"]}
    assert stages == dict.fromkeys(tokens[-10:]) | newest
    assert all(abs(it["CreatedDate"].timestamp() - began) < PATIENCE for it in listed)
    for token in stages:
        assert secrets.get_secret_value(**one, VersionId=token)["SecretString"] == token
