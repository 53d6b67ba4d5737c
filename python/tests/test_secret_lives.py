"""Sequences through every interface and tool, compared with the model in testing/secret_lives."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import KEDGE

from testing.secret_lives.cluster import started
from testing.secret_lives.life import Differs, run
from testing.secret_lives.steps import draw

known_issue = pytest.mark.xfail(strict=True, raises=Differs)


@pytest.fixture(scope="module")
def own_cluster(vault_program):
    with started(KEDGE) as it:
        yield it


def calm(sequence):
    """Without races, kills, or writes near a rollback's time, no answer depends on speed."""
    return re.sub(r"race; | killed \d+", "", sequence).replace("mark", "mark 1")


def test_drawn_sequences_fit_the_model(own_cluster):
    sequences = [calm(draw(seed)) for seed in range(32)]
    with ThreadPoolExecutor(16) as pool:
        finds = pool.map(lambda it: run(own_cluster, it), sequences)
    assert [it for it in finds if it] == []


def fits(cluster, sequence, but_for):
    if find := run(cluster, sequence):
        assert find.kind == but_for, find
        raise Differs(find)


@known_issue
def test_known_issue_a_lifetime_passes_after_delete_secret(own_cluster):
    sequence = "put a 9000; aws_delete a; put a 5000"
    fits(own_cluster, sequence, but_for="put, lifetime after DeleteSecret")


@known_issue
def test_known_issue_a_lifetime_is_refused_after_vaults_delete(own_cluster):
    sequence = "aws_create a; kv_delete a; put a 9000"
    fits(own_cluster, sequence, but_for="put, lifetime without DeleteSecret")
