"""Kedge's HTTP interface as methods."""

import base64
import json
import os
import time
from collections.abc import Generator, Iterable, Sequence
from contextlib import closing, suppress
from dataclasses import KW_ONLY, dataclass, field
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import quote, urlencode, urlsplit

from ._addresses import TcpConnection
from ._doubts import Subject, Writer
from ._errors import Invalid, TooOld, Unavailable
from ._exchange import UnixConnection
from ._keys import Keys
from ._login import Login
from ._pages import ahead, overlays
from ._tls import Connection, FilePath, Files
from ._transport import App, Request, Transport

_MAX_BATCH = 1000
_LONG_PAGE = 20_000
# Before each start of a read, which writes of several secrets may overtake.
_READ_PAUSES = (0, 0, 0.25, 1, 2, 4)


@dataclass(frozen=True)
class Secret:
    value: bytes = field(repr=False)
    version: int

    @property
    def text(self) -> str:
        return self.value.decode()


@dataclass(frozen=True)
class Derivation:
    path: str
    context: str = ""
    length: int = 32


@dataclass(frozen=True)
class Listing:
    """Each name's version, in name order. A watch after `version` misses no later change."""

    secrets: dict[str, int]
    version: int


@dataclass(frozen=True)
class Secrets:
    """In name order. A watch after `version` misses no later change."""

    secrets: dict[str, Secret]
    missing: list[str]
    version: int


@dataclass(frozen=True)
class Version:
    """`get` reads it by its `version` if it is current or kept. Vault calls it by its `number`."""

    version: int
    number: int
    state: Literal["current", "kept", "deleted", "destroyed"]
    written: datetime | None
    writer: str | None


@dataclass(frozen=True)
class Change:
    name: str
    version: int
    deleted: bool


@dataclass(frozen=True)
class Put:
    """For `write`. The options are those of `put`."""

    name: str
    value: bytes | str = field(repr=False)
    _: KW_ONLY
    if_version: int | None = None
    create: bool = False
    ttl: int | None = None


@dataclass(frozen=True)
class Delete:
    """For `write`. The secret need not exist, unless `if_version` is given."""

    name: str
    _: KW_ONLY
    if_version: int | None = None


