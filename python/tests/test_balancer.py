"""`deploy/haproxy.cfg`, run by the real HAProxy."""

import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from conftest import KEDGE, ROOT, reserved_port, running, wait_until

HAPROXY = shutil.which("haproxy")
pytestmark = pytest.mark.skipif(not HAPROXY, reason="HAProxy is not installed")


@pytest.fixture
def balanced(tmp_path):
    """A cluster of its own, since nodes are stopped; and the balancer's port."""
    manifest, config = tmp_path / "dev/cluster.json", tmp_path / "haproxy.cfg"
    with running(
        KEDGE,
        "dev",
        "--nodes",
        "5",
        "--dir",
        tmp_path / "dev",
        stdout=subprocess.DEVNULL,
    ):
        wait_until(manifest.exists)
        cluster = json.loads(manifest.read_text())
        port = reserved_port()
        text = (ROOT / "deploy/haproxy.cfg").read_text()
        for name, node in zip(
            ["east-1", "east-2", "west-1", "west-2"], cluster["nodes"]
        ):
            address = (
                f"{urlsplit(node['url']).netloc} port {urlsplit(node['metrics']).port}"
            )
            text = text.replace(f"{name}.example.com:7443 port 7444", address)
        config.write_text(
            re.sub(r"(?m)^( +bind \S*:)7443(.*)", rf"\g<1>{port}\2 interface lo", text)
        )
        with running(HAPROXY, "-f", config):
            wait_until(lambda: takes_calls(socket.AF_INET, ("127.0.0.1", port)))
            yield cluster, port


def takes_calls(family, address):
    with socket.socket(family) as caller:
        return caller.connect_ex(address) == 0


def test_a_planned_stop_cuts_no_write_and_both_families_are_served(balanced):
    (cluster, port), is_over = balanced, threading.Event()
    tls = ssl.create_default_context(cafile=cluster["ca"])
    tls.load_cert_chain(cluster["apps"]["demo"]["pem"])

    def write(name):
        """Slowly, so that one is nearly always in progress."""
        with closing(HTTPSConnection("127.0.0.1", port, context=tls)) as connection:
            while not is_over.is_set():
                connection.request(
                    "PUT", f"/v1/secrets/{name}", "a", {"Content-Length": "2"}
                )
                time.sleep(0.4)
                connection.send(b"b")
                assert "version" in json.load(connection.getresponse())

    with ThreadPoolExecutor(6) as pool:
        writers = pool.map(write, range(6))
        try:
            time.sleep(1)
            os.kill(pid := cluster["nodes"][0]["pid"], signal.SIGTERM)
            wait_until(lambda: not Path(f"/proc/{pid}").exists())
        finally:
            is_over.set()
        assert len(list(writers)) == 6
    if " lo" not in Path("/proc/net/if_inet6").read_text():
        pytest.skip("the stop cut no write, but this machine has no IPv6")
    assert takes_calls(socket.AF_INET6, ("::1", port))
