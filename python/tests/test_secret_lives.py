"""Sequences through every interface and tool, compared with the model in testing/secret_lives."""

import itertools
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import KEDGE, wait_until

from testing.secret_lives.cluster import new_app, started
from testing.secret_lives.life import run
from testing.secret_lives.model import Settings
from testing.secret_lives.steps import draw


@pytest.fixture(scope="module")
def own_cluster(vault_program):
    with started(KEDGE) as it:
        yield it


def calm(sequence):
    """Without races, kills, or dates that may fall in one second, no answer depends on speed."""
    sequence = re.sub(r"source_put \w \d+", r"pause; \g<0>; pause", sequence)
    return re.sub(r"race; | killed \d+", "", sequence).replace("mark", "mark 1")


def all_fit(cluster, sequences):
    with ThreadPoolExecutor(len(sequences)) as pool:
        finds = pool.map(lambda it: run(cluster, it), sequences)
    assert [it for it in finds if it] == []


def test_drawn_sequences_fit_the_model(own_cluster):
    all_fit(own_cluster, [calm(draw(seed)) for seed in range(24)])


def fits(cluster, sequence):
    all_fit(cluster, [sequence])


@pytest.mark.parametrize(
    "sequence",
    [
        "versions 2; aws_create a same binary; mark 1; put a; put a same",
        "versions 2; put a same; mark 1; put a; aws_put a same binary",
        "aws_create a same binary; mark 1; kv_delete a 0; put a same",
    ],
)
def test_a_rollback_does_not_take_equal_bytes_for_the_same_kind(own_cluster, sequence):
    fits(own_cluster, f"{sequence}; rollback")


def test_versions_with_equal_bytes_are_not_taken_for_copies(own_cluster):
    sequence = "put a same; put a same; aws_put a AWSPENDING; put a; kv_destroy a 2"
    fits(own_cluster, sequence)


def test_an_undeleted_old_version_becomes_awsprevious(own_cluster):
    sequence = "keep; put a; delete a; aws_create a empty; kv_undelete a 0; put a"
    fits(own_cluster, sequence)


@pytest.mark.parametrize("destroyed", [[], [2]])
def test_a_rollback_names_a_history_that_was_imported_since(own_cluster, destroyed):
    with new_app(own_cluster, Settings()) as app:
        name = f"moved{len(destroyed)}"
        for text in "old", "new":
            own_cluster.vault("POST", f"secret/data/{name}", {"data": {"k": text}})
        own_cluster.vault(
            "POST", f"secret/destroy/{name}", {"versions": [9, *destroyed]}
        )
        before = int(time.time()) + 1
        wait_until(lambda: time.time() > before + 2)
        own_cluster.run(app.profile, "import", f"--vault=secret/{name}", "--history")
        imported = app.plain.get(f"/v1/secrets/{name}")

        def roll_back(to):
            return own_cluster.run(app.profile, "rollback", name, f"--to={to}", "--yes")

        code, said = roll_back(before)
        assert code == 3, said
        assert roll_back(re.search(r"imported only at (\S+Z)", said)[1])[0] == 0
        assert app.plain.get(f"/v1/secrets/{name}").etag == imported.etag


def test_awsprevious_does_not_fall_back_to_an_older_staged_version(own_cluster):
    sequence = "put a; aws_put a AWSCURRENT blue; kv_limit a 1; kv_put a; kv_put a"
    fits(own_cluster, sequence)


def test_a_restore_goes_on_past_a_deleted_secret_with_a_lifetime(own_cluster):
    sequence = "put a 5000; backup; aws_delete a; restore"
    fits(own_cluster, sequence)


def test_a_new_empty_secret_on_a_kept_name_takes_a_lifetime(own_cluster):
    sequence = "keep; put a; delete a; aws_create a empty; put a 9000"
    fits(own_cluster, sequence)


def write_to_both_in_one_second(app):
    vault = app.cluster.vault
    for name in (f"twin{it}" for it in itertools.count()):
        app.plain.ask("PUT", f"/v1/secrets/{name}", "ours")
        vault("POST", f"secret/data/{name}", {"data": {"k": "theirs"}})
        here = app.plain.get(f"/v1/secret/metadata/{name}")
        there = vault("GET", f"secret/metadata/{name}")
        if len({it.json["data"]["created_time"][:19] for it in (here, there)}) == 1:
            return name


def import_later_history(app, name):
    for _ in range(10):
        app.cluster.vault("POST", f"secret/data/{name}", {"data": {"k": "later"}})
    words = ["import", f"--vault=secret/{name}", "--history", "--overwrite"]
    return app.cluster.run(app.profile, *words)[0]


def test_an_import_leaves_a_secret_made_in_the_same_second(own_cluster):
    with new_app(own_cluster, Settings()) as app:
        name = write_to_both_in_one_second(app)
        assert import_later_history(app, name) == 4
        assert app.plain.get(f"/v1/secrets/{name}").text == "ours"


