"""A direct client whose certificate is replaced, or refused."""

import os
import shutil
import socket
import ssl
import subprocess
import threading
import time
from contextlib import suppress

import kedge
import pytest
from conftest import KEDGE, PATIENCE, wait_until
from kedge._login import Login
from kedge._tls import Files


def test_it_takes_up_a_replaced_file_but_no_broken_one(cluster, folder, tmp_path):
    app, pem = f"app-{folder}", tmp_path / "own.pem"
    for line in (f"app create {app}", f"app issue {app} --out {tmp_path}/new.toml"):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], *line.split()], check=True
        )
    shutil.copy(cluster["apps"]["demo"]["pem"], pem)
    urls = [node["url"] for node in cluster["nodes"]]
    with kedge.Client.direct(
        urls, ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        former, changes = client.derive("a"), client.watch(folder)
        client.put(folder, "x")
        next(changes)
        pem.write_text("half writ")
        time.sleep(1.1)
        assert client.derive("a") == former
        os.replace(tmp_path / "new.pem", pem)
        wait_until(lambda: client.derive("a") != former)
        with pytest.raises(kedge.TooOld, match="another app's"):
            next(changes)


@pytest.mark.parametrize(
    "alert", ["ACCESS_DENIED", "BAD_CERTIFICATE", "CERTIFICATE_REVOKED", "UNKNOWN_CA"]
)
def test_a_refusal_in_the_handshake_is_forbidden(cluster, alert):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.sni_callback = lambda *_: getattr(ssl, f"ALERT_DESCRIPTION_{alert}")

    def refuse(server):
        with server.accept()[0] as caller, suppress(OSError):
            tls.wrap_socket(caller, server_side=True)

    with socket.create_server(("127.0.0.1", 0)) as server:
        threading.Thread(target=refuse, args=[server], daemon=True).start()
        url, pem = (
            f"https://127.0.0.1:{server.getsockname()[1]}",
            cluster["apps"]["demo"]["pem"],
        )
        with (
            kedge.Client.direct(url, ca=cluster["ca"], cert=pem, timeout=0) as client,
            pytest.raises(kedge.Forbidden),
        ):
            client.get("a")


def test_a_login_finds_its_executable_after_a_change_of_folder(
    cluster, tmp_path, monkeypatch
):
    profile = tmp_path / "web.toml"
    for line in ("ca renewals on", f"app issue demo --renewable --out {profile}"):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], *line.split()], check=True
        )
    (tmp_path / "own").symlink_to(os.path.abspath(KEDGE))
    monkeypatch.chdir(tmp_path)
    login = Login(profile, "./own")
    monkeypatch.chdir("/")
    login._log_in()
    assert login.urls


def test_a_login_that_hangs_does_not_outlast_a_requests_timeout(cluster, tmp_path):
    profile, program = tmp_path / "web.toml", tmp_path / "kedge"
    for line in ("ca renewals on", f"app issue demo --renewable --out {profile}"):
        subprocess.run(
            [KEDGE, "--profile", cluster["admin"], *line.split()], check=True
        )
    hang = 'for _ in $(seq 80); do echo >>"$0.ticks"; sleep 0.1; done'
    program.write_text(f'#!/bin/sh\nmkdir "$0.ran" || {hang}\nexec {KEDGE} "$@"')
    (ticks := tmp_path / "kedge.ticks").touch()
    program.chmod(0o755)
    client = kedge.Client.login(profile, executable=program, timeout=0.5)
    login = client._transport._directory
    login._ends_at = login._urgent_at = 0
    with pytest.raises(kedge.Unavailable, match="logging in"):
        client.derive("a")
    # 4 s by the login's own pace, which a stall of this machine slows too.
    assert ticks.stat().st_size < 40


def test_a_certificate_that_no_node_can_judge_is_used_until_one_refuses_it(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr("kedge._tls.LOOK", 0)
    pem = shutil.copy(cluster["apps"]["demo"]["pem"], tmp_path / "own.pem")
    files = Files(cluster["ca"], pem, None)
    first, is_first = files.current(), []
    os.replace(shutil.copy(pem, tmp_path / "next.pem"), pem)
    for verdict in [None, None, False, None, True]:
        files.look(lambda _, verdict=verdict: verdict)
        is_first.append(files.current() is first)
    assert is_first == [False, False, True, True, False]
