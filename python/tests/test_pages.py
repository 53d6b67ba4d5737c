"""Guessing where pages start, against a model of the server."""

import random

import pytest
from kedge import Unavailable
from kedge._pages import ahead

NAMES = [f"{number:05}" for number in range(6000)]


def page_after(name, size):
    rest = [it for it in NAMES if it > name]
    following = rest[size - 1] if len(rest) > size else None
    secrets = [{"name": it} for it in rest[:size]]
    return {"secrets": secrets, "missing": [], "next": following, "version": 1}


def names_in(pages):
    return [secret["name"] for page in pages for secret in page["secrets"]]


@pytest.mark.parametrize("sizes", [[1000], [300], [16, 90, 1000]])
@pytest.mark.parametrize("listed_one_in", [1, 3])
def test_wrong_guesses_lose_and_repeat_nothing(sizes, listed_one_in):
    def read_after(name):
        return page_after(name, random.Random(name).choice(sizes))

    def list_after(name, limit):
        return [it for it in NAMES[::listed_one_in] if it > name][:limit]

    first = read_after("")
    assert names_in([first, *ahead(first, read_after, list_after)]) == NAMES


def test_after_an_error_the_last_page_says_where_to_go_on():
    def read_after(name):
        if name >= "03000":
            raise Unavailable("past its rate")
        return page_after(name, 1000)

    first = read_after("")
    pages = [first, *ahead(first, read_after, lambda name, _: NAMES[int(name) + 1 :])]
    assert (names_in(pages), pages[-1]["next"]) == (NAMES[:4000], "03999")
