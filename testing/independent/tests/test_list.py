"""The list of promises names only tests that exist."""

import re

from testing.independent.cluster import ROOT


def test_each_named_test_exists():
    page = (ROOT / "docs/evidence/promises.md").read_text()
    named = set(re.findall(r"`(?:\w+::)?((?:[a-z0-9]+_){3,}[a-z0-9]+)`", page))
    defined = {
        name
        for pattern in (
            "crates/**/*.rs",
            "testing/*/[st]*/**/*.rs",
            "python/tests/*.py",
        )
        for file in ROOT.glob(pattern)
        for name in re.findall(r"(?:fn|def) (\w+)", file.read_text())
    }
    assert len(named) > 100 and named - defined == set()