class Client:
    """Make one with `agent` or `direct`, and share it between threads.

    A request ends within `timeout` seconds, retries included; with 0 it gets one attempt. A write applies at most once.
    """

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._writer = Writer(transport)
        self.keys = Keys(self._json, self._change_key)

    @classmethod
    def agent(
        cls,
        url: str | None = None,
        *,
        token_file: FilePath | None = None,
        timeout: float = 10,
    ) -> Self:
        """Through `kedge agent`, at `unix://PATH`, or at `http://127.0.0.1:PORT` with its token.

        The defaults are `KEDGE_AGENT`, or else the agent's default socket, and `KEDGE_TOKEN_FILE`.
        """
        url = (
            url
            or os.environ.get("KEDGE_AGENT")
            or f"unix://{Path.home()}/.kedge/agent.sock"
        )
        if url.startswith("unix://"):
            return cls(Transport([url], UnixConnection, {}, timeout))
        token_file = token_file or os.environ.get("KEDGE_TOKEN_FILE")
        if not url.startswith("http://") or not token_file:
            raise Invalid(
                "give the agent's unix:// URL, or its http:// URL and its token_file"
            )
        token = Path(token_file).read_text("utf-8-sig").strip()
        headers = {"Authorization": f"Bearer {token}"}
        return cls(
            Transport(
                [url], lambda it: TcpConnection(urlsplit(it).netloc), headers, timeout
            )
        )

    @classmethod
    def direct(
        cls,
        urls: str | Sequence[str],
        *,
        ca: FilePath,
        cert: FilePath,
        key: FilePath | None = None,
        timeout: float = 10,
    ) -> Self:
        """Straight to nearby key nodes, with a certificate. Its key is in the same PEM, or in `key`.

        It follows those files. Give it two or more nodes, so that one's failure does not send it to another region.
        It learns of nodes in other regions, and keeps a connection to one for when its own is cut off.
        """
        urls = [urls] if isinstance(urls, str) else urls
        if not urls or not all(url.startswith("https://") for url in urls):
            raise Invalid("give one or more nodes' https:// URLs")
        urls, files = [url.rstrip("/") for url in urls], Files(ca, cert, key)
        dial = partial(Connection, current=files.current)
        return cls(Transport(urls, dial, {}, timeout, files=files))

    @classmethod
    def login(
        cls, profile: FilePath, *, executable: FilePath = "kedge", timeout: float = 10
    ) -> Self:
        """Like `direct`, for a profile with a `[login]` table or a renewable certificate.

        It logs in or renews by itself, in good time.
        """
        login = Login(profile, executable)
        return cls(Transport(login.urls, login.dial, {}, timeout, login))

    def derive(
        self, path: str, context: str = "", length: int = 32, generation: int = 0
    ) -> bytes:
        """The same app, path, context, length and generation always give the same key."""
        return self._derive(path, context, length, generation)[0]

    def derive_newest(
        self, path: str, context: str = "", length: int = 32
    ) -> tuple[bytes, int]:
        """A key of the newest generation, and that generation's number."""
        return self._derive(path, context, length, "newest")

    def _derive(
        self, path: str, context: str, length: int, generation: int | str
    ) -> tuple[bytes, int]:
        request = {"path": path, "context": context, "length": length}
        answer = self._json("POST", "/v1/derive", request | {"generation": generation})
        return base64.b64decode(answer["key"]), answer["generation"]

    def derive_many(self, derivations: Iterable[Derivation]) -> list[bytes]:
        requests, keys = [vars(derivation) for derivation in derivations], []
        app = App()
        for start in range(0, len(requests), _MAX_BATCH):
            batch = {"requests": requests[start : start + _MAX_BATCH]}
            keys += self._json("POST", "/v1/derive/batch", batch, start > 0, app)[
                "keys"
            ]
        return [base64.b64decode(key["key"]) for key in keys]

    def get(
        self, name: str, version: int | Literal["previous"] | None = None
    ) -> Secret:
        response, value = self._transport.request(
            "GET", _secret(name) + _query(version=version)
        )
        return Secret(value, int(response.headers["ETag"].strip('"')))

    def history(self, name: str) -> Sequence[Version]:
        """The versions that are kept, newest first."""
        history = self._json("GET", "/v1/history/" + quote(name, safe=""))
        return [
            Version(
                kept["version"],
                kept["number"],
                kept["state"],
                kept["written"] and datetime.fromtimestamp(kept["written"], UTC),
                kept["writer"],
            )
            for kept in history["versions"]
        ]

    def read(self, names: Iterable[str] = (), *, prefix: str | None = None) -> Secrets:
        """The secrets with these names or this prefix.

        Up to 1,000 of them and 1 MiB of values take one round trip, and are all as of one moment.
        However many there are, no `write` shows in part.
        """
        if isinstance(names, str):
            raise Invalid("give a list of names, or use `get` for one")
        request = {"names": [*names], "prefixes": [] if prefix is None else [prefix]}
        for pause in _READ_PAUSES:
            time.sleep(pause)
            with suppress(TooOld):
                return self._read(request, prefix)
        raise Unavailable(
            "these secrets change faster than they can be read; read fewer"
        )

    def _read(self, request: dict[str, Any], prefix: str | None) -> Secrets:
        ask = partial(self._json, app=App())
        page = ask("POST", "/v1/read", request)
        version = page["version"]

        def read_after(name: str, may_wait: bool = False) -> Any:
            return ask("POST", "/v1/read", request | {"after": name}, may_wait)

        def list_after(name: str, limit: int) -> list[str]:
            query = _query(prefix=prefix, after=name, limit=limit)
            listed = ask("GET", "/v1/secrets" + query)["secrets"]
            return [secret["name"] for secret in listed]

        guessed = iter(()) if prefix is None else ahead(page, read_after, list_after)
        found, has_pages, last = _found(page), page["next"] is not None, version
        while page["next"] is not None:
            page = next(guessed, None) or read_after(page["next"], may_wait=True)
            found |= _found(page)
            last = max(last, page["version"])
        if has_pages:
            for page in overlays(
                version,
                last,
                lambda more: ask("POST", "/v1/read", request | more, True),
            ):
                found |= _found(page)
        secrets = {name: it for name in sorted(found) if (it := found[name])}
        return Secrets(secrets, sorted({*request["names"]} - {*secrets}), version)

    def put(
        self,
        name: str,
        value: bytes | str,
        *,
        if_version: int | None = None,
        create: bool = False,
        ttl: int | None = None,
    ) -> int:
        """Returns the new version. With `create` the secret must not exist; `ttl` is in seconds."""
        headers = _if_at(if_version) | ({"If-None-Match": "*"} if create else {})
        put = Request("PUT", _secret(name) + _query(ttl=ttl), _bytes(value), headers)
        return int(self._writer.write([Subject(name)], put)["version"])

    def delete(self, name: str, *, if_version: int | None = None) -> int:
        delete = Request("DELETE", _secret(name), None, _if_at(if_version))
        return int(self._writer.write([Subject(name)], delete)["version"])

    def write(self, writes: Iterable[Put | Delete]) -> dict[str, int | None]:
        """Up to 100 secrets and 1 MiB of values. All apply, or none does.

        Returns each name's new version, or None for a delete that found nothing.
        """
        writes = [*writes]
        request = _post("/v1/write", {"writes": [_entry(write) for write in writes]})
        subjects = [Subject(write.name) for write in writes]
        written = self._writer.write(subjects, request)["writes"]
        return {it["name"]: it["version"] for it in written}

    def list(self, prefix: str = "") -> Listing:
        ask = partial(self._json, app=App())
        page = ask("GET", "/v1/secrets" + _query(prefix=prefix, limit=_MAX_BATCH))
        listing = Listing({}, page["version"])
        while True:
            listing.secrets.update(
                (secret["name"], secret["version"]) for secret in page["secrets"]
            )
            if page["next"] is None:
                return listing
            page = ask(
                "GET",
                "/v1/secrets"
                + _query(prefix=prefix, after=page["next"], limit=_LONG_PAGE),
                is_later_page=True,
            )

    def watch(
        self, prefix: str = "", after: int | None = None
    ) -> Generator[Change, None, None]:
        """Every change after version `after`, or after this call, once and in order. It waits out outages."""
        app = App()
        after = self._now(prefix, app) if after is None else after
        return self._changes(prefix, after, app)

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _now(self, prefix: str, app: App) -> int:
        """From a watch's first event, since a role may allow watching and not listing."""
        target = "/v1/watch" + _query(prefix=prefix)
        lines = self._transport.lines(lambda: target, app, waits_out_outages=False)
        with closing(lines):
            first = next(it for it in map(_event, lines) if "version" in it)
        return int(first["version"]) - ("name" in first)

    def _changes(
        self, prefix: str, after: int, app: App
    ) -> Generator[Change, None, None]:
        def resume() -> str:
            return "/v1/watch" + _query(prefix=prefix, after=after)

        for event in map(_event, self._transport.lines(resume, app)):
            # Opening the next stream would raise any other error again. This one it may not.
            if event.get("code") == "too_old":
                raise TooOld(event["message"])
            after = event.get("version", after)
            if "name" in event:
                yield Change(event["name"], event["version"], event["deleted"])

    def _change_key(self, name: str, change: object) -> Any:
        request = _post("/v1/keys/" + quote(name, safe=""), change)
        return self._writer.write([Subject(name, is_key=True)], request)

    def _json(
        self,
        method: str,
        target: str,
        request: object = None,
        is_later_page: bool = False,
        app: App | None = None,
    ) -> Any:
        body = None if request is None else json.dumps(request).encode()
        return json.loads(
            self._transport.request(method, target, body, None, is_later_page, app)[1]
        )


