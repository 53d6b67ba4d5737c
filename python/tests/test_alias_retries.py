"""An SDK's retry of a call that would be refused the second time gets the first attempt's outcome."""

from functools import partial

from aws import connect, lose_first_answers, refused

pytest_plugins = ["aws"]


def test_a_retry_reports_a_failure_only_if_the_first_attempt_did(kms, folder):
    key = kms.create_key()["KeyMetadata"]["KeyId"]
    alias = {"AliasName": f"alias/{folder}"}
    lose_first_answers(kms)
    kms.create_alias(**alias, TargetKeyId=key)
    with refused("AlreadyExists"):
        kms.create_alias(**alias, TargetKeyId=key)
    kms.delete_alias(**alias)
    with refused("NotFound"):
        kms.delete_alias(**alias)


def test_a_retry_of_a_cancellation_or_of_a_stages_move_succeeds(kms, folder):
    secrets = connect("secretsmanager")
    key = {"KeyId": kms.create_key()["KeyMetadata"]["KeyId"]}
    kms.schedule_key_deletion(**key)
    old = secrets.create_secret(Name=folder, SecretString="old")["VersionId"]
    new = secrets.put_secret_value(
        SecretId=folder, SecretString="new", VersionStages=["AWSPENDING"]
    )["VersionId"]
    lose_first_answers(kms)
    lose_first_answers(secrets)
    kms.cancel_key_deletion(**key)
    move = partial(secrets.update_secret_version_stage, SecretId=folder)
    move(VersionStage="AWSCURRENT", MoveToVersionId=new, RemoveFromVersionId=old)
    move(VersionStage="AWSPENDING", RemoveFromVersionId=new)
    with refused("InvalidParameter"):
        move(VersionStage="AWSPENDING", RemoveFromVersionId=new)
