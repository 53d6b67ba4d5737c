"""A call gets a whole answer or an error, and stays in one app."""

import json
import os
import shutil
import socket
import subprocess
import threading
import time
from contextlib import ExitStack, suppress
from http.client import HTTPConnection
from urllib.parse import urlsplit

import kedge
import pytest
from conftest import KEDGE, PATIENCE, agent_for, reserved_port, wait_until
from kedge._servers import Server
from kedge._transport import Transport

HEAD = b'HTTP/1.1 200 OK\r\netag: "12"\r\n'
ANSWERS = [
    HEAD + b"content-length: 7\r\n\r\nhunter2",
    HEAD + b"transfer-encoding: chunked\r\n\r\n7\r\nhunter2\r\n0\r\n\r\n",
]


@pytest.mark.parametrize("whole", ANSWERS, ids=["length", "chunks"])
def test_an_answer_that_is_cut_at_any_byte_is_an_error(whole, tmp_path):
    def serve(server):
        for end in range(len(whole) + 1):
            with suppress(OSError), server.accept()[0] as caller:
                caller.recv(1 << 16)
                caller.sendall(whole[:end])

    def get():
        with kedge.Client.agent(url, token_file=token, timeout=0) as client:
            return client.get("name")

    (token := tmp_path / "token").write_text("token")
    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=serve, args=[server], daemon=True).start()
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        for _ in whole:
            with pytest.raises(kedge.Unavailable):
                get()
        assert get() == kedge.Secret(b"hunter2", 12)


def admin(cluster, line):
    subprocess.run([KEDGE, "--profile", cluster["admin"], *line.split()], check=True)


def direct_with(cluster, pem):
    urls = [node["url"] for node in cluster["nodes"]]
    return kedge.Client.direct(urls, ca=cluster["ca"], cert=pem, timeout=PATIENCE)


@pytest.fixture(params=["direct", "agent"])
def mover(request, cluster, folder, tmp_path):
    """A client of `demo`, and what makes it another app's."""
    admin(cluster, f"app create app-{folder}")
    admin(cluster, f"app issue app-{folder} --write --out {tmp_path}/new.toml")
    admin(cluster, f"app issue demo --write --out {tmp_path}/own.toml")

    def move():
        former = client.derive("a")
        os.replace(tmp_path / "new.pem", tmp_path / "own.pem")
        wait_until(lambda: client.derive("a") != former)

    with (
        agent_for(
            cluster,
            "--socket",
            tmp_path / "s",
            "--cache-secrets=3600",
            profile=tmp_path / "own.toml",
        ) as url,
        kedge.Client.agent(url, timeout=PATIENCE)
        if request.param == "agent"
        else direct_with(cluster, tmp_path / "own.pem") as client,
    ):
        yield client, move


def after_the_first(monkeypatch, target, then):
    attempt, steps = Transport._attempt, [then]

    def interrupted(self, server, limit, request):
        answer = attempt(self, server, limit, request)
        if request.target == target and steps:
            steps.pop()()
        return answer

    monkeypatch.setattr(Transport, "_attempt", interrupted)


@pytest.mark.parametrize("knows_its_app", [False, True])
def test_a_write_whose_answer_is_lost_is_not_repeated_in_the_next_app(
    mover, folder, monkeypatch, knows_its_app
):
    client, move = mover
    if knows_its_app:
        client.list(folder)

    def lose_the_answer():
        move()
        raise kedge.OutcomeUnknown("no answer")

    after_the_first(monkeypatch, f"/v1/secrets/{folder}", lose_the_answer)
    with pytest.raises(kedge.OutcomeUnknown):
        client.put(folder, "of demo")
    assert not client.list().secrets


