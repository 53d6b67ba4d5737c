"""Calls that do not yet end, or stay in one app."""

import pytest
import test_whole_calls as calls
from kedge import Client, Put, Unavailable

mover = calls.mover


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@pytest.mark.parametrize("mover", ["agent"], indirect=True)
def test_known_issue_a_first_write_through_an_agent_stays_in_one_app(
    mover, folder, monkeypatch
):
    calls.test_a_write_whose_answer_is_lost_is_not_repeated_in_the_next_app(
        mover, folder, monkeypatch, knows_its_app=False
    )


@pytest.mark.xfail(strict=True, raises=Unavailable)
def test_known_issue_a_read_ends_although_over_a_page_of_it_is_rewritten_meanwhile(
    direct, folder, monkeypatch
):
    def rewrite():
        for half in "ab":
            direct.write(Put(f"{folder}/{half}{it}", bytes(60_000)) for it in range(10))

    def ask(method, target, request=None, *more, **options):
        if "batched_after" in (request or {}):
            rewrite()
        return Client._json(direct, method, target, request, *more, **options)

    rewrite()
    monkeypatch.setattr(direct, "_json", ask)
    assert len(direct.read(prefix=folder).secrets) == 20
