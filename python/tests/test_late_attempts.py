"""An attempt whose caller has given up does nothing that the caller's later calls can't see."""

import json
import os
import signal
import socket
import subprocess
from contextlib import closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path

import conftest
import kedge
import pytest
import test_whole_calls as calls
from conftest import KEDGE, PATIENCE, agent_for, reserved_port, running, wait_until

pytest_plugins = ["keys"]
mover = calls.mover


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One of its own, since its nodes are paused."""
    yield from conftest.cluster.__wrapped__(tmp_path_factory)


@contextmanager
def paused(*pids):
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


@pytest.mark.parametrize("path", ["secret/data", "transit/keys", "transit/restore"])
def test_a_caller_that_has_hung_up_starts_no_write(
    cluster, direct, token_file, folder, there, path
):
    port, profile = reserved_port(), cluster["apps"]["demo"]["profile"]
    options = [f"--listen=127.0.0.1:{port}", "--token-file", token_file]
    body = '{"data": {}}' if path.startswith("secret") else "{}"
    if path.endswith("restore"):
        there.create()
        body = json.dumps({"backup": there.backup()})
    with running(
        KEDGE, "--profile", profile, "--json", "agent", *options, stdout=subprocess.PIPE
    ) as agent:
        agent.stdout.readline()
        head = f"POST /v1/{path}/{folder} HTTP/1.1\r\nHost: kedge\r\nContent-Length: {len(body)}\r\n"
        head += f"X-Vault-Token: {token_file.read_text().strip()}\r\n\r\n"
        with socket.create_connection(("127.0.0.1", port)) as caller:
            with paused(agent.pid):
                os.waitpid(agent.pid, os.WUNTRACED)
                caller.sendall((head + body).encode())
                caller.shutdown(socket.SHUT_WR)
            assert caller.recv(1 << 16).startswith(b"HTTP/1.1 503")
    assert not direct.list(folder).secrets and not direct.keys.names(folder)


@pytest.mark.parametrize("mover", ["agent"], indirect=True)
def test_vaults_repeat_of_a_write_in_doubt_stays_in_its_app(
    cluster, mover, folder, tmp_path
):
    client, move = mover
    call = [f"POST /v1/secret/data/{folder}", [], '{"data": {}}']

    def is_left_in_doubt():
        client.put(folder, "up")
        with paused(*(it["pid"] for it in cluster["nodes"])):
            return " 504 " in calls.ask(tmp_path, *call)

    wait_until(is_left_in_doubt)
    move()
    client.put("up", "")
    assert " 403 " in calls.ask(tmp_path, *call)
    assert not client.list(folder).secrets


def test_a_repeat_stays_out_of_the_app_of_a_restarted_agent(cluster, folder, tmp_path):
    calls.admin(cluster, f"app create app-{folder}")
    calls.admin(cluster, f"app issue app-{folder} --write --out {tmp_path}/new.toml")
    doubtful, answered = (
        [f"POST /v1/secret/data/{folder}-{it}", [], '{"data": {}}'] for it in "ab"
    )
    named = [
        json.loads(json.dumps(call).replace("NAME", folder + kind))
        for kind, call in calls.CALLS.items()
    ]

    @contextmanager
    def agent(profile):
        with (
            agent_for(cluster, "--socket", tmp_path / "s", profile=profile) as url,
            kedge.Client.agent(url, timeout=PATIENCE) as client,
        ):
            yield client

    def is_left_in_doubt():
        client.put(folder, "up")
        with paused(*(it["pid"] for it in cluster["nodes"])):
            return " 504 " in calls.ask(tmp_path, *doubtful)

    with agent(None) as client:
        for call in [*named, answered]:
            wait_until(lambda call=call: " 200 " in calls.ask(tmp_path, *call))
        wait_until(is_left_in_doubt)
    with agent(tmp_path / "new.toml") as client:
        for call in [*named, doubtful]:
            assert " 200 " not in calls.ask(tmp_path, *call)
        assert not client.list().secrets
        wait_until(lambda: " 200 " in calls.ask(tmp_path, *answered))


@pytest.mark.parametrize("mover", ["agent"], indirect=True)
def test_transits_restore_takes_the_way_of_all_writes(mover, folder, tmp_path, there):
    client, move = mover
    there.create()
    body = json.dumps({"backup": there.backup()})
    call = [f"POST /v1/transit/restore/{folder}", ["Idempotency-Key: 7"], body]
    client.list(folder)
    assert " 204 " in calls.ask(tmp_path, *call)
    move()
    client.put("up", "")
    assert " 403 " in calls.ask(tmp_path, *call)


def test_a_token_in_a_read_only_folder_stops_no_write_and_lets_no_repeat_in(
    cluster, folder, tmp_path
):
    calls.admin(cluster, f"app create app-{folder}")
    calls.admin(cluster, f"app issue app-{folder} --write --out {tmp_path}/new.toml")
    (tmp_path / "token").write_text("token")
    (tmp_path / "token").chmod(0o600)
    port, spares = reserved_port(), set()

    def put(profile):
        # Not even root can make a file in this folder.
        options = [f"--listen=127.0.0.1:{port}", "--token-file=/proc/self/fd/0"]
        command = [KEDGE, "--profile", profile, "agent", *options]
        with (
            (tmp_path / "token").open() as token,
            running(*command, stdin=token, stdout=subprocess.PIPE) as agent,
            closing(HTTPConnection("127.0.0.1", port)) as link,
        ):
            agent.stdout.readline()
            headers = {"Authorization": "Bearer token", "Idempotency-Key": folder}
            link.request("PUT", f"/v1/secrets/{folder}", "value", headers)
            status = link.getresponse().status
            files = (it.resolve() for it in Path(f"/proc/{agent.pid}/fd").iterdir())
            spares.update(it for it in files if it.suffix == ".calls")
            return status

    try:
        assert put(cluster["apps"]["demo"]["profile"]) == 200
        assert put(tmp_path / "new.toml") == 403
    finally:
        for spare in spares:
            spare.unlink()
