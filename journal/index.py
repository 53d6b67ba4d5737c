#!/usr/bin/env python3
"""Writes an index for each area of the journal from entries.tsv. With --check, it only says what is out of date."""

import argparse
import csv
import sys
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).parent
AREAS = {
    "design": "The design and its formats",
    "registry": "The registry, members and time",
    "recovery": "Cold starts, rollbacks and recovery",
    "writes": "Writes",
    "storage": "Storage and catching up",
    "clients": "Clients and overload",
    "cost": "A request's cost",
    "rights": "Identity and rights",
    "audit": "The audit trail",
    "secrets": "Secrets and keys",
    "backups": "Backups and imports",
    "agent": "The agent and its protocols",
    "operating": "Using and running it",
    "testing": "Testing",
    "measuring": "Measuring",
}
STATUSES = ("current", "replaced", "rejected")


@dataclass(frozen=True)
class Entry:
    file: str
    area: str
    release: str
    status: str
    replaced_by: str | None = None


def link(file: str) -> str:
    title = (HERE / file).read_text().partition("\n")[0].lstrip("# ")
    return f"[{title}](../{file})".replace("|", "\\|")


def table(heading: str, entries: list[Entry]) -> str:
    rows = [f"\n## {heading}\n| Entry | Release | Status |\n|---|---|---|\n"]
    for entry in sorted(entries, key=lambda it: (it.release, it.file), reverse=True):
        successor = f" by {link(entry.replaced_by)}" if entry.replaced_by else ""
        rows.append(
            f"| {link(entry.file)} | {entry.release} | {entry.status}{successor} |\n"
        )
    return "".join(rows) if entries else ""


def page(area: str, entries: list[Entry]) -> str:
    own = [it for it in entries if it.area == area]
    bugs = [it for it in own if it.file.startswith("bugs/")]
    head = f"# {AREAS[area]}\n\nPart of [the journal](../README.md), newest first. `journal/index.py` writes this page.\n"
    return (
        head
        + table("Decisions", [it for it in own if it not in bugs])
        + table("Bugs", bugs)
    )


def mistakes(entries: list[Entry]) -> list[str]:
    files = {
        str(it.relative_to(HERE))
        for folder in (HERE, HERE / "bugs", HERE / "evidence")
        for it in folder.glob("*.md")
    } - {"README.md"}
    listed = [it.file for it in entries]
    named = {*listed, *(it.replaced_by for it in entries if it.replaced_by)}
    return [
        *(f"{it} has no row" for it in sorted(files - set(listed))),
        *(f"{it} does not exist" for it in sorted(named - files)),
        *(f"{it} has several rows" for it in sorted(files) if listed.count(it) > 1),
        *(
            f"{it.file} needs one of the areas {', '.join(AREAS)}"
            for it in entries
            if it.area not in AREAS
        ),
        *(
            f"{it.file} needs one of {', '.join(STATUSES)}"
            for it in entries
            if it.status not in STATUSES
        ),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true")
    only_checks = parser.parse_args().check
    with (HERE / "entries.tsv").open() as file:
        entries = [Entry(**row) for row in csv.DictReader(file, delimiter="\t")]
    if found := mistakes(entries):
        sys.exit("\n".join(f"journal/entries.tsv: {it}" for it in found))
    for area in AREAS:
        path, text = HERE / "index" / f"{area}.md", page(area, entries)
        if not only_checks:
            path.write_text(text)
        elif path.read_text() != text:
            sys.exit(f"journal/index/{area}.md is out of date: run journal/index.py")


if __name__ == "__main__":
    main()
