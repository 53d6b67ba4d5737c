"""A read can still show a secret beside a write that deletes it once more."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from kedge import Delete, Put
from test_last_page import batched_after


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_among_many_deletes_a_repeated_one_is_missed(direct, folder):
    names = [f"{folder}/{it}" for it in range(500)]
    with ThreadPoolExecutor(16) as pool:
        version = max(pool.map(lambda name: direct.put(name, "x"), names))
        list(pool.map(direct.delete, names))
    direct.write([Delete(names[0]), Put(folder, "x")])
    assert names[0] in batched_after(direct, folder, version)[1]