def test_an_import_leaves_a_destroyed_secret_of_the_same_second(own_cluster):
    with new_app(own_cluster, Settings()) as app:
        name = write_to_both_in_one_second(app)
        app.plain.ask("POST", f"/v1/secret/destroy/{name}", {"versions": [1]})
        assert import_later_history(app, name) == 4


def import_over_a_deleted_twin(cluster, tags):
    with new_app(cluster, Settings()) as app:
        name = write_to_both_in_one_second(app)
        cluster.vault("POST", f"secret/metadata/{name}", {"custom_metadata": tags})
        app.plain.aws("DeleteSecret", SecretId=name)
        return import_later_history(app, name)


def test_an_import_leaves_a_deleted_twin_with_other_tags(own_cluster):
    assert import_over_a_deleted_twin(own_cluster, {"team": "pay"}) == 4


def test_an_import_leaves_a_deleted_twin_with_the_same_tags(own_cluster):
    assert import_over_a_deleted_twin(own_cluster, {}) == 4


def test_a_rollback_hides_just_the_versions_that_were_hidden(own_cluster):
    hide, restored = "kv_delete a 0", "aws_delete a; aws_restore a"
    before_and_since = [
        ("kv_delete a 1", "kv_undelete a 1"),
        ("kv_delete a 1", "kv_undelete a 1; put a"),
        ("kv_delete a 1", "kv_undelete a 1; delete a"),
        ("kv_delete a 1", "kv_undelete a 1; aws_delete a"),
        ("kv_delete a 1", "kv_undelete a 1; aws_put a AWSPENDING; kv_delete a 2"),
        ("kv_delete a 1; aws_delete a", "aws_restore a; kv_undelete a 1"),
        ("aws_delete a", "kv_destroy a 0; aws_restore a"),
        ("aws_delete a", f"aws_restore a; {restored}"),
        ("aws_delete a", "delete a; kv_undelete a 0 1"),
        ("aws_delete a; kv_undelete a 1", "aws_restore a"),
        ("delete a", "kv_undelete a 0 1"),
        ("expire a", "put a; put a"),
        (f"{restored}; {hide}", "kv_undelete a 0"),
        (hide, f"kv_undelete a 0; {restored}"),
    ]
    sequence = (
        "keep; put a; put a; put a; {}; mark 1; {}; rollback; rollback; aws_restore a"
    )
    all_fit(own_cluster, [sequence.format(*it) for it in before_and_since])


def test_a_rollback_keeps_a_later_end_only_for_the_same_value(own_cluster):
    sequence = "put a same 5000; mark 1; put a {} 9000; rollback; rollback"
    all_fit(own_cluster, [sequence.format(it) for it in ("", "same")])


def test_a_pending_put_keeps_a_previous_value_that_is_deleted_or_over_the_limit(
    own_cluster,
):
    sequences = [
        "put a; kv_delete a 0; put a; aws_put a AWSPENDING; kv_undelete a 4",
        "put a; kv_delete a 0; put a; aws_put a blue; kv_destroy a 4; kv_undelete a 1",
        "put a; put a; kv_limit a 1; aws_put a blue; kv_limit a 0",
    ]
    all_fit(own_cluster, sequences)


def test_inherited_versions_with_equal_bytes_stay_apart_after_a_rollback(own_cluster):
    sequence = "keep; put a same; aws_put a {}; mark 1; aws_put a same; delete a; aws_create a empty; rollback; kv_destroy a 1"
    all_fit(own_cluster, [sequence.format(it) for it in ("", "binary")])


def test_an_older_versions_undelete_ends_delete_secret_only_after_a_kept_delete(
    own_cluster,
):
    sequences = [
        "put a; delete a; aws_create a; kv_destroy a 0; aws_delete a",
        "put a; put a; aws_delete a; kv_destroy a 0; delete a",
        "put a; put a; kv_destroy a 0; delete a; aws_create a empty; aws_delete a",
    ]
    all_fit(own_cluster, [f"keep; {it}; kv_undelete a 1" for it in sequences])


def test_the_list_of_awss_versions_gets_no_put_refused(own_cluster):
    listed = "aws_create a; aws_put a; aws_put a; aws_put a; aws_put a blue; aws_put a"
    fits(own_cluster, f"{listed}; aws_put a; quota 1500; pause; put b")


def test_a_restore_takes_no_end_for_the_same_that_is_seconds_later(own_cluster):
    fits(own_cluster, "put a same 5000; backup; pause; put a same 5000; restore")


def test_no_quota_refuses_delete_secret_of_a_secret_without_values(own_cluster):
    filled = "put b; put b; put b; put b; put b; kv_tag a; quota 1500; pause"
    fits(own_cluster, f"{filled}; aws_delete a; aws_restore a; aws_delete a")


