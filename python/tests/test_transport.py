"""Forks, doubt, rates and watches, against a scripted server."""

import json
import os
import socket
import subprocess
import sys
import threading
import time
from contextlib import contextmanager, suppress
from email.utils import parsedate_to_datetime
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import kedge
import pytest
from conftest import ROOT
from kedge._transport import App, Transport


@contextmanager
def client_of(answer, tmp_path):
    """`answer` takes the request, and gives a status, a body and headers, or `None` to hang up."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            given = (200, {}, {}) if self.path == "/v1/status" else answer(self)
            if given is None:
                self.close_connection = True
                return
            status, body, headers = given
            body = body if isinstance(body, bytes) else json.dumps(body).encode()
            self.send_response(status)
            for header in ({"Content-Length": len(body), "ETag": 1} | headers).items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_PUT = do_POST = do_DELETE = do_GET

        def log_message(self, *_):
            pass

    (tmp_path / "token").write_text("token")
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        try:
            with kedge.Client.agent(url, token_file=tmp_path / "token") as client:
                yield client
        finally:
            server.shutdown()


def refusal(status, code, **headers):
    return status, {"code": code, "message": code}, headers


def events(*all_events):
    body = "".join(f"data: {json.dumps(it)}\n\n" for it in all_events)
    return 200, body.encode(), {"Kedge-App": "test"}


def put(name, version):
    return {"name": name, "version": version, "deleted": False}


def in_child(work):
    reader, writer = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.write(writer, json.dumps(work()).encode())
        finally:
            os._exit(0)
    os.close(writer)
    os.waitpid(child, 0)
    with open(reader) as result:
        return json.load(result)


def tell_the_port(request):
    return 200, request.client_address[1], {}


def test_no_thread_of_a_child_gets_its_parents_connection(tmp_path):
    with client_of(tell_the_port, tmp_path) as client:
        parents = client.get("port").text

        def race_at(step):
            """A second thread's whole request comes after so many calls in the first's."""
            ports, calls = [], iter(range(10**9))

            def interrupt(frame, *_):
                if "kedge" in frame.f_globals["__name__"] and next(calls) == step:
                    ports.append(client.get("port").text)

            sys.settrace(interrupt)
            ports.append(client.get("port").text)
            sys.settrace(None)
            return ports

        for step in range(12):
            ports = in_child(lambda step=step: race_at(step))
            assert len(ports) == 2 and parents not in ports
        assert client.get("port").text == parents


def test_a_child_goes_on_with_a_watch_on_a_connection_of_its_own(tmp_path):
    def answer(request):
        is_first = request.path.endswith("after=0")
        return (
            events(put("a", 1), put("shared", 2)) if is_first else events(put("b", 2))
        )

    with client_of(answer, tmp_path) as client:
        changes = client.watch(after=0)
        assert next(changes).name == "a"
        assert in_child(lambda: next(changes).name) == "b"


@pytest.mark.parametrize(
    ("status", "code", "raised"),
    [
        (400, "invalid", kedge.OutcomeUnknown),
        (403, "forbidden", kedge.OutcomeUnknown),
        (429, "quota_exceeded", kedge.OutcomeUnknown),
        (412, "version_mismatch", kedge.Conflict),
        (404, "not_found", kedge.NotFound),
    ],
)
def test_only_a_remembered_answer_ends_the_doubt(tmp_path, status, code, raised):
    answers = iter([None, refusal(status, code)])
    with client_of(lambda _: next(answers), tmp_path) as client, pytest.raises(raised):
        client.delete("name")


def test_one_rate_does_not_stop_the_others(tmp_path):
    def answer(request):
        if request.command == "GET":
            return refusal(429, "overloaded", **{"Retry-After": 600})
        return 200, {"key": "AAAA", "generation": 0, "version": 7}, {}

    with client_of(answer, tmp_path) as client:
        with pytest.raises(kedge.Unavailable):
            client.get("name")
        assert (client.derive("path"), client.put("name", "x")) == (b"\0\0\0", 7)


def test_a_watch_that_the_node_ends_as_too_old_is_not_resumed(tmp_path):
    answers = iter([events(refusal(410, "too_old")[1]), events(put("later", 9))])
    ends = pytest.raises(kedge.TooOld)
    with client_of(lambda _: next(answers), tmp_path) as client, ends:
        next(client.watch("@other/", after=1))


@pytest.mark.parametrize("first", [{"version": 4}, put("a", 5)])
def test_a_watch_from_now_needs_no_listing(tmp_path, first):
    def answer(request):
        return {
            "/v1/watch?prefix=": events(first),
            "/v1/watch?prefix=&after=4": events(put("a", 5)),
        }.get(request.path, refusal(403, "forbidden"))

    with client_of(answer, tmp_path) as client:
        assert next(client.watch()).name == "a"


def test_a_watch_leaves_a_silent_node_as_soon_as_a_request_does(tmp_path):
    with (
        client_of(lambda _: events({"version": 4}), tmp_path) as live,
        socket.create_server(("127.0.0.1", 0)) as silent,
    ):
        urls = [
            f"http://127.0.0.1:{silent.getsockname()[1]}",
            live._transport._servers.all()[0].url,
        ]
        transport = Transport(
            urls, lambda it: HTTPConnection(it.removeprefix("http://")), {}, 5.5
        )
        transport._servers._order.sort(key=lambda it: urls.index(it.url))
        assert kedge.Client(transport)._now("", App()) == 4


def test_a_long_write_is_not_sent_again_while_a_narrow_link_could_carry_it(tmp_path):
    def after_two_seconds(request):
        attempts.append(request)
        time.sleep(2)
        return 200, {}, {}

    attempts = []
    with client_of(after_two_seconds, tmp_path) as slow:
        urls = [slow._transport._servers.all()[0].url] * 2
        transport = Transport(
            urls, lambda it: HTTPConnection(it.removeprefix("http://")), {}, 30
        )
        transport.request("POST", "/v1/write", bytes(1 << 20), {"Idempotency-Key": "1"})
    assert len(attempts) == 1


AFTER_MAIN = """
import threading
from kedge._pages import ahead
def work():
    threading.main_thread().join()
    first = {"secrets": [{"name": "a"}], "next": "a"}
    print(list(ahead(first, lambda _: None, lambda *_: ["b"])))
