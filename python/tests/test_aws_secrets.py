"""AWS's Secrets Manager clients against the agent."""

import string
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import kedge
import pytest
from aws import connect, lose_first_answers, pages, refused
from aws_secretsmanager_caching import SecretCache
from botocore.exceptions import ClientError
from conftest import KEDGE, agent_for

pytest_plugins = ["aws"]


@pytest.fixture
def manager(aws_settings):
    return connect("secretsmanager")


def text(manager, name, **asked):
    return manager.get_secret_value(SecretId=name, **asked)["SecretString"]


def put(manager, name, value, *stages, **asked):
    asked |= {"VersionStages": stages} if stages else {}
    return manager.put_secret_value(SecretId=name, SecretString=value, **asked)[
        "VersionId"
    ]


def stages(manager, name):
    found = manager.describe_secret(SecretId=name)["VersionIdsToStages"]
    return {stage: version for version in found for stage in found[version]}


def promote(manager, name, old, new):
    manager.update_secret_version_stage(
        SecretId=name,
        VersionStage="AWSCURRENT",
        RemoveFromVersionId=old,
        MoveToVersionId=new,
    )


@pytest.mark.parametrize(
    "value",
    [
        {"SecretString": "é\n"},
        {"SecretString": "\1" * 65536},
        {"SecretBinary": b"text"},
        {"SecretBinary": b"\xff" * 65536},
    ],
)
def test_a_value_keeps_its_type(manager, direct, folder, value):
    made = manager.create_secret(Name=folder, **value)
    manager.put_secret_value(SecretId=folder, VersionStages=["AWSPENDING"], **value)
    for name in [folder, made["ARN"], made["ARN"][:-7]]:
        got = manager.get_secret_value(SecretId=name)
        assert {it: got[it] for it in got if it.startswith("Secret")} == value
        assert (got["VersionId"], got["VersionStages"]) == (
            made["VersionId"],
            ["AWSCURRENT"],
        )
    assert direct.get(folder).value == (
        value.get("SecretBinary") or value["SecretString"].encode()
    )


def test_a_rotation_shows_other_readers_its_value_only_at_the_end(
    manager, direct, folder
):
    direct.put(folder, "old")
    old = stages(manager, folder)["AWSCURRENT"]
    new = put(manager, folder, "new", "AWSPENDING")
    assert text(manager, folder) == direct.get(folder).text == "old"
    assert text(manager, folder, VersionId=new, VersionStage="AWSPENDING") == "new"
    with refused("ResourceNotFound"):
        text(manager, folder, VersionId=old, VersionStage="AWSPENDING")
    for half in [{"MoveToVersionId": new}, {"RemoveFromVersionId": old}]:
        with refused("InvalidParameter"):
            manager.update_secret_version_stage(
                SecretId=folder, VersionStage="AWSCURRENT", **half
            )
    promote(manager, folder, old, new)
    assert text(manager, folder) == direct.get(folder).text == "new"
    assert text(manager, folder, VersionStage="AWSPREVIOUS") == "old"
    manager.update_secret_version_stage(
        SecretId=folder, VersionStage="AWSPENDING", RemoveFromVersionId=new
    )
    assert stages(manager, folder) == {"AWSCURRENT": new, "AWSPREVIOUS": old}
    direct.put(folder, "newest")
    assert (text(manager, folder), stages(manager, folder)["AWSPREVIOUS"]) == (
        "newest",
        new,
    )
    listed = pages_of_versions(manager, folder)
    assert len(listed) == 3 and {old, new} < set(listed)


def pages_of_versions(manager, name, **token):
    page = manager.list_secret_version_ids(
        SecretId=name, IncludeDeprecated=True, MaxResults=2, **token
    )
    rest = (
        pages_of_versions(manager, name, NextToken=page["NextToken"])
        if "NextToken" in page
        else []
    )
    return [it["VersionId"] for it in page["Versions"]] + rest


def test_a_version_with_a_stage_outlasts_the_number_that_is_kept(
    manager, agent, folder
):
    first = manager.create_secret(Name=folder, SecretString="first")["VersionId"]
    agent.secrets.kv.v2.update_metadata(folder, max_versions=1)
    put(manager, folder, "kept", "golden")
    for number in range(4):
        put(manager, folder, str(number))
    assert [
        text(manager, folder, VersionStage=it) for it in ["golden", "AWSPREVIOUS"]
    ] == ["kept", "2"]
    with refused("ResourceNotFound"):
        text(manager, folder, VersionId=first)
    with refused("LimitExceeded"):
        put(manager, folder, "x", *string.ascii_lowercase[:18])