RESTORED_THEN_HIDDEN = (
    "put a; put a; aws_delete a; aws_restore a; kv_delete a 0; mark 1"
)


def test_a_rollback_tells_vaults_delete_from_an_undone_delete_secret(own_cluster):
    fits(own_cluster, f"{RESTORED_THEN_HIDDEN}; put a; rollback")


def test_only_delete_secret_bars_a_lifetime(own_cluster):
    sequences = [
        "put a 9000; backup; put a; aws_put a blue; kv_delete a 0; restore",
        "aws_create a; kv_delete a; kv_tag a; put a 9000",
        "mark 1; aws_create a; rollback; put a 9000",
        "keep; aws_create a; put a; delete a; kv_undelete a 1; put a 9000",
        "keep; put a; put a; delete a; aws_create a empty; kv_undelete a 1; put a 9000",
        "aws_create a; kv_delete a; aws_delete a; put a 9000; aws_restore a",
    ]
    all_fit(own_cluster, sequences)


def test_a_staged_version_gets_no_put_refused(own_cluster):
    with new_app(own_cluster, Settings()) as app:
        for _ in range(6):
            app.plain.ask("PUT", "/v1/secrets/b", "b")
        app.plain.ask("PUT", "/v1/secrets/a", "a")
        stages = ["AWSCURRENT", "blue"]
        app.plain.aws(
            "PutSecretValue", SecretId="a", SecretString="a" * 300, VersionStages=stages
        )
        own_cluster.order("app", "quota", app.name, "--max-bytes=1500")
        wait_until(lambda: refuses_a_new_secret(app))
        for _ in range(3):
            assert app.plain.ask("PUT", "/v1/secrets/a", "a" * 300).status == 200


def refuses_a_new_secret(app):
    status = app.plain.ask("PUT", "/v1/secrets/new", "a" * 2000).status
    app.plain.ask("DELETE", "/v1/secrets/new")
    return status == 429


def test_another_secrets_max_versions_gets_no_put_refused(own_cluster):
    with new_app(own_cluster, Settings()) as app:
        app.plain.ask("POST", "/v1/secret/metadata/a", {"max_versions": 10})
        for _ in range(10):
            assert app.plain.ask("PUT", "/v1/secrets/a", "a" * 300).status == 200
        own_cluster.order("app", "quota", app.name, "--max-bytes=1500")
        wait_until(
            lambda: app.plain.ask("PUT", "/v1/secrets/a", "a" * 2000).status == 429
        )
        assert app.plain.ask("PUT", "/v1/secrets/b", "b" * 300).status == 200


def test_a_list_of_dropped_versions_gets_no_put_refused(own_cluster):
    with new_app(own_cluster, Settings()) as app:
        app.plain.ask("POST", "/v1/secret/metadata/a", {"max_versions": 40})
        for _ in range(40):
            app.plain.aws("PutSecretValue", SecretId="a", SecretString="a")
        app.plain.ask("POST", "/v1/secret/metadata/a", {"max_versions": 2})
        app.plain.ask("PUT", "/v1/secrets/a", "a")
        own_cluster.order("app", "quota", app.name, "--max-bytes=1000")
        wait_until(lambda: refuses_a_new_secret(app))
        assert app.plain.ask("PUT", "/v1/secrets/b", "b" * 300).status == 200


def test_kept_versions_follow_each_other_after_their_heir_has_expired(own_cluster):
    fits(own_cluster, "keep; put a; put a; delete a; expire a; kv_undelete a 0 1")


def test_a_description_gives_no_inherited_version_a_stage(own_cluster):
    steps = "aws_erase a; aws_create a; kv_undelete a 3; kv_destroy a 0; aws_describe a"
    fits(own_cluster, f"keep; aws_create a binary; {steps}")


def test_a_repeated_rollback_knows_its_own_write_to_a_plain_secret(own_cluster):
    since = "import a overwrite; put a same 9000"
    fits(own_cluster, f"versions 2; put a same; mark 1; {since}; rollback killed 900")


def test_a_restore_leaves_a_lifetime_that_a_rollback_has_put_back(own_cluster):
    fits(own_cluster, "put a 5000; backup; mark 1; put a; rollback; restore")


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_old_versions_that_nearly_fill_a_quota_get_a_put_refused(
    own_cluster,
):
    with new_app(own_cluster, Settings()) as app:
        own_cluster.order("app", "quota", app.name, "--max-bytes=1900")
        wait_until(lambda: refuses_a_new_secret(app))
        for _ in range(9):
            app.plain.ask("POST", "/v1/secret/data/a", {"data": {"k": "v"}})
        assert app.plain.ask("PUT", "/v1/secrets/b", "b" * 1700).status == 200