threading.Thread(target=work).start()
"""


def test_pages_go_one_by_one_once_python_starts_no_pool():
    command = [sys.executable, "-B", "-c", AFTER_MAIN]
    assert subprocess.check_output(command, cwd=ROOT / "python/src").strip() == b"[]"


def test_a_watch_goes_by_the_app_of_the_server_that_streams_it(tmp_path):
    streams = iter(enumerate(["test", "test", "prod"], 1))

    def answer(_):
        version, app = next(streams)
        return *events(put("a", version))[:2], {"Kedge-App": app}

    with client_of(answer, tmp_path) as client:
        changes = client.watch(after=0)
        assert [next(changes).version for _ in range(2)] == [1, 2]
        with pytest.raises(kedge.TooOld, match="another app's"):
            next(changes)


@pytest.mark.parametrize(
    "start", [b"", b"HTTP/1.1 200 OK\r\nContent-Length: 999\r\n\r\n"]
)
def test_an_answer_that_trickles_in_does_not_outlast_the_timeout(tmp_path, start):
    sent = []

    def trickle(server):
        with server.accept()[0] as caller, suppress(OSError):
            caller.sendall(start)
            for _ in range(100):
                caller.sendall(b"x")
                sent.append(b"x")
                time.sleep(0.1)

    with socket.create_server(str(tmp_path / "s"), family=socket.AF_UNIX) as server:
        threading.Thread(target=trickle, args=[server], daemon=True).start()
        with pytest.raises(kedge.Unavailable):
            kedge.Client.agent(f"unix://{tmp_path}/s", timeout=0.5).get("name")
        # 3 s by the trickle's own pace, which a stall of this machine slows too.
        assert len(sent) < 30


def test_a_read_tells_the_time(tmp_path):
    with client_of(
        lambda it: (200, it.headers["Date"].encode(), {}), tmp_path
    ) as client:
        told = parsedate_to_datetime(client.get("name").text)
    assert abs(told.timestamp() - time.time()) < 60
