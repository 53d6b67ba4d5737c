"""A call that changes two things about a key is one write, so nothing can part them."""

from keys import audited_changes

pytest_plugins = ["aws", "keys"]


def test_a_key_is_made_with_its_period(here, cluster):
    assert here.ask("keys", auto_rotate_period="24h")["auto_rotate_period"] == 86400
    here.rotate()
    changes = audited_changes(cluster, here.name, "key_rotate ")
    assert changes == {"key_create", "key_rotate"}


def test_a_cancelled_deletion_disables_its_key_in_the_same_write(kms, cluster):
    key = {"KeyId": kms.create_key()["KeyMetadata"]["KeyId"]}
    kms.schedule_key_deletion(**key)
    kms.cancel_key_deletion(**key)
    assert kms.describe_key(**key)["KeyMetadata"]["KeyState"] == "Disabled"
    kms.enable_key(**key)
    changes = audited_changes(cluster, key["KeyId"], "key_enable")
    assert changes == {"key_create", "key_destroy", "key_cancel", "key_enable"}
