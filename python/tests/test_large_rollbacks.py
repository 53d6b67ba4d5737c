"""A rollback whose earlier changes leave the nodes' memory while it runs."""

import os
import pty
import subprocess
import time

import kedge
import pytest
from conftest import KEDGE, PATIENCE

# With the longest names, each such flood fills over half of a node's memory of changes.
FLOOD = 17_000


def flood(client):
    names = [f"other/{it}/".ljust(512, "x") for it in range(100)]
    for _ in range(FLOOD // len(names)):
        client.write(kedge.Put(it, "filler") for it in names)


@pytest.mark.parametrize("is_changed", [True, False])
def test_its_exit_code_says_whether_others_wrote_after_the_plan(
    cluster, direct, folder, is_changed
):
    for name in "planned", "late":
        direct.put(f"{folder}/{name}", "good")
    then = int(time.time()) + 1
    time.sleep(3)
    direct.put(f"{folder}/planned", "bad")
    direct.put(f"{folder}/new", "bad")
    flood(direct)
    profile = cluster["apps"]["demo"]["profile"]
    command = [KEDGE, "--profile", profile, "rollback", folder, "--to", str(then)]
    keyboard, terminal = pty.openpty()
    with subprocess.Popen(
        command, stdin=terminal, stderr=terminal, stdout=subprocess.PIPE, text=True
    ) as rollback:
        os.close(terminal)
        shown = b""
        while b"Type yes" not in shown:
            shown += os.read(keyboard, 1000)
        flood(direct)
        if is_changed:
            direct.put(f"{folder}/late", "bad")
        os.write(keyboard, b"yes\n")
        report = rollback.communicate(timeout=PATIENCE)[0]
    os.close(keyboard)
    assert rollback.returncode == (4 if is_changed else 0), report
    assert ("left alone" in report) == is_changed
    assert direct.get(f"{folder}/planned").text == "good"
    forgetful = subprocess.run([*command, "--dry-run"], check=False)
    assert forgetful.returncode == 3
