"""Slow name servers and dead addresses, with a stand-in for the system's resolver."""

import socket
import threading
import time

import kedge
import pytest
from kedge._addresses import connect


@pytest.fixture
def resolver(monkeypatch):
    """Takes what gives the addresses of each name under `.test`."""
    real = socket.getaddrinfo

    def install(addresses):
        def look_up(host, port, **options):
            if options.get("flags") or not host.endswith(".test"):
                return real(host, port, **options)
            return [real(*it, **options)[0] for it in addresses()]

        monkeypatch.setattr(socket, "getaddrinfo", look_up)

    return install


def test_the_timeout_bounds_a_look_up_and_its_late_answer_is_kept(
    resolver, http_url, token_file
):
    port, answers = int(http_url.rpartition(":")[2]), threading.Semaphore(0)
    resolver(lambda: [("127.0.0.1", port)] * answers.acquire(timeout=20))
    client = kedge.Client.agent(
        f"http://slow.test:{port}", token_file=token_file, timeout=2
    )
    began = time.monotonic()
    with pytest.raises(kedge.Unavailable, match="no name server answered"):
        client.derive("a")
    assert time.monotonic() - began < 10
    # Only the first look-up ever ends.
    answers.release()
    for _ in range(3):
        assert len(client.derive("a")) == 32
        client.close()


def test_an_address_that_drops_packets_hides_no_other(resolver):
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as silent,
        # With its queue full, Linux drops each further SYN.
        socket.create_connection(silent.getsockname()),
        socket.create_server(("127.0.0.1", 0)) as good,
        socket.socket() as closed,
    ):
        closed.bind(("127.0.0.1", 0))
        resolver(lambda: [it.getsockname() for it in (silent, closed, good)])
        began = time.monotonic()
        with connect("three.test", 1, 20) as winner:
            assert winner.getpeername() == good.getsockname()
        assert time.monotonic() - began < 10
