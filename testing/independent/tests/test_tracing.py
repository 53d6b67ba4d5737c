"""The check of tracing passes a true account of three requests, and fails each false one."""

import asyncio
import json
from subprocess import CompletedProcess
from types import SimpleNamespace

import pytest

from testing.independent import tracing
from testing.independent.faults import Hosts
from testing.independent.record import Record
from testing.independent.tracing import Traced, Tracer

FALSEHOODS = {
    "wrong ids": lambda it: setattr(it.read, "echo", "other"),
    "wrong timings": lambda it: it.read.phases.update(quorum=700),
    "untrue slow requests": lambda it: it.log[0].update(result="unavailable"),
    "overfull seconds": lambda it: it.log.extend(it.log * 32),
    "slow requests that a log": lambda it: it.log[0].update(request_id=None),
    "records of no request": lambda it: it.trail[0].update(request_id="other"),
    "requests with no record": lambda it: it.trail.pop(),
    "unread secrets": lambda it: it.unused.clear(),
    "read secrets": lambda it: it.unused.append({"name": "a"}),
    "secrets by `app usage`": lambda it: it.secrets.update(used=3),
}


def complaints(falsify, folder, monkeypatch):
    node, record = SimpleNamespace(id="n", name="node-0"), Record()
    cluster = SimpleNamespace(nodes=[node], folder=folder / "cluster")
    tracer = Tracer(Hosts(cluster, None, record, None), "app")
    read = Traced("read", "a", "id", "me", "node-0", 0, 1, 200, "id", {"total": 600})
    tracer.calls = [
        read,
        *(Traced("write", n, "", "me", "node-0", 0, 1, 200) for n in "ab"),
    ]
    tracer.unread = ["b"]
    line = {"app": "app", "instance": "me", "time": "t", "from_block": False}
    story = SimpleNamespace(
        read=read,
        log=[
            {
                **line,
                "node": "n",
                "request_id": "id",
                "kind": "read",
                "ms": 600,
                "result": "ok",
            }
        ],
        trail=[
            {**line, "event": "get", "name": "a", "request_id": "id"},
            *({**line, "event": "put", "name": name} for name in "ab"),
        ],
        unused=[{"name": "b"}],
        secrets={"used": 2},
    )
    falsify(story)

    async def command(_, verb, *rest):
        lines = {
            "usage": [{"apps": {"app": {"secrets": story.secrets}}}],
            "slow": [{"requests": story.log}],
            "export": story.trail,
            "unused": [{"unused": story.unused}],
        }[verb]
        return CompletedProcess([], 0, "\n".join(map(json.dumps, lines)), "")

    monkeypatch.setattr(tracer, "command", command)
    monkeypatch.setattr(tracing, "UNSEALED_S", 0)
    tracer.check_answers()
    for check in (
        tracer.check_usage(),
        tracer.check_slow([node]),
        tracer.check_trail({}),
    ):
        asyncio.run(check)
    return [it.what for it in record.figures if not it.least <= it.value <= it.most]


def test_the_truth_passes(tmp_path, monkeypatch):
    assert complaints(lambda _: None, tmp_path, monkeypatch) == []


@pytest.mark.parametrize("what", FALSEHOODS)
def test_each_falsehood_fails(what, tmp_path, monkeypatch):
    found = complaints(FALSEHOODS[what], tmp_path, monkeypatch)
    assert any(each.startswith(what) for each in found)
