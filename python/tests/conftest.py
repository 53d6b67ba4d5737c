"""A real development cluster, agents in front of it, and the real Vault."""

import atexit
import json
import os
import secrets
import shutil
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import hvac
import kedge
import pytest

ROOT = Path(__file__).parents[2]
KEDGE = os.environ.get("KEDGE_BINARY", str(ROOT / "target/debug/kedge"))
# For a busy machine with 2 cores.
PATIENCE = 120


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport():
    report = yield
    is_skipped = report.skipped and not hasattr(report, "wasxfail")
    if is_skipped and os.environ.get("CI") == "true":
        report.outcome = "failed"
        report.longrepr = f"nothing may be skipped in CI: {report.longrepr[2]}"
    return report


def wait_until(holds):
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def reserved_port():
    """Until the tests end, Linux gives it only to a listener that asks for it by number."""
    holder = socket.socket()
    atexit.register(holder.close)
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("", 0))
    return holder.getsockname()[1]


@contextmanager
def running(*command, **options):
    # The kernel stops it even if this process is killed.
    process = subprocess.Popen(["setpriv", "--pdeathsig", "TERM", *command], **options)
    with process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def agent_for(cluster, *arguments, profile=None):
    command = [
        KEDGE,
        "--profile",
        profile or cluster["apps"]["demo"]["profile"],
        "--json",
        "agent",
    ]
    with running(*command, *arguments, stdout=subprocess.PIPE) as agent:
        yield json.loads(agent.stdout.readline())["url"]


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("cluster")
    with running(
        KEDGE, "dev", "--nodes", "3", "--dir", folder, stdout=subprocess.DEVNULL
    ) as dev:
        wait_until(lambda: (folder / "cluster.json").exists() or dev.poll() is not None)
        yield json.loads((folder / "cluster.json").read_text())


@pytest.fixture(scope="session")
def socket_url(cluster, tmp_path_factory):
    with agent_for(
        cluster, "--socket", tmp_path_factory.mktemp("agent") / "socket"
    ) as url:
        yield url


@pytest.fixture(scope="session")
def token_file(tmp_path_factory):
    return tmp_path_factory.mktemp("agent") / "token"


@pytest.fixture(scope="session")
def http_url(cluster, token_file):
    with agent_for(
        cluster, "--listen", "127.0.0.1:0", "--token-file", token_file
    ) as url:
        yield url


@pytest.fixture
def agent(http_url, token_file):
    return hvac.Client(http_url, token_file.read_text().strip())


@pytest.fixture
def direct(cluster):
    urls, pem = (
        [node["url"] for node in cluster["nodes"]],
        cluster["apps"]["demo"]["pem"],
    )
    with kedge.Client.direct(
        urls, ca=cluster["ca"], cert=pem, timeout=PATIENCE
    ) as client:
        yield client


@pytest.fixture(params=["socket", "http", "direct"])
def client(request, socket_url, http_url, token_file, direct):
    url = {"socket": socket_url, "http": http_url}.get(request.param)
    with (
        kedge.Client.agent(url, token_file=token_file, timeout=PATIENCE)
        if url
        else direct as client
    ):
        yield client


@pytest.fixture
def folder():
    """Keeps each test's secrets apart."""
    return secrets.token_hex(6)


@pytest.fixture(scope="session")
def vault_program():
    return shutil.which("vault") or pytest.skip("Vault's own program is not installed")


@pytest.fixture(scope="session")
def real_vault(vault_program):
    port = reserved_port()
    options = [
        "-dev-root-token-id=root",
        "-dev-no-store-token",
        f"-dev-listen-address=127.0.0.1:{port}",
    ]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with running(vault_program, "server", "-dev", *options, **quiet):
        vault = hvac.Client(f"http://127.0.0.1:{port}", "root")

        def is_up():
            try:
                return vault.secrets.kv.v2.create_or_update_secret("up", {"up": "yes"})
            except (OSError, hvac.exceptions.VaultError):
                return False

        wait_until(is_up)
        yield vault
