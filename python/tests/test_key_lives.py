"""Keys' whole lives, and transit beside a real Vault, as testing/key_lives judges them."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from conftest import KEDGE

from testing.key_lives.run import live
from testing.key_lives.transit import compare
from testing.key_lives.world import Differs, new_world


@pytest.fixture(scope="module")
def world(vault_program):
    with new_world(KEDGE) as it:
        yield it


def test_transit_means_what_it_does_in_vault(world):
    with ThreadPoolExecutor(8) as pool:
        keys = [*pool.map(partial(compare, world, 100), range(8))]
    assert [it for key in keys for it in key.differences] == []
    assert sum(key.compared for key in keys) > 350


def test_a_key_opens_all_that_it_has_made(world):
    seeds, events = range(12), ["backup", "cold start", "restore 0"]
    ended = live(world, seeds, events, steps=4, jobs=8)
    assert [it for it in ended.items() if isinstance(it[1], Differs)] == []
    assert len(ended) < len(seeds)
