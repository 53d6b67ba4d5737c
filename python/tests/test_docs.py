"""The manual's links lead somewhere, its index lists every page, and its known issues are those that have tests."""

import re
import tomllib

import pytest
from conftest import ROOT

MANUAL = sorted((ROOT / "docs").rglob("*.md"))
PAGES = [ROOT / "README.md", ROOT / "CHANGELOG.md", ROOT / "CONTRIBUTING.md", *MANUAL]


def prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def links(page):
    """The file and the anchor of each relative link."""
    for link in re.findall(r"\]\((?!\w+:)([^)\s]+)", prose(page)):
        path, _, anchor = link.partition("#")
        yield (page.parent / path if path else page).resolve(), anchor


def anchors(page):
    """Those that GitHub gives the headings."""
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in headings}


@pytest.mark.parametrize("page", PAGES, ids=lambda it: str(it.relative_to(ROOT)))
def test_every_relative_link_resolves(page):
    broken = [
        f"{target}#{anchor}"
        for target, anchor in links(page)
        if not target.exists() or (anchor and anchor not in anchors(target))
    ]
    assert not broken, "\n".join(broken)


def test_the_index_lists_every_page():
    index = ROOT / "docs/README.md"
    listed = {target for target, _ in links(index)}
    assert [it for it in MANUAL if it != index and it.resolve() not in listed] == []


def test_known_issues_and_their_tests_match():
    pages = [ROOT / "docs/reference/known-issues.md", ROOT / "docs/trust-model.md"]
    named = {it for page in pages for it in re.findall(r"`(\w+)…`", page.read_text())}
    patterns = ["crates/**/*.rs", "python/tests/*.py"]
    patterns += [f"testing/*/{it}/**/*.rs" for it in ("src", "tests")]
    source = "".join(file.read_text() for it in patterns for file in ROOT.glob(it))
    tests = re.findall(r"(?:fn |def test_)known_issue_(\w+)", source)
    cases = tomllib.loads((ROOT / "testing/cases/tests/cases.toml").read_text())
    tests += [name for name, it in cases.items() if not it.get("is_mended")]
    without_a_row = [it for it in tests if not it.startswith(tuple(named))]
    without_a_test = [it for it in named if not any(t.startswith(it) for t in tests)]
    assert tests and (without_a_row, without_a_test) == ([], [])
