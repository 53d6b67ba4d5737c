"""The differences between a view and a state of the model, and between a view and the one before."""

import re
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from .model import Record, Secret, Value
from .steps import PREVIOUS, STAGES
from .view import View


def follow_cuts(secret: Secret, view: View) -> Iterator[str]:
    """Drops the versions that have left the history, and names those that must have stayed."""
    now = secret.now
    oldest = 0 if secret.cut_to is None else now.newest - secret.cut_to
    staged = {stage: it for stage, it in now.stages.items() if now.readable(it)}
    for number in sorted(set(now.versions) - set(view.versions)):
        if not now.versions.pop(number).destroyed and number > oldest:
            yield f"history: lacks version {number}"
    for stage, value in staged.items():
        # Vault's `max_versions` of 1 leaves no previous value.
        if not now.has(value) and (stage != PREVIOUS or now.limit != 1):
            yield f"history: lacks the version with {stage}"


def follow_openings(secret: Secret, view: View) -> None:
    """A rollback may open a version without its copies, which then part from it."""
    versions, followed = secret.now.versions, set[int]()
    for number, value in sorted(versions.items()):
        deleted = not view.reads.get(f"version {number}")
        if value.serial in followed and value.deleted != deleted:
            versions[number] = replace(value, deleted=deleted, token=None)
        elif value.serial in secret.may_open and value.deleted:
            followed.add(value.serial)
            value.deleted = deleted


def expected_reads(now: Record, view: View) -> dict[str, list[str | None]]:
    def text(value: Value | None) -> str | None:
        return value.text if value and now.readable(value) else None

    def typed(value: Value | None) -> str | None:
        if now.deleted_to_aws:
            return None
        return (
            f"binary {value.text}"
            if value and text(value) and value.binary
            else text(value)
        )

    reads: dict[str, list[str | None]] = {it: [None] for it in view.reads}
    reads |= {it: [text(now.top)] for it in ("get", "kv get", "read")}
    reads["aws batch"] = [typed(now.top)]
    reads["previous"] = [text(now.previous)] + (
        [] if now.current and now.limit != 1 else [None]
    )
    reads |= {it: [typed(now.staged(it))] for it in STAGES}
    for number, value in now.versions.items():
        reads[f"version {number}"] = reads[f"kv version {number}"] = [text(value)]
        if value.token:
            staged = any(now.staged(it) is value for it in STAGES)
            remembered = staged or value.number in now.versions
            reads[value.token] = [typed(value)] + ([] if remembered else [None])
    for key in [it for it in reads if it.startswith("kv ")]:
        reads[key] = [
            it and re.sub(r'^{"value":"(.*)"}$', r"\1", it) for it in reads[key]
        ]
    return reads


def expected_facts(now: Record, view: View, usual: int) -> dict[str, object]:
    states = {
        number: "destroyed"
        if it.destroyed
        else "kept"
        if now.readable(it)
        else "deleted"
        for number, it in now.versions.items()
    }
    shown = now if now.exists else Record()
    # A secret that was only ever put gives its app's number, but ten only once versions have left.
    may_show_usual = now.exists and (usual != 10 or 1 not in now.versions)
    shows_usual = may_show_usual and view.facts["kv limit"] == usual
    return {
        "states": states | ({now.newest: "current"} if now.current else {}),
        "list": [view.etag] if now.current else [],
        "kv exists": now.exists,
        "kv list": now.exists,
        "kv states": states if now.exists and not now.unborn else {},
        "kv tags": shown.tags,
        "kv limit": shown.limit or (usual if shows_usual else 0),
        "aws exists": now.exists,
        "aws list": now.exists and not now.deleted_to_aws,
        "aws deleted": now.deleted_to_aws,
        "aws tags": shown.tags,
        "aws description": shown.description,
    }


def against_model(secret: Secret, view: View, usual: int) -> Iterator[str]:
    """Also narrows the state to what the view shows, where the manual gives only bounds."""
    now = secret.now
    yield from follow_cuts(secret, view)
    follow_openings(secret, view)
    for key, allowed in expected_reads(now, view).items():
        if view.reads.get(key) not in allowed:
            yield f"{key}: {view.reads.get(key)}, not {allowed[0]}"
    for key, fact in expected_facts(now, view, usual).items():
        if view.facts[key] != fact:
            yield f"{key}: {view.facts[key]}, not {fact}"
    if now.end and view.end and now.end[0] <= view.end <= now.end[1]:
        now.end = (view.end, view.end)
    elif now.end or view.end:
        yield f"lifetime: ends at {view.end}, not within {now.end}"


class Trail:
    """What one name has shown so far. Its rules need no model."""

    def __init__(self) -> None:
        self.last = View()
        self.highest = 0
        self.texts: dict[int, str] = {}
        self.cacheable = [View()]

    def add(
        self, view: View, events: list[dict[str, Any]], erases: bool
    ) -> Iterator[str]:
        if len(set(view.versions.values())) < len(view.versions):
            yield f"numbers: share a version in {view.versions}"
        pairs = [(it, view.reads[f"version {n}"]) for n, it in view.versions.items()]
        for version, text in [*pairs, (view.etag, view.reads["get"])]:
            if version and text and self.texts.setdefault(version, text) != text:
                yield f"numbers: one version was {self.texts[version]}, and is {text}"
        told = self.last.etag
        for event in events:
            if event["version"] <= self.highest:
                yield "watch: a version did not rise"
            # Erasing a hidden secret is a change too.

            if event["deleted"] and told is None and not erases:
                yield "watch: a delete of what was not there"
            self.highest = event["version"]
            told = None if event["deleted"] else event["version"]
        if told != view.etag:
            yield f"watch: is at version {told}, and reads at {view.etag}"
        self.last = view
        self.cacheable.append(view)

    def cached(self, reads: dict[str, str | None], wrote: bool) -> Iterator[str]:
        """A cache may give what was so at any time since its agent's last write."""
        if wrote:
            self.cacheable = [self.last]
        for key, text in reads.items():
            if all(it.reads.get(key) != text for it in self.cacheable):
                yield f"cached {key}: {text}, not {self.last.reads[key]}"
