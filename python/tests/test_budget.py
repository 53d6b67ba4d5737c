import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import kedge
import pytest

CALLERS = 40
TIMEOUT = 2


def test_an_outage_brings_few_retries(tmp_path):
    asked = []

    class Refuser(BaseHTTPRequestHandler):
        def do_GET(self):
            asked.append(self.path)
            refusal = b'{"code": "unavailable", "message": "down"}'
            self.send_response(503)
            self.send_header("Content-Length", len(refusal))
            self.end_headers()
            self.wfile.write(refusal)

        def log_message(self, *_):
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 2 * CALLERS

    (tmp_path / "token").write_text("token")
    with Server(("127.0.0.1", 0), Refuser) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        client = kedge.Client.agent(url, token_file=tmp_path / "token", timeout=TIMEOUT)

        def call(_):
            with pytest.raises(kedge.Unavailable):
                client.get("name")

        with ThreadPoolExecutor(CALLERS) as callers:
            list(callers.map(call, range(CALLERS)))
        server.shutdown()
    assert CALLERS < len(asked) < 2 * CALLERS
