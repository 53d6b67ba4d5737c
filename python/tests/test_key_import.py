"""Keys from a real Vault's backups, and from files that another library wrote."""

import base64
import hashlib
import hmac
import json
import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest
import requests
from conftest import KEDGE, PATIENCE, ROOT, reserved_port, wait_until
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, PrivateFormat
from hvac.exceptions import InvalidPath, InvalidRequest, VaultError
from keys import Key, b64, run

pytest_plugins = ["keys"]


@pytest.mark.parametrize("derived", [False, True])
@pytest.mark.parametrize("kind", ["aes256-gcm96", "aes128-gcm96", "chacha20-poly1305"])
def test_each_side_opens_the_others_ciphertexts(there, here, kind, derived):
    there.create(type=kind, derived=derived)
    context, associated = {"context": b64(b"7")}, {"associated_data": b64(b"card")}
    extras = [context, context | associated] + ([] if derived else [{}, associated])
    sealed = []
    for data in (b"", b"4242", os.urandom(65536)):
        sealed += [(there.encrypt(data, **it), data, it) for it in extras]
        there.rotate()
    here.ask("restore", backup=there.backup())
    for field in ("type", "derived", "keys", "latest_version"):
        assert here.read()[field] == there.read()[field]
    assert here.read()["imported_key"]

    for old, data, extra in sealed:
        assert here.decrypt(old, **extra) == data
        new = here.ask("rewrap", ciphertext=old, **extra)["ciphertext"]
        assert (new[:9], there.decrypt(new, **extra)) == ("vault:v4:", data)
    data_key = here.ask("datakey/plaintext", **context)
    assert (
        b64(there.decrypt(data_key["ciphertext"], **context)) == data_key["plaintext"]
    )

    old, _, extra = sealed[1]
    wrong = [(old, context), (old.replace("v1", "v2", 1), extra), (old[:-4], extra)]
    wrong += [(old, associated), (old, extra | {"context": b64(b"8")})] * derived
    for text, extra in wrong:
        with pytest.raises(InvalidRequest):
            here.decrypt(text, **extra)

    here.rotate()
    newest = here.read()["latest_version"]
    assert newest > 1004
    for old, data, extra in sealed:
        new = here.ask("rewrap", ciphertext=old, **extra)["ciphertext"]
        assert new.startswith(f"vault:v{newest}:")
        assert here.decrypt(new, **extra) == data


def test_a_field_that_vault_passes_over_changes_no_proof(there, here):
    there.create(type="ecdsa-p256")
    there.rotate()
    here.ask("restore", backup=there.backup())
    message, refused = {"input": b64(b"pay 5")}, set()
    for section, proof in ("hmac", "hmac"), ("sign", "signature"):
        for older, newer in (512, 0), (0, 512), (512, 384), (256, 0), (0, 256):
            hashes = {"algorithm": older, "hash_algorithm": newer}
            asked = message | {k: f"sha2-{v}" for k, v in hashes.items() if v}
            try:
                made = [it.ask(section, **asked)[proof] for it in (there, here)]
            except InvalidRequest as refusal:
                assert "passes over" in str(refusal)
                refused.add((section, older, newer))
                continue
            checks = [asked | {proof: it} for it in made]
            verdicts = [by.ask("verify", **it) for by in (there, here) for it in checks]
            assert verdicts == [{"valid": True}] * 4
        batch = here.ask(section, batch_input=[message | {"key_version": "1"}])
        assert "`key_version`" in batch["batch_results"][0]["error"]
    assert refused == {("hmac", 0, 512), ("hmac", 512, 384), ("sign", 512, 0)}
    asked = message | {"algorithm": "sha2-512"}
    with pytest.raises(InvalidRequest, match="`algorithm`"):
        here.ask("verify", signature=there.ask("sign", **asked)["signature"], **asked)


@pytest.mark.parametrize("kind", ["aes256-gcm96", "rsa-2048"])
def test_later_versions_ignore_a_context_as_vault_does(there, here, kind):
    there.create(type=kind)
    contexts = [{}, {"context": b64(b"7")}]
    here.ask("restore", backup=there.backup())
    here.ask("keys", "/config", deletion_allowed=True)
    for key in there, here:
        sealed = key.encrypt(b"4242")
        for context in contexts:
            key.rotate()
            sealed = key.ask("rewrap", ciphertext=sealed, **context)["ciphertext"]
            assert [key.decrypt(sealed, **it) for it in contexts] == [b"4242"] * 2


