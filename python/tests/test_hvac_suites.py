"""hvac's own tests of Vault's KV engines, from its source package. Each gets a new app in place of a new mount."""

import importlib
import unittest
from types import SimpleNamespace

import hvac
import pytest
from conftest import KEDGE, ROOT, agent_for
from keys import run

SOURCE = ROOT / ".venv/hvac"
# One test of version 1 also reads from `secret/`.
MOUNTS = {1: ["kvv1=kv1:one", "secret=kv1:other"], 2: ["kvv2=kv2"]}


def failures(cluster, token_file, suite, mounts, folder):
    """How many tests ran, and the report of each that failed."""
    cases = [
        case
        for group in unittest.defaultTestLoader.loadTestsFromModule(suite)
        for case in group
    ]
    apps = [f"{mounts[0].split('=')[0]}-{number}" for number in range(len(cases))]
    admin, result = [KEDGE, "--profile", cluster["admin"], "app"], unittest.TestResult()
    options = ["--listen=127.0.0.1:0", "--token-file", token_file]
    options += [f"--mount={it}" for it in mounts]
    run(*admin, "create", *apps)
    for case, app in zip(cases, apps):
        profile = folder / f"{app}.toml"
        run(*admin, "issue", app, "--write", "--out", profile)
        with agent_for(cluster, *options, profile=profile) as url:
            client = hvac.Client(url, token_file.read_text().strip())
            client.sys.disable_secrets_engine = lambda path: None
            case.manager = SimpleNamespace(client=client, root_token=client.token)
            case.run(result)
    return result.testsRun - len(result.skipped), {
        case.id(): report for case, report in result.errors + result.failures
    }


@pytest.mark.parametrize(
    ("version", "count", "causes"),
    [
        (1, 12, []),
        (
            2,
            84,
            [
                "delete_version_after",
                "delete_version_after",
                "`cas` must be a whole number",
            ],
        ),
    ],
)
def test_only_what_the_docs_name_fails(
    cluster, token_file, vault_program, monkeypatch, tmp_path, version, count, causes
):
    if not SOURCE.exists():
        pytest.skip("hvac's source package has not been fetched")
    monkeypatch.syspath_prepend(SOURCE)
    # They choose their cases by this, and can't parse what `vault -version` prints.
    importlib.import_module("tests.utils").get_vault_version_string.cache = "1.10.0"
    suite = importlib.import_module(
        f"tests.integration_tests.api.secrets_engines.test_kv_v{version}"
    )
    ran, failed = failures(cluster, token_file, suite, MOUNTS[version], tmp_path)
    assert (ran, len(failed)) == (count, len(causes)), "\n".join(failed.values())
    assert all(cause in report for cause, report in zip(causes, failed.values())), (
        failed
    )
