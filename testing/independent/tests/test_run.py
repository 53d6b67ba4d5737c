"""A short run on a real cluster."""

import os
import subprocess
import sys

from testing.independent.check import check
from testing.independent.cluster import ROOT
from testing.independent.record import Record
from testing.independent.verdict import PROMISES

KEDGE = os.environ.get("KEDGE_BINARY", str(ROOT / "target/debug/kedge"))
FAULTS = [
    "cut_off_and_freeze_the_old_leaders",
    "strand_writes_on_a_minority",
    "revoke_clients_in_bulk_and_restore_them",
    "lose_a_region_and_then_restart_replicas",
    "revoke_a_frozen_node_and_its_clients",
    "deliver_old_confirms",
    "damage_a_few_values",
    "keep_breaking_the_leaders_links",
    "kill_the_authority",
    "lose_replay_and_alter_datagrams",
    "log_in_and_renew_while_leaders_die",
    "back_up_while_nodes_die_and_restore",
    "rotate_the_secret_while_leaders_die",
    "rotate_and_disable_a_named_key",
    "undo_a_deploy_while_leaders_die",
]
# Only the long runs test these.
LONG = {"custody", "destroyed", "leased", "veto", "tracing"}


def test_no_answer_is_wrong_and_service_returns(tmp_path_factory):
    out = tmp_path_factory.mktemp("independent") / "run"
    options = [
        "--rate",
        "100",
        "--seed",
        "1",
        "--crowd",
        "12",
        "24",
        "--faults",
        *FAULTS,
    ]
    command = [
        sys.executable,
        "-m",
        "testing.independent",
        "--kedge",
        KEDGE,
        "--out",
        out,
        *options,
    ]
    subprocess.run(command, cwd=ROOT, check=False, timeout=1200)
    record = Record.load(out / "record.json")
    verdict = check(record)
    # On two busy cores an answer may be late, but never wrong.
    assert verdict.exit_code() != 1, str(verdict)
    assert not record.troubles
    assert all(verdict.checked[each] for each in PROMISES.keys() - LONG), str(verdict)
    assert any(call.is_http2 and call.status == 200 for call in record.calls)
