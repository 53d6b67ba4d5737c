"""The scenarios in testing/retries.toml, which the Rust library passes too."""

import json
import threading
import time
import tomllib
from contextlib import ExitStack, contextmanager
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import kedge
import pytest
from conftest import ROOT
from kedge._transport import Transport

SCENARIOS = tomllib.loads((ROOT / "testing/retries.toml").read_text())
ERRORS = {
    "forbidden": (403, kedge.Forbidden),
    "too_old": (410, kedge.TooOld),
    "version_mismatch": (412, kedge.Conflict),
    "overloaded": (429, kedge.Unavailable),
    "quota_exceeded": (429, kedge.QuotaExceeded),
    "unavailable": (503, kedge.Unavailable),
    "outcome_unknown": (504, kedge.OutcomeUnknown),
}
ASKS = {
    "read": lambda client: client.get("name"),
    "write": lambda client: client.put("name", "value"),
    "watch": lambda client: client.watch(),
    "follow": lambda client: next(client.watch(after=0)),
}
CHANGE = json.dumps({"name": "name", "version": 1, "deleted": False})


@contextmanager
def two_nodes(scenario, attempts):
    over = threading.Event()

    class Node(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path == "/v1/status":
                return self.answer(200, "{}")
            attempts.append(self.headers)
            answer = scenario["answers"][: len(attempts)][-1]
            code, _, reason = answer.partition("/")
            if answer == "silence":
                over.wait()
            elif answer == "ok":
                is_watch = self.path.startswith("/v1/watch")
                self.answer(200, f"data: {CHANGE}\n\n" if is_watch else CHANGE, ETag=1)
            elif answer != "hang_up":
                error = {"code": code, "message": "as told", "reason": reason or None}
                wait = (
                    {"Retry-After": scenario["wait_s"]} if reason == "past_rate" else {}
                )
                self.answer(ERRORS[code][0], json.dumps(error), **wait)

        do_PUT = do_GET

        def answer(self, status, body, **headers):
            self.send_response(status)
            for header in (headers | {"Content-Length": len(body)}).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *_):
            pass

    with ExitStack() as stack:
        urls = []
        for _ in range(2):
            node = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Node))
            threading.Thread(target=node.serve_forever, args=[0.02]).start()
            stack.callback(node.shutdown)
            urls.append(f"http://127.0.0.1:{node.server_port}")
        stack.callback(over.set)
        yield urls


@pytest.mark.parametrize("name", SCENARIOS)
def test_scenario(name):
    scenario, attempts = SCENARIOS[name], []
    with two_nodes(scenario, attempts) as urls:
        transport = Transport(
            urls,
            lambda url: HTTPConnection(url.removeprefix("http://")),
            {},
            scenario.get("timeout_s", 20),
        )
        client, ask, began = (
            kedge.Client(transport),
            ASKS[scenario["ask"]],
            time.monotonic(),
        )
        if scenario["gives"] == "ok":
            ask(client)
        else:
            with pytest.raises(ERRORS[scenario["gives"]][1]) as raised:
                ask(client)
        took = time.monotonic() - began
    for measure, found in {"takes_s": took, "attempts": len(attempts)}.items():
        least, most = scenario.get(measure, [0, float("inf")])
        assert least <= found <= most, measure
    if "reason" in scenario:
        assert raised.value.reason == scenario["reason"]
    if scenario["ask"] == "write":
        assert len({(it["Idempotency-Key"], it["Date"]) for it in attempts}) == 1