def test_a_derived_key_stays_one_after_a_rotation(there, here):
    there.create(derived=True)
    here.ask("restore", backup=there.backup())
    here.rotate()
    assert here.read()["derived"]
    with pytest.raises(InvalidRequest, match="context"):
        here.encrypt(b"4242")
    with pytest.raises(InvalidRequest):
        here.decrypt(here.encrypt(b"4242", context=b64(b"7")), context=b64(b"8"))


def test_a_large_ciphertext_from_elsewhere_opens_also_after_a_rewrap(keys, here):
    key, nonce, data = os.urandom(32), os.urandom(12), os.urandom(1_000_000)
    keys("import", "--aes=-", "--encoding=raw", feed=key)
    here.rotate()
    seal = lambda it: "vault:v1:" + b64(nonce + AESGCM(key).encrypt(nonce, it, None))
    new = here.ask("rewrap", ciphertext=seal(data))["ciphertext"]
    assert here.decrypt(seal(data)) == here.decrypt(new) == data
    with pytest.raises(VaultError, match="1,000,000"):
        here.ask("rewrap", ciphertext=seal(data + b"x"))


def test_a_check_takes_a_missing_version_1_for_the_first_and_gives_no_false(
    there, here
):
    there.create(type="ed25519")
    message = {"input": b64(b"release")}
    lost = there.ask("sign", **message)["signature"]
    there.rotate()
    there.ask("keys", "/config", min_decryption_version=2, min_encryption_version=2)
    there.ask("keys", "/trim", min_available_version=2)
    here.ask("restore", backup=there.backup())
    assumed = here.ask("sign", **message)["signature"].replace("v2", "v1", 1)
    assert here.ask("verify", signature=assumed, **message)["valid"]
    with pytest.raises(InvalidRequest, match="no version 1"):
        here.ask("verify", signature=lost, **message)


def test_a_refused_hash_field_names_the_one_that_is_heeded(here):
    here.ask("keys", type="ecdsa-p256")
    fields = ["algorithm", "hash_algorithm"]
    for section, (given, heeded) in ("sign", fields), ("hmac", fields[::-1]):
        with pytest.raises(InvalidRequest, match=f"rename it `{heeded}`"):
            here.ask(section, input=b64(b"m"), **{given: "sha2-512"})


def test_a_version_beside_a_batch_encrypts_nothing(here):
    sealed = {"ciphertext": here.encrypt(b"4242")}
    here.rotate()
    for section, item in ("encrypt", {"plaintext": b64(b"4242")}), ("rewrap", sealed):
        with pytest.raises(InvalidRequest, match="each item"):
            here.ask(section, batch_input=[item], key_version=1)
        made = here.ask(section, batch_input=[item | {"key_version": 1}])
        assert made["batch_results"][0]["key_version"] == 1


def test_a_large_ciphertext_opens_over_http(keys, cluster, folder):
    key, nonce, data = os.urandom(32), os.urandom(12), os.urandom(1_000_000)
    keys("import", "--aes=-", "--encoding=raw", feed=key)
    sealed = b"\2\0\0\0\1" + nonce + AESGCM(key).encrypt(nonce, data, None)
    answer = requests.post(
        f"{cluster['nodes'][0]['url']}/v1/use",
        json={"op": "decrypt", "key": folder, "data": b64(sealed)},
        cert=cluster["apps"]["demo"]["pem"],
        verify=cluster["ca"],
        timeout=PATIENCE,
    )
    assert answer.status_code == 200
    assert answer.json()["data"] == b64(data)


