"""Each kind of client behind one interface, which records its calls."""

import asyncio
import base64
import json
import uuid
from abc import ABC, abstractmethod
from asyncio.subprocess import DEVNULL, PIPE, Process
from collections.abc import Sequence
from contextlib import suppress
from email.utils import formatdate
from pathlib import Path
from time import monotonic
from typing import Any

from ..cluster import PATIENCE
from ..wire import BROKEN, Route
from .link import Link
from .story import (
    FILLER,
    OK,
    RECEIPTS,
    SHELF,
    UNKNOWN,
    Call,
    Read,
    Shown,
    Story,
    Watch,
    Write,
    digest,
)

Answer = dict[str, Any]
Words = Sequence[str | Path]
LONGEST_LINE = 1 << 25


class Client(ABC):
    """It alone writes the group of its name, whose secrets lie before and after the filler."""

    def __init__(self, name: str, story: Story) -> None:
        self.name, self.story, self.count = name, story, 0
        self.certificate = f"{SHELF}a/{name}/certificate"
        self.has_cache = False

    @abstractmethod
    async def ask(self, verb: str, subject: Any) -> Answer:
        """In the words of `kedge --json`."""

    def token(self, number: int) -> str:
        """It goes from one end of the shelf to the other."""
        return f"{SHELF}{'by'[number % 2]}/{self.name}/token-{number}"

    async def rotate(self) -> Write:
        self.count += 1
        value, key = f"{self.name} {self.count}", f"{SHELF}z/{self.name}/key"
        puts = dict.fromkeys((self.certificate, key, self.token(self.count)), value)
        return await self.write({self.token(self.count - 1): None, **puts})

    async def write(self, entries: dict[str, str | None]) -> Write:
        receipt = f"{RECEIPTS}{len(self.story.writes)}"
        write = Write(**self._begin(), entries=entries, receipt=receipt)
        self.story.writes.append(write)
        writes = [_entry(*each) for each in (entries | {receipt: "."}).items()]
        answer = await self.ask("write", {"writes": writes})
        write.version = _end(write, answer).get("version", 0)
        return write

    async def read(self, prefix: str = SHELF) -> Read:
        read = Read(**self._begin(), prefix=prefix)
        answer = _end(read, await self.ask("read", prefix))
        return self._keep(read, answer.get("secrets", []))

    async def get(self) -> Read:
        read = Read(**self._begin(), prefix=self.certificate, may_lag=self.has_cache)
        answer = await self.ask("get", self.certificate)
        _end(read, {} if answer.get("code") == "not_found" else answer)
        return self._keep(read, [] if "code" in answer else [answer])

    def _begin(self) -> Answer:
        return {"client": self.name, "scene": self.story.scene, "sent": monotonic()}

    def _keep(self, read: Read, secrets: list[Answer]) -> Read:
        shown: Shown = {
            it["name"]: (base64.b64decode(it["value"]).decode("latin-1"), it["version"])
            for it in secrets
        }
        if [it["name"] for it in secrets] != sorted(shown):
            read.outcome = "names out of order"
        return keep(self.story, read, shown)


class Plain(Client):
    """HTTP straight to a node, with one attempt and one page for each call."""

    def __init__(self, name: str, story: Story, route: Route) -> None:
        super().__init__(name, story)
        self.route = route

    async def ask(self, verb: str, subject: Any) -> Answer:
        body = {"prefixes": [subject]} if verb == "read" else subject
        return await self.request("POST", f"/v1/{verb}", json.dumps(body))

    async def request(
        self, method: str, target: str, body: str = "", **headers: str
    ) -> Answer:
        failure = UNKNOWN if target == "/v1/write" else "unavailable"
        try:
            connection = await self.route.connect()
        except BROKEN:
            return {"code": "unavailable"}
        try:
            async with asyncio.timeout(10):
                connection.send(method, target, headers, body.encode())
                await connection.status()
                answer = await connection.body()
        except BROKEN:
            connection.close()
            return {"code": failure}
        self.route.keep(connection)
        return dict(json.loads(answer))

    async def insist(self, method: str, target: str, body: str = "") -> Answer:
        key = {"Idempotency-Key": str(uuid.uuid4()), "Date": formatdate(usegmt=True)}
        async with asyncio.timeout(PATIENCE):
            while True:
                headers = {} if method == "GET" else key
                answer = await self.request(method, target, body, **headers)
                if "code" not in answer:
                    return answer
                await asyncio.sleep(0.1)

    async def withdraw(self) -> None:
        """Deletes the token just before the write that would."""
        name = self.token(self.count)
        write = Write(**self._begin(), entries={name: None})
        self.story.writes.append(write)
        answer = await self.insist("DELETE", f"/v1/secrets/{name}")
        write.version = _end(write, answer)["version"]


