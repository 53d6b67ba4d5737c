"""`batched_after`, with which a read of several pages ends."""

import json
from concurrent.futures import ThreadPoolExecutor
from urllib.request import Request, urlopen

from kedge import Delete, Put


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
    assert batched_after(direct, folder, version)[0] == [folder]
