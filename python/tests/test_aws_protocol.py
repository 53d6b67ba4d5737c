"""What AWS's two services share in the agent: signatures, roles, and the limits of botocore's API models."""

import datetime
import http.client
import json
import socket
import subprocess

import pytest
from aws import connect, refused
from botocore import auth, xform_name
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from conftest import KEDGE, agent_for, wait_until

pytest_plugins = ["aws"]

# For each operation that is served: what a valid input has besides the model's required fields.
SERVED = {
    "kms": {
        name: {}
        for name in """Encrypt GetPublicKey CreateKey DescribeKey ListKeys EnableKey DisableKey RotateKeyOnDemand
        ListKeyRotations GetKeyRotationStatus ScheduleKeyDeletion CancelKeyDeletion UpdateKeyDescription TagResource
        UntagResource ListResourceTags ListAliases EnableKeyRotation DisableKeyRotation""".split()  # noqa: SIM905
    }
    | {
        it: {"AliasName": "alias/a"}
        for it in ["CreateAlias", "UpdateAlias", "DeleteAlias"]
    }
    | {it: {"CiphertextBlob": b"a"} for it in ["Decrypt", "ReEncrypt"]}
    | {it: {"SigningAlgorithm": "ECDSA_SHA_256"} for it in ["Sign", "Verify"]}
    | {it: {"MacAlgorithm": "HMAC_SHA_256"} for it in ["GenerateMac", "VerifyMac"]}
    | {
        it: {"NumberOfBytes": 1}
        for it in [
            "GenerateRandom",
            "GenerateDataKey",
            "GenerateDataKeyWithoutPlaintext",
        ]
    },
    "secretsmanager": {
        name: {}
        for name in """GetSecretValue BatchGetSecretValue PutSecretValue CreateSecret UpdateSecret DescribeSecret
        ListSecrets DeleteSecret RestoreSecret ListSecretVersionIds UpdateSecretVersionStage UntagResource
        GetRandomPassword""".split()  # noqa: SIM905
    }
    | {"TagResource": {"Tags": [{"Key": "a"}]}},
}


def sample(shape, size=None):
    """A value of the shape. By default it is the smallest that is not empty."""
    size = max(shape.metadata.get("min", 1), 1) if size is None else size
    match shape.type_name:
        case "structure":
            return {it: sample(shape.members[it]) for it in shape.required_members}
        case "list":
            return [sample(shape.member)] * size
        case "string":
            return shape.enum[0] if shape.enum else "a" * size
        case "blob":
            return b"a" * size
    return size


def outside(shape):
    """Values that the shape does not allow."""
    limits = shape.metadata
    if limits.get("min", 0) > 0 and shape.type_name != "list":
        yield sample(shape, limits["min"] - 1)
    if "max" in limits:
        yield sample(shape, limits["max"] + 1)
    if shape.type_name in ("string", "integer", "long", "boolean"):
        yield {"of": "another type"}
    if shape.type_name == "list" and shape.member.type_name == "string":
        yield from ([it] for it in outside(shape.member))


@pytest.mark.parametrize("service", SERVED)
def test_every_field_keeps_to_the_model_and_every_other_operation_is_refused_by_name(
    aws_settings, service
):
    client = connect(service)
    model = client.meta.service_model
    assert set(SERVED[service]) < set(model.operation_names)
    for operation in model.operation_names:
        call, shape = (
            getattr(client, xform_name(operation)),
            model.operation_model(operation).input_shape,
        )
        if operation not in SERVED[service]:
            with pytest.raises(
                ClientError, match=f'not support the operation "{operation}"'
            ):
                call(**sample(shape))
            continue
        valid = sample(shape) | SERVED[service][operation]
        for name, field in shape.members.items():
            for value in outside(field):
                with refused("Validation", name):
                    call(**valid | {name: value})
        for name in shape.required_members:
            with refused("Validation", name):
                call(**{key: it for key, it in valid.items() if key != name})


def test_what_would_have_no_effect_is_refused_by_name_and_makes_no_key(kms):
    before = kms.list_keys(Limit=1000)["Keys"]
    for asked, word in [
        ({"Policy": "{}"}, "Policy"),
        ({"MultiRegion": True}, "MultiRegion"),
        ({"Origin": "AWS_CLOUDHSM"}, "AWS_CLOUDHSM"),
        ({"KeySpec": "SM2", "KeyUsage": "SIGN_VERIFY"}, "SM2"),
    ]:
        with pytest.raises(ClientError, match=f"does not support .*{word}"):
            kms.create_key(**asked)
    assert kms.list_keys(Limit=1000)["Keys"] == before
    key = kms.create_key(MultiRegion=False, Tags=[])["KeyMetadata"]["KeyId"]
    for name, value in {
        "GrantTokens": ["a"],
        "DryRun": True,
        "EncryptionAlgorithm": "SM2PKE",
    }.items():
        with refused("Validation", name):
            kms.encrypt(KeyId=key, Plaintext=b"a", **{name: value})


