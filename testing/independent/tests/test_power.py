"""A power loss undoes exactly what was not synced."""

import subprocess
import sys

from testing.independent.cluster import ROOT
from testing.independent.host import SETTINGS
from testing.independent.power import drop_unsynced

WRITER = """
import os
file = os.open("data/file", os.O_RDWR | os.O_CREAT)
os.write(file, b"synced")
os.fsync(file)
os.pwrite(file, b"over", 0)
os.write(file, b" and more")
"""


def test_only_unsynced_writes_are_undone(tmp_path):
    data, undo, control, shim = (
        tmp_path / n for n in ("data", "undo", "clocks", "shim.so")
    )
    data.mkdir()
    undo.touch()
    control.write_bytes(bytes(8) + 2 * SETTINGS.pack(0, 0, 1000, 0, 0, 0, 0))
    source = ROOT / "testing/lab/src/host/shim.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, source, "-ldl"], check=True)
    env = {"LD_PRELOAD": shim, "KEDGE_LAB_CONTROL": control, "KEDGE_LAB_UNDO": undo}
    subprocess.run([sys.executable, "-c", WRITER], cwd=tmp_path, env=env, check=True)
    assert (data / "file").read_bytes() == b"overed and more"
    assert drop_unsynced(undo, data) == 2
    assert (data / "file").read_bytes() == b"synced"