def test_a_token_makes_one_version(manager, folder):
    retrying = connect("secretsmanager")
    lose_first_answers(retrying)
    assert retrying.create_secret(Name=folder)["ResponseMetadata"]["RetryAttempts"]
    with refused("ResourceNotFound"):
        text(manager, folder)
    first = put(retrying, folder, "a", "AWSPENDING")
    assert text(manager, folder) == "a"
    second = retrying.update_secret(SecretId=folder, SecretString="b")["VersionId"]
    assert put(manager, folder, "a", ClientRequestToken=first) == first
    with refused("ResourceExists"):
        put(manager, folder, "c", ClientRequestToken=first)
    with refused("ResourceExists"):
        manager.create_secret(Name=folder, SecretString="b")
    with refused("ResourceNotFound"):
        put(manager, f"{folder}/missing", "a")
    assert text(manager, folder) == "b"
    assert sorted(pages_of_versions(manager, folder)) == sorted([first, second])


def test_rival_rotations_at_two_agents_never_show_a_value_that_lost(
    manager, cluster, token_file, direct, folder
):
    def rotate(client):
        won = []
        for _ in range(15):
            old, new = stages(client, folder)["AWSCURRENT"], str(uuid.uuid4())
            put(client, folder, new, f"pending-{id(client)}", ClientRequestToken=new)
            try:
                promote(client, folder, old, new)
                won.append((old, new))
            except ClientError as error:
                assert "RemoveFromVersionId" in str(error)
        return won

    first, seen = str(uuid.uuid4()), set()
    manager.create_secret(Name=folder, SecretString=first, ClientRequestToken=first)
    with (
        agent_for(
            cluster, "--listen", "127.0.0.1:0", "--token-file", token_file
        ) as url,
        ThreadPoolExecutor() as pool,
    ):
        rivals = [
            pool.submit(rotate, it)
            for it in [manager, connect("secretsmanager", endpoint_url=url)]
        ]
        while not all(it.done() for it in rivals):
            got = manager.get_secret_value(SecretId=folder)
            assert got["SecretString"] == got["VersionId"]
            seen |= {got["SecretString"], direct.get(folder).text}
    olds, news = zip(*(step for it in rivals for step in it.result()), strict=True)
    assert sorted([*olds, text(manager, folder)]) == sorted([first, *news])
    assert seen <= {first, *news}


@pytest.mark.parametrize("value", [{}, {"SecretString": "a"}])
def test_deleting_and_restoring(manager, direct, folder, value):
    made = manager.create_secret(Name=folder, **value)
    for wrong in [
        {"RecoveryWindowInDays": 6},
        {"RecoveryWindowInDays": 7, "ForceDeleteWithoutRecovery": True},
    ]:
        with refused("InvalidParameter"):
            manager.delete_secret(SecretId=folder, **wrong)
    end = manager.delete_secret(SecretId=folder, RecoveryWindowInDays=8)["DeletionDate"]
    window = end - manager.describe_secret(SecretId=folder)["DeletedDate"]
    assert round(window.total_seconds() / 86400) == 8
    with pytest.raises(kedge.NotFound):
        direct.get(folder)
    for use in [
        lambda: text(manager, folder),
        lambda: put(manager, folder, "b"),
        lambda: manager.create_secret(Name=folder),
    ]:
        with refused("InvalidRequest", "marked for deletion"):
            use()
    mine = {"Filters": [{"Key": "name", "Values": [folder]}]}
    assert not manager.list_secrets(**mine)["SecretList"]
    assert manager.list_secrets(**mine, IncludePlannedDeletion=True)["SecretList"]
    manager.restore_secret(SecretId=folder)
    assert "DeletedDate" not in manager.describe_secret(SecretId=folder)
    if value:
        assert (
            text(manager, folder, VersionId=made["VersionId"])
            == direct.get(folder).text
            == "a"
        )
    manager.delete_secret(SecretId=folder, ForceDeleteWithoutRecovery=True)
    with refused("ResourceNotFound"):
        manager.restore_secret(SecretId=folder)


def test_tags_are_vaults_metadata_and_neither_side_loses_the_others(
    manager, agent, folder
):
    kv = agent.secrets.kv.v2
    made = manager.create_secret(
        Name=folder, SecretString='{"a": "b"}', Description="db"
    )
    read = kv.read_secret_version(folder, raise_on_deleted_version=True)["data"]
    assert (read["data"], read["metadata"]["custom_metadata"]) == ({"a": "b"}, None)
    kv.update_metadata(folder, custom_metadata={"team": "pay", "old": "yes"})
    manager.tag_resource(SecretId=folder, Tags=[{"Key": "zone", "Value": "eu"}])
    manager.untag_resource(SecretId=folder, TagKeys=["old"])
    assert kv.read_secret_metadata(folder)["data"]["custom_metadata"] == {
        "team": "pay",
        "zone": "eu",
    }
    about = manager.describe_secret(SecretId=folder)
    assert (about["Description"], len(about["Tags"])) == ("db", 2)
    assert stages(manager, folder) == {"AWSCURRENT": made["VersionId"]}
    with refused("Validation", "KmsKeyId"):
        manager.update_secret(SecretId=folder, KmsKeyId="alias/own")