BODY = '{"NumberOfBytes": 8}'
TARGET = {"X-Amz-Target": "TrentService.GenerateRandom"}


def post(connection, headers, body=BODY):
    connection.request("POST", "/", body, headers)
    answer = json.load(connection.getresponse())
    connection.close()
    return answer.get("__type", "").removesuffix("Exception") or set(answer)


def test_a_signature_covers_the_operation_the_body_and_the_time(
    aws_settings, http_url, token_file, monkeypatch
):
    agent = http.client.HTTPConnection(http_url.removeprefix("http://"))
    token = token_file.read_text().strip()

    def signed(headers=TARGET, secret=token):
        request = AWSRequest("POST", http_url, headers, BODY)
        auth.SigV4Auth(
            Credentials("any/id", secret, "session"), "kms", "mars-1"
        ).add_auth(request)
        return dict(request.headers)

    assert post(agent, signed()) == {"Plaintext"}
    assert post(agent, signed(secret="guess")) == "InvalidSignature"
    assert post(agent, signed(), BODY.replace("8", "9")) == "InvalidSignature"
    assert (
        post(agent, signed() | {"X-Amz-Target": "TrentService.ListKeys"})
        == "InvalidSignature"
    )
    assert post(agent, signed({}) | TARGET) == "IncompleteSignature"
    assert post(agent, TARGET) == "MissingAuthenticationToken"
    now = auth.get_current_datetime()
    for minutes, answer in [
        (-6, "InvalidSignature"),
        (6, "InvalidSignature"),
        (3, {"Plaintext"}),
    ]:
        then = now + datetime.timedelta(minutes=minutes)
        monkeypatch.setattr(auth, "get_current_datetime", lambda then=then: then)
        assert post(agent, signed()) == answer


def test_the_unix_socket_needs_no_signature(socket_url):
    agent = http.client.HTTPConnection("localhost")
    agent.sock = socket.socket(socket.AF_UNIX)
    agent.sock.connect(socket_url.removeprefix("unix://"))
    assert post(agent, TARGET) == {"Plaintext"}


def test_roles_and_the_audit_trail_apply_and_an_alias_gives_no_right(
    kms, cluster, direct, folder, token_file, tmp_path
):
    def admin(*words):
        command = [KEDGE, "--profile", cluster["admin"], *words]
        return subprocess.run(
            command, check=True, stdout=subprocess.PIPE, text=True
        ).stdout

    for name in [f"{folder}/own", f"{folder}/other"]:
        direct.keys.create(name)
        kms.create_alias(AliasName=f"alias/{name}", TargetKeyId=name)
    role, profile = f"r{folder}", tmp_path / "role.toml"
    admin(
        "app",
        "role",
        "demo",
        role,
        "--encrypt",
        f"{folder}/own",
        "--describe",
        "alias/",
    )
    admin("app", "issue", "demo", "--role", role, "--out", profile)
    with agent_for(
        cluster, "--listen", "127.0.0.1:0", "--token-file", token_file, profile=profile
    ) as url:
        limited = connect("kms", endpoint_url=url)
        blob = limited.encrypt(KeyId=f"alias/{folder}/own", Plaintext=b"a")[
            "CiphertextBlob"
        ]
        with refused("AccessDenied"):
            limited.decrypt(CiphertextBlob=blob)
        with refused("AccessDenied"):
            limited.encrypt(KeyId=f"alias/{folder}/other", Plaintext=b"a")
        with refused("AccessDenied"):
            limited.delete_alias(AliasName=f"alias/{folder}/own")
    find = ["audit", "find", *(it["data"] for it in cluster["nodes"]), "--name"]
    wait_until(lambda: "encrypt" in admin(*find, f"{folder}/own"))
    wait_until(lambda: admin(*find, f"alias/{folder}/own").count("key_label") >= 2)


def test_a_creation_with_too_much_text_makes_no_key(kms):
    before = kms.list_keys(Limit=1000)["Keys"]
    tags = [{"TagKey": f"{it}{'界' * 126}", "TagValue": "界" * 256} for it in range(50)]
    with pytest.raises(ClientError):
        kms.create_key(Description="界" * 8192, Tags=tags)
    assert kms.list_keys(Limit=1000)["Keys"] == before
