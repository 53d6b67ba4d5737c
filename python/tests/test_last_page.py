"""`batched_after` and `changed`, with which a read of several pages ends."""

import json
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

import pytest
from kedge import Client, Delete, Put, TooOld


def batched_after(client, prefix, version):
    request = {"prefixes": [prefix], "batched_after": version}
    page = client._json("POST", "/v1/read", request)
    return [it["name"] for it in page["secrets"]], page["missing"]


def test_writes_under_another_prefix_do_not_count(direct, folder):
    version = direct.put(f"{folder}/own/first", "x")
    for _ in range(90):
        direct.write(Put(f"{folder}/other/{it}", "x") for it in range(100))
    direct.write([Put(f"{folder}/own/last", "x")])
    assert batched_after(direct, f"{folder}/own/", version) == (
        [f"{folder}/own/last"],
        [],
    )


def test_it_has_a_delete_whose_secret_had_just_gone(direct, folder):
    old, new = f"{folder}/old", f"{folder}/new"
    version = direct.put(old, "x")
    direct.delete(old)
    assert batched_after(direct, folder, version) == ([], [])
    direct.write([Delete(old), Put(new, "x")])
    assert batched_after(direct, folder, version) == ([new], [old])


def test_a_write_of_several_takes_the_token_as_vaults_clients_send_it(
    http_url, token_file, folder
):
    body = json.dumps({"writes": [{"name": folder, "value": ""}]}).encode()
    token = {"X-Vault-Token": token_file.read_text().strip()}
    with urlopen(Request(f"{http_url}/v1/write", body, token)) as answer:
        assert json.load(answer)["version"] > 0


def test_many_plain_deletes_do_not_fail_it(direct, folder):
    def come_and_go(number):
        direct.put(f"{folder}/{number}", "x")
        direct.delete(f"{folder}/{number}")

    version = direct.put(folder, "x")
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(come_and_go, range(1001)))
    direct.write([Put(folder, "y")])
    names = sorted(f"{folder}/{number}" for number in range(1001))
    # That write could have deleted any of them again.
    assert batched_after(direct, folder, version) == ([folder], names)


@pytest.mark.parametrize("erases", [False, True])
def test_a_read_ends_although_over_a_page_of_it_is_rewritten_meanwhile(
    client, direct, folder, monkeypatch, erases
):
    names, turns = [f"{folder}/{it:02}" for it in range(20)], iter(range(256))
    erasures = [[Delete(it) for it in names]] * erases

    def rewrite():
        value = bytes([next(turns)]) * 60_000
        for half in (names[::2], names[1::2]):
            Client.write(direct, (Put(it, value) for it in half))

    def ask(method, target, request=None, *more, **options):
        if "changed" in request and request["after"] and erasures:
            direct.write(erasures.pop())
        rewrite()
        return Client._json(client, method, target, request, *more, **options)

    monkeypatch.setattr(client, "_json", ask)
    read = client.read(names).secrets
    assert [*read] == names and len({it.value for it in read.values()}) == 1


def test_changes_come_in_pages_as_of_one_version(direct, folder):
    names = [f"{folder}/{it:04}" for it in range(1100)]
    first = direct.put(f"{folder}/gone", "x")
    for start in range(11):
        direct.write(Put(it, "then") for it in names[start::11])
    span = [first, direct.delete(f"{folder}/gone")]
    direct.write([Put(names[-1], "later"), Put(f"{folder}/gone", "later")])
    request = {"prefixes": [folder], "changed": span}
    one = direct._json("POST", "/v1/read", request)
    two = direct._json("POST", "/v1/read", request | {"after": one["next"]})
    found = {it["name"]: it["value"] for it in one["secrets"] + two["secrets"]}
    assert found == dict.fromkeys(names, "dGhlbg==")
    assert (two["missing"], two["next"]) == ([f"{folder}/gone"], None)
    assert one["version"] == two["version"] == span[1]
    with pytest.raises(TooOld):
        direct._json("POST", "/v1/read", request | {"changed": [first, 2**53]})