def test_an_import_says_that_trimmed_versions_are_in_use(there, here, keys):
    there.create()
    here.ask("restore", backup=there.backup())
    there.rotate()
    here.ask("restore", backup=there.backup(), force=True)
    there.ask("keys", "/config", min_decryption_version=2, min_encryption_version=2)
    there.ask("keys", "/trim", min_available_version=2)
    with pytest.raises(InvalidRequest, match="retire --below 2"):
        here.ask("restore", backup=there.backup(), force=True)
    backup = there.backup().encode()
    assert "retire --below 2" in keys("import", "--vault-backup=-", feed=backup, code=4)
    keys("retire", "--below=2")
    keys("import", "--vault-backup=-", feed=backup)


def test_an_import_says_what_stays_retired(there, here, keys):
    there.create()
    sealed = there.encrypt(b"4242")
    there.rotate()
    for least, code in (2, 0), (1, 4):
        there.ask("keys", "/config", min_decryption_version=least)
        backup = there.backup().encode()
        said = keys("import", "--vault-backup=-", feed=backup, code=code)
    assert "retire --below 1" in said
    keys("retire", "--below=1")
    keys("import", "--vault-backup=-", feed=backup)
    assert here.decrypt(sealed) == b"4242"


@pytest.mark.parametrize("kind", ["ed25519", "ecdsa-p256", "hmac", "aes256-gcm96"])
def test_hmacs_match_and_each_side_verifies_the_others_signatures(there, here, kind):
    there.create(type=kind, **({"key_size": 100} if kind == "hmac" else {}))
    there.rotate()
    here.vault.secrets.transit.restore_key(there.backup())
    for version in (1, 2):
        asked = {"input": b64(b"pay 5"), "key_version": version}
        proofs = [(here, there.ask("hmac", **asked))]
        assert here.ask("hmac", **asked) == proofs[0][1]
        if kind in ("ed25519", "ecdsa-p256"):
            shown = (it.read()["keys"][str(version)] for it in (here, there))
            assert len({it["public_key"] for it in shown}) == 1
            for signer, checker in ((there, here), (here, there)):
                signature = signer.ask("sign", **asked)["signature"]
                proofs.append((checker, {"signature": signature}))
        for checker, proof in proofs:
            assert checker.ask("verify", input=b64(b"pay 5"), **proof)["valid"]
            assert not checker.ask("verify", input=b64(b"pay 6"), **proof)["valid"]


@pytest.mark.parametrize("oldest", [1, 3])
def test_retired_versions_come_retired_and_trimmed_ones_leave_their_numbers(
    there, here, oldest
):
    there.create()
    sealed = {}
    for version in range(1, 21):
        sealed[version] = there.encrypt(b"%d" % version)
        there.rotate()
    least = {"min_decryption_version": 12, "min_encryption_version": 12}
    there.ask("keys", "/config", deletion_allowed=True, **least)
    if oldest > 1:
        there.ask("keys", "/trim", min_available_version=oldest)
    here.ask("restore", backup=there.backup())
    for field in ("keys", "min_decryption_version", "deletion_allowed"):
        assert here.read()[field] == there.read()[field]
    with pytest.raises(InvalidRequest, match="retired"):
        here.decrypt(sealed[11])
    here.ask("keys", "/config", min_decryption_version=oldest)
    for version in range(oldest, 21):
        assert here.decrypt(sealed[version]) == b"%d" % version


def test_a_later_backup_adds_versions_and_nothing_replaces_one(there, here):
    there.create()
    first = there.backup()
    here.ask("restore", backup=first)
    there.rotate()
    with pytest.raises(InvalidRequest, match="already exists"):
        here.ask("restore", backup=there.backup())
    for backup in (there.backup(), there.backup(), first):
        here.ask("restore", backup=backup, force=True)
        assert here.decrypt(there.encrypt(b"2")) == b"2"

    here.rotate()
    there.rotate()
    own, other = here.encrypt(b"3"), Key(there.vault, there.name + "-other")
    other.create()
    for backup in (there.backup(), other.backup()):
        with pytest.raises(InvalidRequest, match="replaces nothing"):
            here.ask("restore", backup=backup, force=True)
    assert here.decrypt(own) == b"3"


