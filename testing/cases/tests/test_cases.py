"""Runs each open bug's case on real processes, as a strict expected failure.

A case exits with 1 and prints WRONG while its bug is there. Any other outcome fails its test.
One that is marked as mended must pass.
"""

import os
import re
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

HERE = Path(__file__).parent
ROOT = HERE.parents[2]
CASES = tomllib.loads((HERE / "cases.toml").read_text())
AT_ONCE = min(4, 1 + len(os.sched_getaffinity(0)) // 8)
TRIES_BY_CHANCE = 6


class BugIsThere(Exception):
    pass


def run(name):
    reason = CASES[name].get("on_request")
    limit = "30m" if reason else "5m"
    command = ["timeout", "-k10", limit, sys.executable, HERE / f"cases/{name}.py"]
    for _ in range(TRIES_BY_CHANCE if reason == "by chance" else 1):
        result = subprocess.run(
            command,
            cwd=ROOT,
            env=os.environ | {"PYTHONPATH": str(HERE)},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            check=False,
        )
        if result.returncode:
            break
    return result


@pytest.fixture(scope="module")
def results(request):
    """The chosen cases run side by side, and each test waits for its own."""
    tests = [it for it in request.session.items if "results" in it.fixturenames]
    names = [it.callspec.params["name"] for it in tests]
    pool = ThreadPoolExecutor(AT_ONCE)
    yield {name: pool.submit(run, name) for name in names}
    pool.shutdown(cancel_futures=True)


def parameter(name):
    reason = CASES[name].get("on_request")
    marks = [pytest.mark.on_request(reason)] if reason else []
    if CASES[name].get("is_mended"):
        return pytest.param(name, id=f"mended_{name}", marks=marks)
    marks.append(pytest.mark.xfail(strict=True, raises=BugIsThere))
    return pytest.param(name, id=f"known_issue_{name}", marks=marks)


@pytest.mark.parametrize("name", [parameter(it) for it in CASES])
def test_case(results, name):
    result = results[name].result()
    print(result.stdout)
    if result.returncode == 1 and re.search("^WRONG", result.stdout, re.MULTILINE):
        raise BugIsThere
    assert result.returncode == 0, "a step before the bug failed"


def test_every_case_is_listed():
    assert {it.stem for it in HERE.glob("cases/*.py")} == set(CASES)