class Program(Client):
    """A process that takes calls as lines of JSON. Another of its kind watches."""

    def __init__(self, name: str, story: Story, link: Link, words: Words) -> None:
        super().__init__(name, story)
        self.link, self.words = link, words
        self.caller: Process | None = None
        self.watcher: Process | None = None
        self.watched = 0

    async def ask(self, verb: str, subject: Any) -> Answer:
        self.caller = self.caller or await _start(self.words)
        assert self.caller.stdout
        _tell(self.caller, verb, subject)
        async with asyncio.timeout(2 * PATIENCE):
            line = await self.caller.stdout.readline()
        return dict(json.loads(line)) if line else {"code": "its process has ended"}

    async def watch(self, after: int) -> None:
        """Until the watch ends."""
        watch, self.watched = Watch(self.name, after), after
        self.story.watches.append(watch)
        self.watcher = await self._start_watch(after)
        assert self.watcher.stdout
        async for line in self.watcher.stdout:
            if "code" in (event := json.loads(line)):
                watch.outcome = event["code"]
                break
            watch.events.append((event["name"], event["version"], event["deleted"]))
            self.watched = event["version"]
        else:
            watch.outcome = _failure((await self.watcher.communicate())[1])["code"]
        await _stop(self.watcher)

    async def stop(self) -> None:
        for process in filter(None, (self.caller, self.watcher)):
            await _stop(process)

    async def _start_watch(self, after: int) -> Process:
        _tell(process := await _start(self.words), "watch", SHELF, after)
        return process


class Command(Program):
    """A process for each call."""

    async def ask(self, verb: str, subject: Any) -> Answer:
        words = {"get": [subject], "read": ["--prefix", subject], "write": ["-"]}
        self.caller = await _start([*self.words, verb, *words[verb]], errors=PIPE)
        async with asyncio.timeout(2 * PATIENCE):
            out, errors = await self.caller.communicate(json.dumps(subject).encode())
        return _failure(errors) if self.caller.returncode else dict(json.loads(out))

    async def _start_watch(self, after: int) -> Process:
        words = *self.words, "watch", SHELF, "--after", str(after)
        return await _start(words, errors=PIPE)


def keep(story: Story, read: Read, shown: Shown) -> Read:
    filler = {name: it[0] for name, it in shown.items() if name.startswith(FILLER)}
    read.shown = {name: it for name, it in shown.items() if name not in filler}
    read.filler = digest(filler)
    story.reads.append(read)
    return read


def _end(call: Call, answer: Answer) -> Answer:
    call.ended, call.outcome = monotonic(), answer.get("code", OK)
    call.message = answer.get("message", "")
    return answer


def _entry(name: str, value: str | None) -> Answer:
    if value is None:
        return {"name": name, "delete": True}
    return {"name": name, "value": base64.b64encode(value.encode()).decode()}


def _failure(errors: bytes | None) -> Answer:
    with suppress(ValueError, IndexError):
        return dict(json.loads((errors or b"").splitlines()[-1]))
    return {"code": f"its process has ended with {errors!r}"}


async def _start(words: Words, errors: int = DEVNULL) -> Process:
    tied = "setpriv", "--pdeathsig", "KILL", *words
    return await asyncio.create_subprocess_exec(
        *tied, stdin=PIPE, stdout=PIPE, stderr=errors, limit=LONGEST_LINE
    )


def _tell(process: Process, *call: object) -> None:
    assert process.stdin
    process.stdin.write(json.dumps(call).encode() + b"\n")


async def _stop(process: Process) -> None:
    with suppress(ProcessLookupError):
        process.kill()
    await process.communicate()
