import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import kedge


def test_a_repeated_derive_tells_the_time_of_its_own_attempt(tmp_path):
    stamps = []

    class SlowToRefuse(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            stamps.append(int(self.headers["Kedge-Time"]))
            is_first = len(stamps) == 1
            time.sleep(1.1 * is_first)
            self.send_response(503 if is_first else 200)
            self.end_headers()
            refusal = b'{"code": "unavailable", "message": "down"}'
            self.wfile.write(
                refusal if is_first else b'{"key": "AAAA", "generation": 0}'
            )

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
