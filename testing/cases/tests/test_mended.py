"""Cases of fixed bugs that no quick test covers in full. Each must pass."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent


@pytest.mark.on_request("needs root")
@pytest.mark.parametrize(
    "case", sorted(HERE.glob("mended/*.py")), ids=lambda it: it.stem
)
def test_mended(case):
    environment = os.environ | {"PYTHONPATH": str(HERE)}
    command = "timeout", "-k10", "30m", sys.executable, case
    subprocess.run(command, cwd=HERE.parents[2], env=environment, check=True)
