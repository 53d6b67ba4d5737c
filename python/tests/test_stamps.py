import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, HTTPServer

import kedge
import pytest


def test_a_repeated_derive_tells_the_time_of_its_own_attempt(tmp_path):
    stamps = []

    class SlowToRefuse(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            stamps.append(int(self.headers["Kedge-Time"]))
            is_first = len(stamps) == 1
            time.sleep(1.1 * is_first)
            refusal = b'{"code": "unavailable", "message": "down"}'
            body = refusal if is_first else b'{"key": "AAAA", "generation": 0}'
            self.send_response(503 if is_first else 200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    (tmp_path / "token").write_text("token")
    with HTTPServer(("127.0.0.1", 0), SlowToRefuse) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        kedge.Client.agent(url, token_file=tmp_path / "token").derive("path")
        server.shutdown()
    first, second = stamps
    assert first < second


def test_a_first_attempt_begins_no_lifetime_ten_minutes_before_cluster_time(
    direct, folder, monkeypatch
):
    true_time = time.time
    monkeypatch.setattr(time, "time", lambda: true_time() - 600)
    with pytest.raises(kedge.Unavailable) as refusal:
        direct.put(f"{folder}/token", "value", ttl=5)
    assert refusal.value.reason == "clocks_disagree"


def test_a_late_repeat_takes_a_lock_that_has_ended_meanwhile(
    client, folder, monkeypatch
):
    changes = client.watch(folder)
    client.put(f"{folder}/lock", "old", ttl=1)
    assert [next(changes).deleted, next(changes).deleted] == [False, True]
    changes.close()
    first_date = formatdate(time.time() - 600, usegmt=True)
    monkeypatch.setattr("kedge._doubts.formatdate", lambda **_: first_date)
    client.put(f"{folder}/lock", "new", create=True, ttl=60)
    assert client.get(f"{folder}/lock").text == "new"