def _found(page: Any) -> dict[str, Secret | None]:
    return dict.fromkeys(page["missing"]) | {
        it["name"]: Secret(base64.b64decode(it["value"]), it["version"])
        for it in page["secrets"]
    }


def _bytes(value: bytes | str) -> bytes:
    return value.encode() if isinstance(value, str) else bytes(memoryview(value))


def _entry(write: Put | Delete) -> dict[str, object]:
    if not isinstance(write, Put | Delete):
        raise Invalid("give a list of `kedge.Put` and `kedge.Delete`")
    entry: dict[str, object] = {"name": write.name, "if_version": write.if_version}
    if isinstance(write, Delete):
        return entry | {"delete": True}
    value = base64.b64encode(_bytes(write.value)).decode()
    return entry | {"value": value, "if_absent": write.create, "ttl": write.ttl}


def _event(line: bytes) -> Any:
    return json.loads(line.removeprefix(b"data:")) if line.startswith(b"data:") else {}


def _secret(name: str) -> str:
    return "/v1/secrets/" + quote(name, safe="")


def _query(**parameters: str | int | None) -> str:
    given = {name: value for name, value in parameters.items() if value is not None}
    return "?" + urlencode(given) if given else ""


def _if_at(version: int | None) -> dict[str, str]:
    return {} if version is None else {"If-Match": f'"{version}"'}


def _post(target: str, body: object) -> Request:
    return Request("POST", target, json.dumps(body).encode())
