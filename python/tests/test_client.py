"""The package, through both of the agent's listeners and straight to the nodes."""

import itertools
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import kedge
import pytest
from conftest import PATIENCE, ROOT, agent_for


def test_every_route_gives_the_same_keys(client, direct):
    asked = [
        kedge.Derivation("db/main", f"tenant-é{number}", 16 + number % 40)
        for number in range(1200)
    ]
    keys = client.derive_many(asked)
    assert keys == direct.derive_many(asked)
    assert len(set(keys)) == len(asked)
    assert client.derive("db/main", "tenant-é1199", 55) == keys[-1]


def test_a_read_of_many_gives_each_secret_once_across_pages(client, direct, folder):
    large = {f"{folder}/large/{n:02}": bytes([n]) * 65536 for n in range(40)}
    values = {f"{folder}/a é": b"", **large, f"{folder}/z": b"\xff"}
    expected = {
        name: kedge.Secret(value, direct.put(name, value))
        for name, value in values.items()
    }
    direct.put(f"{folder}/large", "beside the prefix")
    missing = [f"{folder}/{name}" for name in ("b", "large/20x", "zz")]
    names = [f"{folder}/{name}" for name in ("z", "a é", "z", "large/07")] + missing
    read = client.read(names, prefix=f"{folder}/large/")
    assert [*read.secrets.items()] == [*expected.items()]
    assert read.missing == missing
    assert read.version > expected[f"{folder}/z"].version
    with pytest.raises(kedge.Invalid, match="at most 1,000"):
        client.read(map(str, range(1001)))


def test_a_read_of_many_is_of_one_moment(direct, folder):
    """`first` is always written before `second`, so it never holds less."""
    first, second = f"{folder}/a", f"{folder}/b"

    def count():
        for number in range(100):
            direct.put(first, str(number))
            direct.put(second, str(number))

    with ThreadPoolExecutor(1) as thread:
        counting = thread.submit(count)
        while not counting.done():
            read = direct.read(prefix=folder).secrets
            a, b = (int(read[it].text) if it in read else -1 for it in (first, second))
            assert a - b in (0, 1)
        counting.result()


@pytest.mark.parametrize("name", ["a b+c", "100%25?#&=", "ключ/鍵/é", " padded "])
@pytest.mark.parametrize("value", [b"", b"line\r\n", bytes(range(256)) * 256], ids=len)
def test_names_and_values_come_back_exactly(client, direct, folder, name, value):
    name = f"{folder}/{name}"
    version = client.put(name, value)
    assert client.get(name) == direct.get(name) == kedge.Secret(value, version)
    assert client.list(name).secrets == {name: version}


def test_conditions_and_the_previous_value(client, folder):
    first = client.put(folder, "one", create=True)
    with pytest.raises(kedge.Conflict):
        client.put(folder, "lost", create=True)
    second = client.put(folder, "two", if_version=first)
    with pytest.raises(kedge.Conflict):
        client.delete(folder, if_version=first)
    assert (
        client.get(folder, "previous").text == client.get(folder, first).text == "one"
    )
    assert client.delete(folder, if_version=second) > second
    with pytest.raises(kedge.NotFound):
        client.get(folder)


def test_bad_requests_change_nothing(client, folder):
    for name, value in [
        (f"{folder}/../x", b""),
        (f"{folder}//x", b""),
        (folder, bytes(65537)),
    ]:
        with pytest.raises(kedge.Invalid):
            client.put(name, value)
    assert client.list(folder).secrets == {}


def test_threads_share_a_client_and_a_listing_has_every_page(client, folder):
    names = [f"{folder}/{number:04}" for number in range(1100)]
    with ThreadPoolExecutor(32) as threads:
        versions = threads.map(lambda name: client.put(name, name), names)
    assert list(client.list(folder).secrets.items()) == list(
        zip(names, versions, strict=True)
    )


def test_a_forked_child_does_not_share_its_parents_connection(client):
    expected = {
        context: client.derive("fork", context) for context in ("parent", "child")
    }
    child = os.fork()
    context, right = "parent" if child else "child", False
    try:
        right = all(
            client.derive("fork", context) == expected[context] for _ in range(200)
        )
    finally:
        if not child:
            os._exit(not right)
    assert right
    assert os.waitpid(child, 0)[1] == 0


def test_a_watch_starts_when_it_is_called(client, folder):
    changes = client.watch(folder)
    put, _, deleted = (
        client.put(folder, "x"),
        client.put("elsewhere", "x"),
        client.delete(folder),
    )
    expected = [kedge.Change(folder, put, False), kedge.Change(folder, deleted, True)]
    assert list(itertools.islice(changes, 2)) == expected