def test_a_thousand_versions_fit_and_no_more(there, here, keys):
    there.create()
    sealed, backup = there.encrypt(b"x"), json.loads(base64.b64decode(there.backup()))
    policy, first = backup["policy"], backup["policy"]["keys"]["1"]

    def grown(count):
        policy["latest_version"] = count
        policy["keys"] = {str(it + 1): first for it in range(count)}
        return b64(json.dumps(backup).encode()).encode()

    assert "1,000" in keys("import", "--vault-backup=-", feed=grown(1001), code=1)
    keys("import", "--vault-backup=-", feed=grown(1000))
    assert here.decrypt(sealed.replace("v1", "v1000", 1)) == b"x"


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"type": "ecdsa-p521"}, "type of key"),
        ({"type": "ed25519", "derived": True}, "derived"),
        ({"derived": True, "convergent_encryption": True}, "convergent"),
        ({"auto_rotate_period": "24h"}, "auto_rotate_period"),
    ],
)
def test_a_key_that_would_work_differently_is_refused(there, here, options, cause):
    there.create(**options)
    with pytest.raises(InvalidRequest, match=cause):
        here.ask("restore", backup=there.backup())
    with pytest.raises(InvalidPath):
        here.read()


@pytest.mark.parametrize("size", [16, 32])
def test_an_aes_key_is_the_same_in_any_encoding_and_opens_plain_gcm(keys, size):
    key, nonce = os.urandom(size), os.urandom(12)
    for encoding, file in [
        ("raw", key),
        ("hex", f"\ufeff {key.hex().upper()}\r\n".encode()),
        ("base64", f"{b64(key)}\r\n".encode("utf-16")),
        ("base64", base64.urlsafe_b64encode(key).rstrip(b"=")),
    ]:
        shown = keys("import", "--aes=-", "--encoding", encoding, feed=file)
        assert f"imported as aes{8 * size}" in shown
    sealed = b"\2\0\0\0\1" + nonce + AESGCM(key).encrypt(nonce, b"4242", b"card")
    assert (
        keys("decrypt", "--associated-data=card", feed=b64(sealed).encode()) == "4242"
    )
    keys("rotate")
    versions = json.loads(keys("show", "--json"))["versions"]
    assert [it["imported"] for it in versions] == [False, True]


def test_a_disabled_key_shows_no_public_key(keys, here):
    here.ask("keys", type="ecdsa-p256")
    for change, is_shown in ("disable", False), ("enable", True):
        keys(change)
        assert ("PUBLIC KEY" in str(here.read())) == is_shown


def test_an_hmac_key(keys):
    key = b"whsec_0123456789abcdef"
    keys("import", "--hmac=-", "--encoding=raw", feed=key)
    expected = b64(hmac.digest(key, b"m", hashlib.sha256))
    assert keys("hmac", feed=b"m") == f"1:{expected}\n"


def written(key, encoding=Encoding.PEM, form=PrivateFormat.PKCS8, password=None):
    locked = password and serialization.BestAvailableEncryption(password)
    return key.private_bytes(encoding, form, locked or serialization.NoEncryption())


@pytest.mark.parametrize("is_p256", [False, True])
def test_a_private_key_is_the_same_in_any_form_and_signs(keys, here, is_p256):
    if is_p256:
        key, how = ec.generate_private_key(ec.SECP256R1()), [ec.ECDSA(SHA256())]
        keys(
            "import",
            "--pkcs8=-",
            feed=written(key, form=PrivateFormat.TraditionalOpenSSL),
        )
        for form in (["-no_public"], ["-conv_form", "compressed"]):
            keys(
                "import",
                "--pkcs8=-",
                feed=run("openssl", "ec", *form, feed=written(key)),
            )
    else:
        key, how = ed25519.Ed25519PrivateKey.generate(), []
    pasted = b"\xef\xbb\xbf" + written(key).replace(b"\n", b"\r\n  ")
    for file in (written(key), written(key, Encoding.DER), pasted):
        keys("import", "--pkcs8=-", feed=file)
    signature = here.ask("sign", input=b64(b"m"))["signature"]
    key.public_key().verify(base64.b64decode(signature[9:]), b"m", *how)


