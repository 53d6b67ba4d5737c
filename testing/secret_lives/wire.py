"""HTTP to an agent's Unix socket, or to Vault on loopback."""

import http.client
import json
import socket
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PATIENCE = 120
FOLDER = "s/"


class InDoubt(Exception):
    """A write may yet apply, so nothing more can be said of this sequence."""


@dataclass
class Answer:
    status: int
    text: str
    etag: str

    @property
    def json(self) -> Any:
        """The body of a success, or else an empty object."""
        return json.loads(self.text) if self.status == 200 else {}


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path: Path) -> None:
        super().__init__("localhost")
        self.path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(PATIENCE)
        self.sock.connect(str(self.path))


@dataclass
class Caller:
    connection: http.client.HTTPConnection

    def ask(
        self,
        method: str,
        path: str,
        body: object = None,
        headers: dict[str, str] | None = None,
    ) -> Answer:
        """Repeats a request for as long as it certainly did not apply for lack of time."""
        text = body if body is None or isinstance(body, str) else json.dumps(body)
        deadline = time.monotonic() + PATIENCE
        while time.monotonic() < deadline:
            try:
                self.connection.request(method, path, text, headers or {})
                got = self.connection.getresponse()
            except ConnectionError as error:
                raise InDoubt(f"{method} {path}: {error}") from error
            answer = Answer(got.status, got.read().decode(), got.getheader("ETag", ""))
            if answer.status == 504:
                raise InDoubt(answer.text)
            busy = answer.status in (429, 503) or "ThrottlingException" in answer.text
            if not busy or "quota" in answer.text:
                return answer
            time.sleep(0.1)
        raise TimeoutError(f"{method} {path}: {answer}")

    def get(self, path: str) -> Answer:
        return self.ask("GET", path)

    def aws(self, operation: str, **fields: object) -> Answer:
        headers = {
            "X-Amz-Target": f"secretsmanager.{operation}",
            "Content-Type": "application/x-amz-json-1.1",
        }
        return self.ask("POST", "/", fields, headers)


class Watch:
    def __init__(self, connection: UnixConnection, caller: Caller) -> None:
        self.caller = caller
        connection.request("GET", f"/v1/watch?after={self.fence()}")
        self.stream = connection.getresponse()
        if self.stream.status in (429, 503):
            raise InDoubt("the watch did not start")

    def fence(self) -> int:
        answer = self.caller.ask("PUT", "/v1/secrets/fence", "")
        assert answer.status == 200, answer
        return int(answer.json["version"])

    def news(self) -> list[dict[str, Any]]:
        """All changes so far: they come in order, so a write of its own ends them."""
        fence, changes = self.fence(), list[dict[str, Any]]()
        for line in self.stream:
            if line.startswith(b"data:"):
                event = json.loads(line[5:])
                if event["version"] >= fence:
                    return changes
                if event.get("name", "").startswith(FOLDER):
                    changes.append(event)
        raise EOFError("the watch ended")
