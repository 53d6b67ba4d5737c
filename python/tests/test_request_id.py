"""A request's id, on its way to the audit trail."""

import json
import subprocess
import time

import kedge
import pytest
from conftest import KEDGE


def test_only_requests_in_the_block_have_its_id(cluster, client, folder):
    with kedge.request_id(f"order {folder}"):
        client.put(folder, "value")
    client.get(folder)
    find = [KEDGE, "--profile", cluster["admin"], "--json", "audit", "find"]
    find += ["--name", folder, *(node["data"] for node in cluster["nodes"])]
    ids, deadline = {}, time.monotonic() + 60
    while len(ids) < 2 and time.monotonic() < deadline:
        ran = subprocess.run(find, capture_output=True, check=False)
        found = json.loads(ran.stdout)["found"]
        ids = {it["event"]: it["request_id"] for it in found if not it["from_block"]}
    assert ids == {"put": f"order {folder}", "get": None}


def test_an_id_cannot_add_a_header():
    with pytest.raises(kedge.Invalid), kedge.request_id("a\r\nDate: b"):
        pass