def test_a_watch_has_no_gap_when_the_agent_restarts(cluster, direct, folder, tmp_path):
    with agent_for(cluster, "--socket", tmp_path / "socket") as url:
        changes = kedge.Client.agent(url, timeout=PATIENCE).watch(folder)
        assert direct.put(folder, "seen") == next(changes).version
    missed = direct.put(folder, "written while no agent ran")
    with agent_for(cluster, "--socket", tmp_path / "socket"):
        assert next(changes).version == missed


def test_a_dead_address_is_passed_over(cluster, folder):
    urls, pem = (
        ["https://127.0.0.1:1", cluster["nodes"][0]["url"]],
        cluster["apps"]["demo"]["pem"],
    )
    for _ in range(8):
        with kedge.Client.direct(
            urls, ca=cluster["ca"], cert=pem, timeout=PATIENCE
        ) as client:
            assert client.put(folder, "x") == client.get(folder).version


def test_a_missing_agent_or_a_wrong_token_is_named(http_url, tmp_path):
    with pytest.raises(kedge.Unavailable, match="check that it is running"):
        kedge.Client.agent(f"unix://{tmp_path}/none", timeout=0.1).put("name", "value")
    (tmp_path / "token").write_text("wrong")
    with pytest.raises(kedge.Forbidden, match="token"):
        kedge.Client.agent(http_url, token_file=tmp_path / "token").derive("path")


def test_only_an_agent_that_was_asked_to_cache_does_so(
    cluster, socket_url, direct, folder, tmp_path
):
    with agent_for(
        cluster,
        "--socket",
        tmp_path / "s",
        "--cache-secrets",
        "900",
        "--cache-keys",
        "900",
    ) as url:
        plain, caching = kedge.Client.agent(socket_url), kedge.Client.agent(url)
        direct.put(folder, "one")
        assert plain.get(folder).text == caching.get(folder).text == "one"
        direct.put(folder, "two")
        assert (plain.get(folder).text, caching.get(folder).text) == ("two", "one")
        caching.put(folder, "three")
        assert caching.get(folder).text == "three"
        for asked in [("a", "b"), ("ab", ""), ("a", "b", 16), ("a", "b")]:
            assert caching.derive(*asked) == direct.derive(*asked)


def test_the_examples_run_on_the_installed_wheel(socket_url, tmp_path):
    install = [
        sys.executable,
        "-m",
        "pip",
        "install",
        "-q",
        "--no-build-isolation",
        "--target",
    ]
    subprocess.run([*install, tmp_path, ROOT / "python"], check=True)
    assert (tmp_path / "kedge/py.typed").exists()

    def example(name, *arguments, feed=b""):
        environment = os.environ | {
            "KEDGE_AGENT": socket_url,
            "PYTHONPATH": str(tmp_path),
        }
        command = [sys.executable, ROOT / "examples" / name, *arguments]
        return subprocess.run(
            command, input=feed, env=environment, capture_output=True, check=False
        )

    sealed = example(
        "envelope_encryption.py", "seal", "tenant-7", feed=b"card 4242"
    ).stdout
    assert b"4242" not in sealed
    assert (
        example("envelope_encryption.py", "open", "tenant-7", feed=sealed).stdout
        == b"card 4242"
    )
    for tenant, envelope in [
        ("tenant-8", sealed),
        ("tenant-7", sealed[:-1]),
        ("tenant-7", b""),
    ]:
        assert (
            b"damaged"
            in example("envelope_encryption.py", "open", tenant, feed=envelope).stderr
        )
    for _ in range(2):
        assert b" 0 failed" in example("rotate_password.py").stdout


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
def test_pem_works_as_people_save_it(cluster, direct, tmp_path, encoding):
    def untidy(name, text):
        lines = "".join(f"  {line} \r\n" for line in text.splitlines())
        (tmp_path / name).write_bytes(lines.encode(encoding))
        return tmp_path / name

    with open(cluster["ca"]) as ca, open(cluster["apps"]["demo"]["pem"]) as pem:
        ca, (cert, end, key) = ca.read(), pem.read().partition("END CERTIFICATE-----")
    url, ca = cluster["nodes"][0]["url"], untidy("ca", ca)
    cert, key = untidy("tls.crt", cert + end), untidy("tls.key", key)
    with kedge.Client.direct(url, ca=ca, cert=cert, key=key) as client:
        assert client.derive("k") == direct.derive("k")
    with pytest.raises(kedge.Invalid, match="PRIVATE KEY"):
        kedge.Client.direct(url, ca=ca, cert=cert)


def test_the_newest_key_comes_with_a_generation_that_names_it(client):
    key, generation = client.derive_newest("db/main", "tenant")
    assert client.derive("db/main", "tenant", generation=generation) == key
