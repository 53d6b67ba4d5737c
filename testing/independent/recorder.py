"""Sends requests as docs/reference/api.md describes them, and writes down what comes back."""

import asyncio
import base64
import hashlib
import json
import random
from dataclasses import replace
from time import monotonic, time
from urllib.parse import quote, urlencode

from .record import DERIVES, NO_ANSWER, WRITES, Call, Record, Stream
from .wire import BROKEN, Connection, Route

# Well past the promised 5 s, so that a late answer is seen.
PATIENCE = 8


def digest(value: bytes) -> str:
    return hashlib.sha256(value).hexdigest()[:20]


async def send(
    record: Record, route: Route, call: Call, body: bytes = b"", limit: int = 1000
) -> Call:
    call.client, call.via, call.sent = route.client, route.via, monotonic()
    route.busy += 1
    connection = None
    try:
        connection = await route.connect()
        call.sent, call.status = monotonic(), NO_ANSWER
        call.is_http2 = not isinstance(connection, Connection)
        async with asyncio.timeout(PATIENCE):
            method, target, headers, body = _request(call, body, limit, route.mount)
            # On the same connections as those without, which no lease may answer.
            if route.tls and call.op in DERIVES and random.random() < 0.5:
                call.tells_time, headers["Kedge-Time"] = True, str(int(time()))
            connection.send(method, target, headers, body)
            status, answer = await connection.status(), await connection.body()
        _take(call, status, connection.headers, answer)
        call.listed = [(name.removeprefix(route.mount), v) for name, v in call.listed]
        route.keep(connection)
        connection = None
    except BROKEN:
        pass
    finally:
        if connection:
            connection.close()
        route.busy -= 1
        call.ended = monotonic()
        record.calls.append(call)
    return call


async def send_together(
    record: Record, route: Route, parts: list[tuple[Call, bytes]]
) -> None:
    """One request, which is recorded as a put for each of its parts."""
    writes = [
        {"name": put.name, "value": base64.b64encode(body).decode()}
        for put, body in parts
    ]
    request = json.dumps({"writes": writes}).encode()
    whole = Call("write", route.app, together=parts[0][0].write)
    try:
        await send(Record(), route, whole, request)
    finally:
        for put, _ in parts:
            version = dict(whole.listed).get(put.name, 0)
            part = replace(whole, op="put", name=put.name, version=version, listed=[])
            record.calls.append(replace(part, write=put.write, value=put.value))


async def watch(record: Record, route: Route, stream: Stream, seconds: float) -> int:
    """Follows one connection until it fails, falls silent or has lasted long enough. Returns its status."""
    stream.client, stream.via = route.client, route.via
    record.streams.append(stream)
    query, headers = {"prefix": stream.prefix, "after": str(stream.after)}, {}
    if stream.after % 2:
        headers["Last-Event-ID"] = query.pop("after")
    connection, status, text, end = None, NO_ANSWER, b"", monotonic() + seconds
    try:
        connection = await route.connect()
        async with asyncio.timeout(3) as silence:
            connection.send("GET", f"/v1/watch?{urlencode(query)}", headers, b"")
            if (status := await connection.status()) != 200:
                return status
            async for chunk in connection.chunks():
                *events, text = (text + chunk).split(b"\n\n")
                for event in events:
                    lines = (
                        line.partition(": ") for line in event.decode().split("\n")
                    )
                    fields = {name: value for name, _, value in lines}
                    if fields.get("event") == "error":
                        return status
                    if "data" in fields:
                        data = json.loads(fields["data"])
                        seen = fields["event"], data["version"], data.get("name", "")
                        stream.events.append((monotonic(), *seen))
                if monotonic() > end:
                    break
                silence.reschedule(monotonic() + 3)
    except BROKEN:
        pass
    finally:
        if connection:
            connection.close()
    return status


def _request(
    call: Call, body: bytes, limit: int, mount: str
) -> tuple[str, str, dict[str, str], bytes]:
    if call.op == "derive":
        asked = [{"path": p, "context": c, "length": n} for p, c, n, _ in call.keys]
        if len(asked) == 1:
            return "POST", "/v1/derive", {}, json.dumps(asked[0]).encode()
        return "POST", "/v1/derive/batch", {}, json.dumps({"requests": asked}).encode()
    if call.op in ("numbered", "newest", "hmac"):
        ((path, context, length, _),) = call.keys
        if call.op == "hmac":
            use = {
                "op": "hmac",
                "key": path,
                "data": base64.b64encode(context.encode()).decode(),
            }
            return "POST", "/v1/use", {}, json.dumps(use).encode()
        generation = call.wanted if call.op == "numbered" else call.op
        one = {
            "path": path,
            "context": context,
            "length": length,
            "generation": generation,
        }
        return "POST", "/v1/derive", {}, json.dumps(one).encode()
    if call.op == "write":
        return "POST", "/v1/write", {}, body
    if call.op == "batch":
        which = {"names": call.names} if call.names else {"prefixes": [call.name]}
        page = {**which, "after": call.after or None}
        return "POST", "/v1/read", {}, json.dumps(page).encode()
    if call.op == "list":
        query = {"prefix": mount + call.name, "after": call.after, "limit": limit}
        return "GET", f"/v1/secrets?{urlencode(query)}", {}, b""
    if call.op == "history":
        return "GET", f"/v1/history/{quote(mount + call.name)}", {}, b""
    target = f"/v1/secrets/{quote(mount + call.name)}"
    if call.op not in WRITES:
        which_version = {"previous": "previous", "version": call.wanted}.get(call.op)
        return (
            "GET",
            target + f"?version={which_version}" * bool(which_version),
            {},
            b"",
        )
    headers = {
        "If-Match": f'"{call.if_match}"' if call.if_match else "",
        "If-None-Match": "*" if call.if_absent else "",
        "Idempotency-Key": call.idempotency_key,
    }
    target += f"?ttl={call.ttl}" if call.ttl else ""
    return call.op.upper(), target, {k: v for k, v in headers.items() if v}, body


def _take(call: Call, status: int, headers: dict[str, str], answer: bytes) -> None:
    call.status = status
    if status == 200 and call.op in ("get", "previous", "version"):
        call.version, call.value = int(headers["etag"].strip('"')), digest(answer)
        return
    fields = json.loads(answer)
    if status != 200:
        call.code, call.message = fields["code"], fields["message"]
    elif call.op == "history":
        call.writers = [(v["version"], v["writer"] or "") for v in fields["versions"]]
        call.version = call.writers[0][0]
    elif call.keys:
        made, number = (
            ("data", "version") if call.op == "hmac" else ("key", "generation")
        )
        call.version = fields.get(number, 0)
        keys = [
            base64.b64decode(each[made]).hex() for each in fields.get("keys", [fields])
        ]
        call.keys = [
            (p, c, n, key) for (p, c, n, _), key in zip(call.keys, keys, strict=True)
        ]
    else:
        call.version, call.next = fields["version"], fields.get("next")
        entries = fields.get("writes" if call.op == "write" else "secrets", [])
        call.listed = [(each["name"], each["version"]) for each in entries]
        if call.op == "batch":
            call.missing = fields["missing"]
            call.values = [
                digest(base64.b64decode(each["value"])) for each in fields["secrets"]
            ]