def test_a_bad_file_is_refused_with_its_cause_and_never_quoted(keys):
    key = ed25519.Ed25519PrivateKey.generate()
    for options, file, cause in [
        ("--aes=- --encoding=raw", b"q" * 32 + b"\n", "has 33"),
        ("--aes=- --encoding=hex", b"q" * 32, "not hex"),
        ("--hmac=- --encoding=raw", b"q" * 32 + b"\n", "line end"),
        ("--hmac=- --encoding=raw", b"q" * 15, "16 to"),
        ("--pkcs8=-", written(key, password=b"p"), "encrypted"),
        ("--pkcs8=-", written(key) * 2, "several"),
        ("--pkcs8=-", written(key)[:-40], "cut short"),
        ("--pkcs8=-", written(rsa.generate_private_key(65537, 1024)), "2,048"),
        ("--pkcs8=-", written(ec.generate_private_key(ec.SECP256K1())), "P-384"),
        ("--vault-backup=-", b64(b'{"policy": "qqqqqqqq"}').encode(), "whole backup"),
    ]:
        said = keys("import", *options.split(), feed=file, code=1)
        assert cause in said and "qqq" not in said
    keys("show", code=3)


def test_an_import_is_audited_and_no_log_or_answer_has_the_key(there, here, cluster):
    there.create()
    backup = there.backup()
    here.ask("restore", backup=backup)
    for section in ("backup", "export/encryption-key", "export/hmac-key"):
        with pytest.raises(InvalidRequest, match="never exported"):
            here.read(section)
    assert not here.read()["exportable"]
    root = Path(cluster["apps"]["demo"]["profile"]).parents[1]
    find = [KEDGE, "--profile", root / "cluster/admin.toml", "audit", "find"]
    find += ["--name", here.name, *(it["data"] for it in cluster["nodes"])]
    found = lambda: subprocess.run(find, capture_output=True, check=False).stdout
    wait_until(lambda: b"key_import" in found())

    text = json.loads(base64.b64decode(backup))["policy"]["keys"]["1"]["key"]
    key = base64.b64decode(text)
    forms = [key, text.encode(), key.hex().encode(), str([*key]).encode()]
    files = [it.read_bytes() for it in root.rglob("*.log")]
    assert files
    for content in [found(), json.dumps(here.read()).encode(), *files]:
        assert not any(it in content for it in forms)


def test_the_page_moves_secrets_a_key_and_a_sops_file(there, cluster, tmp_path):
    shutil.which("sops") or pytest.skip("sops is not installed")
    page = (ROOT / "docs/use/vault.md").read_text()
    steps = "".join(re.findall("```sh\n(.*?)```", page, re.DOTALL))
    port = reserved_port()
    addresses = {
        "https://vault.example.com:8200": there.vault.url,
        "127.0.0.1:8200": f"127.0.0.1:{port}",
    }
    steps = re.sub("|".join(addresses), lambda it: addresses[it[0]], steps)
    assert "example.com" not in steps
    program = shlex.join([KEDGE, "--profile", cluster["apps"]["other"]["profile"]])
    script = f"""
        kedge() {{ setpriv --pdeathsig TERM {program} "$@" >&2; }}
        sleep() {{ until (: </dev/tcp/127.0.0.1/{port}) 2>/dev/null; do command sleep 0.1; done; }}
        trap 'kill $(jobs -p)' EXIT
        {{
            vault kv put secret/payments/db password=hunter2
            vault write -f transit/keys/cards
            echo 'pin: 1234' > secrets.yaml
            sops encrypt -i --hc-vault-transit $VAULT_ADDR/v1/transit/keys/cards secrets.yaml
            vault write -f transit/keys/cards/rotate
            {steps}
            ! grep -F {there.vault.url} secrets.yaml || exit 1
        }} >&2
        sops decrypt secrets.yaml
        vault kv get -field=password secret/payments/db
    """
    settings = {"VAULT_ADDR": there.vault.url, "VAULT_TOKEN": there.vault.token}
    printed = subprocess.check_output(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=tmp_path,
        env=os.environ | settings,
        text=True,
        timeout=PATIENCE,
    )
    assert printed == "pin: 1234\nhunter2"


def test_a_data_key_takes_no_associated_data(here):
    here.encrypt(b"which makes the key")
    with pytest.raises(InvalidRequest, match="associated_data"):
        here.ask("datakey/plaintext", associated_data=b64(b"7"))
