"""A keeper's terms, and a web server for its keys."""

import http.server
import json
import threading
import time

from rigs.cluster import until
from rigs.custody import maps

KEEPER = "kedge://platform/keeper/read"
TERMS = ["--kubernetes", "--keeper", KEEPER, *maps("oidc://prod/shop/*/*,app=shop")]


def keys(*them):
    return json.dumps({"keys": [it.jwk for it in them]})


def read(client):
    return client("get", "db/password")


def soon(check, seconds):
    return until(lambda: check() or time.sleep(1), seconds)


def last_line(platform, name="keeper"):
    return ((platform.dir / f"{name}.log").read_text().strip().splitlines() or [""])[
        -1
    ][:330]


def serve(platform, answer, port=18500):
    """`answer()` gives the body and the headers."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body, headers = answer()
            self.send_response_only(200)
            for it in (headers | {"Content-Length": str(len(body))}).items():
                self.send_header(*it)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer((platform.host, port), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://{platform.host}:{port}/jwks"
