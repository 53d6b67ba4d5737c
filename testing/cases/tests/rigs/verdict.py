"""Prints a case's findings, and exits with 0 (right), 1 (the bug) or 2 (could not test).

With CONTROL=1 each case leaves its trigger out.
"""

import os
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor

CONTROL = os.environ.get("CONTROL") == "1"


class Untested(Exception):
    """A step before the fault failed, so the run says nothing about the fault."""


def need(holds, message):
    if not holds:
        raise Untested(message)
    return holds


def judge(*cases):
    """Runs the cases side by side. Each yields findings: (is right, expected, got)."""
    with ThreadPoolExecutor(len(cases)) as pool:
        codes = []
        for code, lines in pool.map(run, cases):
            codes.append(code)
            print("\n".join(lines), flush=True)
    sys.exit(1 if 1 in codes else max(codes))


def run(case):
    name, code, lines = case.__name__.replace("_", " "), 0, []
    try:
        for is_right, expected, got in case():
            code = max(code, int(not is_right))
            lines += [
                f"{'right' if is_right else 'WRONG'}: {name}",
                f"  expected: {expected}",
                f"  got:      {got}",
            ]
    except Exception as error:  # noqa: BLE001
        why = error if isinstance(error, Untested) else traceback.format_exc()
        code = code or 2
        lines.append(f"UNTESTED: {name}: {why}")
    return code, lines
