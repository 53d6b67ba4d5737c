"""What a key node's memory keeps of connections that have ended."""

import http.client
import json
import ssl
import struct
import subprocess
import time
from pathlib import Path
from urllib.parse import urlsplit

from conftest import KEDGE, running, wait_until

PAGE = 4096
# It wipes its threads' stacks once a second.
SOON = 10


def pages(pid):
    """The writable ones that are in use."""
    with (
        open(f"/proc/{pid}/mem", "rb", 0) as memory,
        open(f"/proc/{pid}/pagemap", "rb") as table,
    ):
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, rights = line.split()[:2]
            first, end = (int(it, 16) // PAGE for it in span.split("-"))
            if rights.startswith("rw"):
                table.seek(8 * first)
                entries = struct.iter_unpack("<Q", table.read(8 * (end - first)))
                for number, (entry,) in enumerate(entries, first):
                    if entry >> 63:
                        memory.seek(number * PAGE)
                        yield memory.read(PAGE)


def held(pid, secrets):
    memory = b"".join(pages(pid))
    return [name for name, secret in secrets if secret in memory]


def test_a_quiet_node_keeps_no_secret_of_a_handshake_whose_connection_has_ended(
    tmp_path,
):
    # Only the owner of its user namespace, or root, may read its memory.
    dev = "unshare", "-r", KEDGE, "dev", "--nodes", "1", "--dir", tmp_path
    with running(*dev, stdout=subprocess.DEVNULL):
        wait_until((tmp_path / "cluster.json").exists)
        cluster = json.loads((tmp_path / "cluster.json").read_text())
        node, log = cluster["nodes"][0], tmp_path / "keys.log"
        tls = ssl.create_default_context(cafile=cluster["ca"])
        tls.load_cert_chain(cluster["apps"]["demo"]["pem"])
        tls.keylog_filename = log
        address = urlsplit(node["url"]).netloc
        links = [http.client.HTTPSConnection(address, context=tls) for _ in range(20)]
        for link in links:
            link.request("POST", "/v1/derive", '{"path": "db"}')
            assert link.getresponse().read()
        rows = [it.split() for it in log.read_text().splitlines() if it[0] != "#"]
        secrets = [(name, bytes.fromhex(secret)) for name, _, secret in rows]
        assert "EXPORTER_SECRET" in held(node["pid"], secrets)
        for link in links:
            link.close()
        deadline = time.monotonic() + SOON
        while left := held(node["pid"], secrets):
            assert time.monotonic() < deadline, left