def test_listings_and_batches(manager, direct, folder):
    names = [f"/{folder}/{it}" for it in range(5)]
    for number, name in enumerate(names):
        tags = [{"Key": "odd" if number % 2 else "even", "Value": f"v{number}"}]
        manager.create_secret(
            Name=name, SecretString=name, Description=f"MainShard n{number}", Tags=tags
        )
    assert direct.get(f"~/{folder}/0").text == names[0]
    mine = {"Key": "name", "Values": [f"/{folder}/"]}
    for key, values, numbers in [
        ("name", [f"!{names[1]}"], [0, 2, 3, 4]),
        ("tag-key", ["ev"], [0, 2, 4]),
        ("tag-value", ["v1", "v4"], [1, 4]),
        ("description", ["n3 shard"], [3]),
        ("all", ["odd N1"], [1]),
    ]:
        listed = pages(
            manager,
            "list_secrets",
            "SecretList",
            Filters=[mine, {"Key": key, "Values": values}],
        )
        assert [it["Name"] for it in listed] == [names[it] for it in numbers]
    first = manager.batch_get_secret_value(Filters=[mine], MaxResults=3)
    last = manager.batch_get_secret_value(Filters=[mine], NextToken=first["NextToken"])
    assert [
        it["SecretString"] for it in first["SecretValues"] + last["SecretValues"]
    ] == names
    assert "NextToken" not in last
    some = manager.batch_get_secret_value(SecretIdList=[folder, names[2]])
    assert [it["Name"] for it in some["SecretValues"]] == [names[2]]
    assert [(it["SecretId"], it["ErrorCode"]) for it in some["Errors"]] == [
        (folder, "ResourceNotFoundException")
    ]
    with refused("InvalidParameter"):
        manager.batch_get_secret_value(SecretIdList=names, MaxResults=5)
    with refused("InvalidNextToken"):
        manager.list_secrets(NextToken="made up")


def test_a_batch_of_values_shows_no_write_in_part(manager, direct, folder):
    names = [f"{folder}/{it}" for it in range(20)]

    def write(rounds):
        for number in range(rounds):
            direct.write(kedge.Put(name, str(number)) for name in names)

    write(1)
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write, 500)
        while not writing.done():
            got = manager.batch_get_secret_value(SecretIdList=names)["SecretValues"]
            seen = [(it["SecretString"], it["VersionStages"]) for it in got]
            assert seen == [(got[0]["SecretString"], ["AWSCURRENT"])] * 20
        writing.result()


def test_passwords(manager):
    for _ in range(20):
        password = manager.get_random_password(
            PasswordLength=3, ExcludePunctuation=True, ExcludeCharacters="012345678"
        )
        digit, upper, lower = sorted(password["RandomPassword"])
        assert digit == "9" and upper.isupper() and lower.islower()
    assert len(manager.get_random_password()["RandomPassword"]) == 32
    with refused("InvalidParameter"):
        manager.get_random_password(PasswordLength=3)


def test_the_caching_client(manager, direct, folder):
    manager.create_secret(Name=folder, SecretString="old")
    direct.put(f"{folder}/bytes", b"\xff")
    cache = SecretCache()
    assert cache.get_secret_string(folder) == "old"
    assert cache.get_secret_binary(f"{folder}/bytes") == b"\xff"
    direct.put(folder, "new")
    assert cache.get_secret_string(folder) == "old"
    cache.refresh_secret_now(folder)
    assert cache.get_secret_string(folder) == "new"
    assert cache.get_secret_string(folder, "AWSPREVIOUS") == "old"


def test_a_rollback_does_not_take_a_staged_version_for_a_dropped_one(
    manager, cluster, folder
):
    manager.create_secret(Name=folder, SecretString="good")
    put(manager, folder, "never current", "AWSPENDING")
    then = int(time.time()) + 2
    time.sleep(6)
    for number in range(10):
        put(manager, folder, f"bad {number}")
    command = [KEDGE, "--profile", cluster["apps"]["demo"]["profile"], "rollback"]
    done = subprocess.run(
        [*command, folder, "--to", str(then), "--yes"],
        check=False,
        capture_output=True,
        text=True,
    )
    assert text(manager, folder) == "bad 9"
    assert done.returncode == 3
    assert "more often than versions are kept" in done.stdout + done.stderr


def test_a_pending_value_is_never_the_previous_one(manager, direct, folder):
    manager.create_secret(Name=folder, SecretString="former")
    put(manager, folder, "current")
    put(manager, folder, "never current", "AWSPENDING")
    assert direct.get(folder, "previous").value == b"former"
