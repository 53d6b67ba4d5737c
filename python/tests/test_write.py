"""Writes of several secrets."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import kedge
import pytest


def test_all_writes_apply_or_none_does(client, folder):
    cert, key, old = (f"{folder}/{it}" for it in ("cert", "key", "old"))
    pair = [kedge.Put(cert, "é", create=True), kedge.Put(key, b"\xff", ttl=600)]
    versions = client.write([*pair, kedge.Delete(old)])
    assert versions[old] is None
    with pytest.raises(kedge.Conflict, match=r"writes\[1\]"):
        client.write([kedge.Delete(key, if_version=versions[key]), pair[0]])
    assert client.read(prefix=folder).secrets == {
        cert: kedge.Secret("é".encode(), versions[cert]),
        key: kedge.Secret(b"\xff", versions[key]),
    }


def test_a_read_of_several_pages_shows_no_write_in_part(client, direct, folder):
    for number in range(20):
        direct.put(f"{folder}/m{number}", bytes(60_000))
    ends, stop, seen = [f"{folder}/a", f"{folder}/z"], Event(), set()

    def write():
        for number in range(1_000_000):
            if stop.is_set():
                return
            direct.write(kedge.Put(name, str(number)) for name in ends)

    direct.write(kedge.Put(name, "first") for name in ends)
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        try:
            while len(seen) < 10 and not writing.done():
                secrets = client.read(prefix=folder).secrets
                assert secrets[ends[0]].value == secrets[ends[1]].value
                seen.add(secrets[ends[0]].value)
        finally:
            stop.set()
        writing.result()
