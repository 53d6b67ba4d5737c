"""An SDK's retry of a call to an alias gets the first attempt's outcome."""

from aws import lose_first_answers, refused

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
