"""Times a job on a development cluster, and the requests that run meanwhile."""

import contextlib
import http.client
import json
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

# A method, a path, a body, and the seconds after which it is late.
REQUESTS = [
    ("POST", "/v1/derive", '{"path": "a"}', 0.25),
    ("GET", "/v1/secrets/service-0/secret-0", None, 2.0),
    ("PUT", "/v1/secrets/written", "x" * 1000, 2.0),
]


@contextlib.contextmanager
def cluster(kedge: str, folder: Path) -> Iterator[dict[str, Any]]:
    command = [kedge, "--json", "dev", "--nodes", "3", "--dir", str(folder)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as dev:
        assert dev.stdout
        try:
            yield json.loads(dev.stdout.readline())
        finally:
            dev.terminate()


@contextlib.contextmanager
def timed(what: str) -> Iterator[None]:
    start = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - start:.1f} s", flush=True)


@contextlib.contextmanager
def requests(manifest: dict[str, Any]) -> Iterator[None]:
    """Each kind of request at each node, one after another."""
    tls = ssl.create_default_context(cafile=manifest["ca"])
    tls.load_cert_chain(manifest["apps"]["demo"]["pem"])
    over = threading.Event()

    def ask(url: str, method: str, path: str, body: str | None) -> list[float]:
        link, waits = http.client.HTTPSConnection(url.split("/")[2], context=tls), []
        while not over.wait(0.002):
            start = time.monotonic()
            link.request(method, path, body)
            answer = link.getresponse()
            answer.read()
            waits.append(
                time.monotonic() - start if answer.status == 200 else float("inf")
            )
        return waits

    with ThreadPoolExecutor(9) as pool:
        urls = [node["url"] for node in manifest["nodes"]]
        asking = [[pool.submit(ask, url, *it[:3]) for url in urls] for it in REQUESTS]
        try:
            yield
        finally:
            over.set()
    for (method, _, _, due), futures in zip(REQUESTS, asking, strict=True):
        waits = [wait for future in futures for wait in future.result()]
        late = sum(wait > due for wait in waits)
        print(
            f"  {method}: {len(waits)} requests, {late} late, slowest {1000 * max(waits):.0f} ms"
        )