def test_a_first_write_is_not_repeated_at_an_agent_that_restarts_as_another_app(
    cluster, folder, tmp_path, monkeypatch
):
    def restart():
        agents.close()
        agents.enter_context(
            agent_for(cluster, *options, profile=tmp_path / "new.toml")
        )
        raise kedge.OutcomeUnknown("no answer")

    admin(cluster, f"app create app-{folder}")
    admin(cluster, f"app issue app-{folder} --write --out {tmp_path}/new.toml")
    options = ["--socket", tmp_path / "s"]
    after_the_first(monkeypatch, f"/v1/secrets/{folder}", restart)
    with ExitStack() as agents:
        url = agents.enter_context(agent_for(cluster, *options))
        with kedge.Client.agent(url, timeout=PATIENCE) as client:
            with pytest.raises(kedge.OutcomeUnknown):
                client.put(folder, "of demo")
            assert not client.list().secrets


def ask(tmp_path, request, headers, body=""):
    """The head of the answer from the agent of `mover`."""
    head = f"{request} HTTP/1.1\r\nHost: kedge\r\nContent-Length: {len(body)}\r\n"
    head += "".join(f"{it}\r\n" for it in headers)
    with socket.socket(socket.AF_UNIX) as caller:
        caller.connect(str(tmp_path / "s"))
        caller.sendall(f"{head}\r\n{body}".encode())
        caller.shutdown(socket.SHUT_WR)
        return caller.recv(1 << 16).decode().partition("\r\n\r\n")[0]


CALLS = {
    "keyed": ["PUT /v1/secrets/NAME", ["Idempotency-Key: NAME"], "value"],
    "aws": [
        "POST /",
        ["X-Amz-Target: secretsmanager.CreateSecret", "amz-sdk-invocation-id: 7"],
        '{"Name": "NAME", "SecretString": "value"}',
    ],
}


@pytest.mark.parametrize("mover", ["agent"], indirect=True)
def test_a_repeat_that_names_no_app_stays_in_its_first(mover, folder, tmp_path):
    client, move = mover
    calls = [
        json.loads(json.dumps(call).replace("NAME", f"{folder}-{kind}"))
        for kind, call in CALLS.items()
    ]
    answered = [f"POST /v1/secret/data/{folder}", [], '{"data": {}}']
    for call in [*calls, answered]:
        wait_until(lambda call=call: " 200 " in ask(tmp_path, *call))
    move()
    for call in calls:
        assert " 200 " not in ask(tmp_path, *call)
    assert not client.list().secrets
    wait_until(lambda: " 200 " in ask(tmp_path, *answered))


@pytest.mark.parametrize("mover", ["agent"], indirect=True)
def test_a_cached_answer_names_its_app_and_goes_to_no_other(mover, folder, tmp_path):
    client, get = mover[0], f"GET /v1/secrets/{folder}"
    client.put(folder, "of demo")
    client.get(folder)
    assert "kedge-app: demo" in ask(tmp_path, get, [])
    assert " 403 " in ask(tmp_path, get, ["Kedge-App: other"])


def test_a_node_derives_no_key_that_is_meant_for_another_app(direct):
    def derive(app):
        body, headers = b'{"path": "db"}', {"Kedge-App": app}
        return direct._transport.request("POST", "/v1/derive", body, headers)

    assert derive("demo")[0].status == 200
    with pytest.raises(kedge.Forbidden):
        derive("other")


def test_the_keys_of_one_call_are_one_apps(mover, monkeypatch):
    client, move = mover
    after_the_first(monkeypatch, "/v1/derive/batch", move)
    with pytest.raises(kedge.Forbidden):
        client.derive_many([kedge.Derivation("k")] * 1001)


@pytest.mark.parametrize("mover", ["direct"], indirect=True)
def test_a_write_in_doubt_is_the_present_certificates(mover, folder, monkeypatch):
    client, move = mover
    client.put(folder, "warm")
    move()
    client._transport.app = "demo"
    attempt = Transport._attempt

    def lose_writes(self, server, limit, request):
        if request.method == "PUT":
            raise kedge.OutcomeUnknown("it is held")
        return attempt(self, server, limit, request)

    monkeypatch.setattr(Transport, "_attempt", lose_writes)
    monkeypatch.setattr(client._transport, "_timeout", 0)
    with pytest.raises(kedge.OutcomeUnknown):
        client.put(folder, "first")
    [doubts] = client._writer._doubts.values()
    assert list(doubts.values()) == [f"app-{folder}"]


