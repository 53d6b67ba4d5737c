"""A direct client's write that the network holds until after its repeat and a later write."""

from contextlib import suppress

import kedge
import pytest
from kedge._transport import Transport


def held(client, call):
    """Returns what delivers the call's write. The call ends in doubt."""
    caught, attempt = [], Transport._attempt

    def hold(transport, server, limit, request):
        if request.method == "GET":
            return attempt(transport, server, limit, request)
        caught.append((server, request))
        raise kedge.OutcomeUnknown("it is held")

    client.list("-")
    with pytest.MonkeyPatch.context() as patch, pytest.raises(kedge.OutcomeUnknown):
        patch.setattr(Transport, "_attempt", hold)
        patch.setattr(client._transport, "_timeout", 0)
        call()

    def deliver():
        server, request = caught[0]
        try:
            with suppress(kedge.Conflict):
                client._transport._attempt(server, client._transport._limit(5), request)
        except kedge.Unavailable as error:
            assert "overtaken" in str(error)

    return deliver


@pytest.mark.parametrize(
    "call",
    [
        lambda client, name: client.put(name, "old"),
        lambda client, name: client.delete(name),
        lambda client, name: client.write([kedge.Put(name, "old")]),
    ],
    ids=["put", "delete", "write"],
)
def test_it_does_not_replace_the_later_value(direct, folder, call):
    direct.put(folder, "first")
    deliver = held(direct, lambda: call(direct, folder))
    call(direct, folder)
    version = direct.put(folder, "new")
    deliver()
    assert direct.get(folder) == kedge.Secret(b"new", version)


def test_it_does_not_create_a_deleted_secret_again(direct, folder):
    deliver = held(direct, lambda: direct.put(folder, "leaked", create=True))
    direct.put(folder, "leaked", create=True)
    direct.delete(folder)
    deliver()
    assert not direct.list(folder).secrets


@pytest.mark.parametrize("length", [20, 512])
def test_it_does_not_enable_a_disabled_key(direct, folder, length):
    name = folder.ljust(length, "k")
    direct.keys.create(name)
    deliver = held(direct, lambda: direct.keys.enable(name))
    direct.keys.enable(name)
    direct.keys.disable(name)
    disabled = direct.keys.describe(name)
    deliver()
    assert direct.keys.describe(name) == disabled


def test_no_write_to_its_name_is_sent_until_it_has_ended(direct, folder, monkeypatch):
    held(direct, lambda: direct.put(folder, "old"))
    sent = []

    def lose(_transport, _server, _limit, request):
        sent.append(request.body)
        raise kedge.OutcomeUnknown("it is lost")

    monkeypatch.setattr(Transport, "_attempt", lose)
    monkeypatch.setattr(direct._transport, "_timeout", 0)
    with pytest.raises(kedge.Unavailable):
        direct.put(folder, "new")
    assert sent and b"new" not in sent


@pytest.mark.parametrize(
    "call",
    [
        lambda client, name: client.put(name, "old"),
        lambda client, name: client.delete(name),
        lambda client, name: client.write([kedge.Put(name, "old")]),
    ],
    ids=["put", "delete", "write"],
)
def test_a_new_clients_repeat_stops_it_too(direct, folder, call):
    direct.put(folder, "first")
    deliver = held(direct, lambda: call(direct, folder))
    restarted = kedge.Client(direct._transport)
    call(restarted, folder)
    restarted.put(folder, "new")
    deliver()
    assert direct.get(folder).text == "new"


def test_a_write_that_is_taken_for_a_held_one_is_sent_anew(direct, folder):
    direct.put(folder, "first")
    birth = direct._transport._birth
    direct.put(folder, "on")
    direct.put(folder, "off")
    direct._transport._birth = birth
    version = direct.put(folder, "on")
    assert direct.get(folder) == kedge.Secret(b"on", version)
