"""The agent stays within its callers' reach, or its probes fail and its log says why."""

import os
import shutil
import socket
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace

import pytest
import requests
from conftest import KEDGE, PATIENCE, reserved_port, running, wait_until
from test_late_attempts import paused

# With the 64 files that the agent keeps for itself.
PLACES = 16
FEW_FILES = ["prlimit", f"--nofile={PLACES + 64}"]


@pytest.fixture
def start(cluster, tmp_path):
    @contextmanager
    def start(*options, before=(), profile=cluster["apps"]["demo"]["profile"]):
        address, log = f"127.0.0.1:{reserved_port()}", tmp_path / "log"

        def page(name):
            with suppress(requests.ConnectionError):
                return requests.get(f"http://{address}/{name}") or None

        command = [KEDGE, "--profile", profile, "agent", "--socket=run/socket"]
        command = [*before, *command, "--metrics", address, *options]
        with (
            log.open("w") as file,
            running(*command, cwd=tmp_path, stderr=file) as process,
        ):
            wait_until(lambda: page("readyz"))
            yield SimpleNamespace(page=page, log=log.read_text, pid=process.pid)

    return start


def call(folder, path="status"):
    caller = socket.socket(socket.AF_UNIX)
    caller.settimeout(PATIENCE)
    caller.connect(str(folder / "run/socket"))
    caller.sendall(f"GET /v1/{path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
    return caller


def is_answered(caller):
    return caller.recv(4096).startswith(b"HTTP/1.1 200")


def test_idle_connections_make_room_for_new_callers(start, tmp_path):
    with start(before=FEW_FILES) as agent, ExitStack() as callers:
        for _ in range(3 * PLACES):
            caller = callers.enter_context(call(tmp_path))
            # Less than the time after which an idle connection goes anyway.
            caller.settimeout(30)
            assert is_answered(caller)
        counted = f"connections_displaced_total {2 * PLACES}\n"
        wait_until(lambda: counted in agent.page("metrics").text)
        assert agent.log().count("closes idle ones") == 1


def test_probes_fail_while_watches_hold_every_place(start, tmp_path, folder):
    with start(before=FEW_FILES) as agent, ExitStack() as callers:
        for _ in range(PLACES):
            watcher = callers.enter_context(call(tmp_path, f"watch?prefix={folder}"))
            assert is_answered(watcher)
        waiting = callers.enter_context(call(tmp_path))
        wait_until(lambda: "in a request or a watch" in agent.log())
        assert not agent.page("readyz") and not agent.page("servingz")
        watcher.close()
        assert is_answered(waiting)
        wait_until(lambda: agent.page("readyz"))


def test_a_burst_of_connections_is_queued_whole(start):
    port = reserved_port()
    with (
        start(f"--listen=127.0.0.1:{port}", "--token-file=token") as agent,
        paused(agent.pid),
        ExitStack() as callers,
    ):
        os.waitpid(agent.pid, os.WUNTRACED)
        for _ in range(400):
            callers.enter_context(socket.create_connection(("127.0.0.1", port), 10))


def test_a_removed_socket_is_put_back_and_another_file_is_left_alone(start, tmp_path):
    file = tmp_path / "run/socket"
    with start() as agent:
        shutil.rmtree(tmp_path / "run")
        wait_until(lambda: "made it again" in agent.log())
        with call(tmp_path) as caller:
            assert is_answered(caller)
        (tmp_path / "other").write_text("mine")
        (tmp_path / "other").replace(file)
        wait_until(lambda: not agent.page("readyz"))
        assert "is not a socket" in agent.log()
        file.rename(tmp_path / "other")
        wait_until(lambda: agent.page("readyz"))
        (tmp_path / "other").replace(file)
    assert file.read_text() == "mine"


def test_an_agent_warns_before_its_certificate_ends(start, cluster, tmp_path):
    profile = tmp_path / "brief.toml"
    issue = ["app", "issue", "demo", "--lifetime=15s", "--out", profile]
    subprocess.run([KEDGE, "--profile", cluster["admin"], *issue], check=True)
    with start() as agent:
        assert "certificate_ending 0" in agent.page("metrics").text
    with start(profile=profile) as agent:
        wait_until(lambda: "certificate_ending 1" in agent.page("metrics").text)
        wait_until(lambda: "has not been renewed" in agent.log())