def test_the_pages_of_a_read_are_one_apps(mover, folder, monkeypatch):
    client, move = mover
    for number in range(20):
        client.put(f"{folder}/{number}", bytes(60_000))
    after_the_first(monkeypatch, "/v1/read", move)
    with pytest.raises(kedge.Forbidden) as refusal:
        client.read(prefix=folder)
    assert refusal.value.reason == "reconnect"


def test_a_refused_certificate_does_not_replace_one_that_works(
    cluster, folder, tmp_path
):
    admin(cluster, f"app issue demo --instance {folder} --out {tmp_path}/bad.toml")
    admin(cluster, f"app revoke demo --instance {folder}")
    pem = shutil.copy(cluster["apps"]["demo"]["pem"], tmp_path / "own.pem")
    with direct_with(cluster, pem) as client:
        changes = client.watch(folder)
        os.replace(tmp_path / "bad.pem", pem)
        time.sleep(1.1)
        dead = Server(f"https://127.0.0.1:{reserved_port()}")
        client._transport._servers._order.insert(0, dead)
        version = client.put(folder, "value")
        assert next(changes).version == version
        changes.close()


def test_nor_does_one_that_came_while_no_node_could_judge_it(cluster, folder, tmp_path):
    admin(cluster, f"app issue demo --instance {folder} --out {tmp_path}/bad.toml")
    admin(cluster, f"app revoke demo --instance {folder}")
    pem = shutil.copy(cluster["apps"]["demo"]["pem"], tmp_path / "own.pem")
    with direct_with(cluster, pem) as client:
        client.put(folder, "value")
        os.replace(tmp_path / "bad.pem", pem)
        time.sleep(1.1)
        client._transport._files.look(lambda _: None)
        assert client.get(folder).text == "value"


def test_every_page_of_a_read_has_its_request_id(direct, folder, monkeypatch):
    for number in range(40):
        direct.put(f"{folder}/{number}", bytes(60_000))
    attempt, ids = Transport._attempt, set()

    def noting(self, server, limit, request):
        if request.target == "/v1/read":
            ids.add(request.headers.get("X-Request-Id"))
        return attempt(self, server, limit, request)

    monkeypatch.setattr(Transport, "_attempt", noting)
    with kedge.request_id("job-7"):
        direct.read(prefix=folder)
    assert ids == {"job-7"}


@pytest.mark.parametrize(
    "date",
    [
        "Fri Jan 15 08:00:00 UTC 2027",
        "2027-01-15T08:00:00+0000",
        "2027-01-15T08:00:00",
        "20270115T080000Z",
        "2227-01-15T08:00:00Z",
        "1927-01-15T08:00:00Z",
        "",
    ],
)
def test_a_date_that_cannot_be_read_is_refused(client, folder, date):
    for method in ("GET", "PUT"):
        with pytest.raises(kedge.Invalid, match="`Date`"):
            client._transport.request(
                method, f"/v1/secrets/{folder}", None, {"Date": date}
            )


@pytest.mark.parametrize("zone", ["GMT", "UTC"])
def test_a_date_that_is_ahead_vetoes_a_lifetime(client, folder, zone):
    ahead = time.gmtime(time.time() + 3600)
    date = {"Date": time.strftime(f"%a, %d %b %Y %H:%M:%S {zone}", ahead)}
    with pytest.raises(kedge.Unavailable) as refusal:
        client._transport.request("PUT", f"/v1/secrets/{folder}?ttl=60", b"x", date)
    assert refusal.value.reason == "clocks_disagree"


def test_vaults_interface_refuses_such_a_date_too(http_url, token_file):
    connection = HTTPConnection(urlsplit(http_url).netloc)
    headers = {"X-Vault-Token": token_file.read_text().strip(), "Date": "today"}
    connection.request("GET", "/v1/secret/data/name", headers=headers)
    with connection.getresponse() as answer:
        assert (answer.status, len(json.load(answer)["errors"])) == (400, 1)
    connection.close()
