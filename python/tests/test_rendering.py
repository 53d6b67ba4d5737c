"""A rendered folder follows its secrets and its service is told, or the agent is not ready."""

import fcntl
import os
import signal
import subprocess
import time
from contextlib import contextmanager, suppress
from http.client import HTTPConnection

import pytest
from conftest import KEDGE, PATIENCE, reserved_port, running, wait_until
from test_late_attempts import paused


def command(cluster, *options):
    return [KEDGE, "--profile", cluster["apps"]["demo"]["profile"], "agent", *options]


@contextmanager
def agent_in(directory, cluster, *options):
    """Gives whether it is ready."""
    address = f"127.0.0.1:{reserved_port()}"

    def is_ready(page="/readyz"):
        connection = HTTPConnection(address)
        with suppress(ConnectionError):
            connection.request("GET", page)
            with connection.getresponse() as answer:
                return answer.status == 200

    options = ["--socket", "socket", "--metrics", address, *options]
    with running(*command(cluster, *options), cwd=directory):
        yield is_ready


def text(path):
    with suppress(FileNotFoundError):
        return path.read_text()


@pytest.mark.parametrize("name", ["password", "added"])
def test_an_earlier_render_that_comes_back_is_replaced_and_the_service_told(
    cluster, direct, folder, tmp_path, name
):
    def deploy(release):
        (tmp_path / release).mkdir(exist_ok=True)
        (tmp_path / "next").symlink_to(release)
        (tmp_path / "next").replace(tmp_path / "current")

    def await_telling():
        wait_until((tmp_path / "told").exists)
        (tmp_path / "told").unlink()

    direct.put(f"{folder}/password", "old")
    deploy("first")
    options = ["--render", f"{folder}/=current/db", "--on-change", "touch told"]
    with agent_in(tmp_path, cluster, *options):
        await_telling()
        deploy("second")
        await_telling()
        direct.put(f"{folder}/{name}", "new")
        await_telling()
        deploy("first")
        await_telling()
        assert text(tmp_path / "first/db" / name) == "new"


def test_a_name_that_cannot_be_a_file_holds_back_nothing_and_is_reported(
    cluster, direct, folder, tmp_path
):
    for name in ("password", "token"):
        direct.put(f"{folder}/{name}", "old")
    render = ["--render", f"{folder}/={tmp_path}/db"]
    with agent_in(tmp_path, cluster, *render) as is_ready:
        wait_until(is_ready)
        direct.put(f"{folder}/password/hint", "clashes")
        direct.delete(f"{folder}/token")
        direct.put(f"{folder}/password", "new")
        wait_until(lambda: text(tmp_path / "db/password") == "new" and not is_ready())
        assert text(tmp_path / "db/token") is None
        once = subprocess.run(
            command(cluster, *render, "--once"), capture_output=True, check=False
        )
        assert once.returncode == 1 and b"another's folder" in once.stderr
        direct.delete(f"{folder}/password/hint")
        wait_until(is_ready)


def test_an_agent_is_not_ready_while_it_cannot_tell_of_a_change(
    cluster, direct, folder, tmp_path
):
    options = ["--render", f"{folder}/=db", "--on-change", "test -e listens"]
    with agent_in(tmp_path, cluster, *options) as is_ready:
        # The service may be waiting for this before it starts.
        wait_until(is_ready)
        direct.put(f"{folder}/password", "new")
        wait_until(lambda: not is_ready())
        (tmp_path / "listens").touch()
        wait_until(is_ready)


def test_services_in_two_directories_are_each_told(cluster, direct, folder, tmp_path):
    direct.put(f"{folder}/password", "value")
    options = ["--render", f"{folder}/={tmp_path}/db", "--on-change", "touch told"]
    for count, directory in enumerate([tmp_path / "web", tmp_path / "worker"], 1):
        directory.mkdir()
        with agent_in(directory, cluster, *options):
            wait_until(
                lambda count=count: len([*tmp_path.glob("db/..told-*")]) == count
            )
        assert (directory / "told").exists()


def test_a_single_render_does_not_wait_for_ever_for_its_turn(cluster, folder, tmp_path):
    lock = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)
    line = command(cluster, "--render", f"{folder}/={tmp_path}", "--once")
    once = subprocess.run(line, capture_output=True, timeout=PATIENCE, check=False)
    os.close(lock)
    assert once.returncode == 1 and b"locked" in once.stderr


def test_a_folder_follows_a_new_prefix_that_had_the_same_files(
    cluster, direct, folder, tmp_path
):
    for prefix in (f"{folder}/before/", f"{folder}/after/"):
        direct.put(f"{prefix}password", "old")
        with agent_in(tmp_path, cluster, "--render", f"{prefix}=db") as is_ready:
            wait_until(is_ready)
            subprocess.run(
                command(cluster, "--render", f"{prefix}={tmp_path}/db", "--once"),
                check=True,
            )


def test_a_restarted_agent_serves_before_its_service_runs(
    cluster, direct, folder, tmp_path
):
    options = ["--render", f"{folder}/=db", "--on-change", "echo >>tries; rm runs"]
    (tmp_path / "runs").touch()
    with agent_in(tmp_path, cluster, *options):
        wait_until(lambda: any(tmp_path.glob("db/..told-*")))
    direct.put(f"{folder}/password", "new")
    with agent_in(tmp_path, cluster, *options) as is_ready:
        wait_until(lambda: len(text(tmp_path / "tries")) > 2 and is_ready("/servingz"))


@pytest.mark.parametrize("was_told", [False, True])
def test_an_agent_does_not_stay_ready_while_its_first_notice_of_a_change_fails(
    cluster, direct, folder, tmp_path, was_told
):
    options = ["--render", f"{folder}/=db", "--on-change", "rm listens"]
    if was_told:
        (tmp_path / "listens").touch()
        with agent_in(tmp_path, cluster, *options):
            wait_until(lambda: any(tmp_path.glob("db/..told-*")))
    else:
        subprocess.run(
            command(cluster, *options[:2], "--once"), cwd=tmp_path, check=True
        )
    direct.put(f"{folder}/password", "new")
    with agent_in(tmp_path, cluster, *options) as is_ready:
        wait_until(lambda: is_ready("/servingz"))
        wait_until(lambda: not is_ready())
        (tmp_path / "listens").touch()
        wait_until(is_ready)


def test_an_agent_is_not_ready_after_a_failed_first_notice(
    cluster, direct, folder, tmp_path
):
    options = ["--render", f"{folder}/=db", "--on-change", "echo >>tries; false"]
    subprocess.run(command(cluster, *options[:2], "--once"), cwd=tmp_path, check=True)
    direct.put(f"{folder}/password", "new")
    with agent_in(tmp_path, cluster, *options) as is_ready:
        wait_until(lambda: len(text(tmp_path / "tries") or "") > 1)
        wait_until(lambda: is_ready("/servingz"))
        assert not is_ready()


def test_a_secret_gets_its_file_once_the_one_in_its_way_has_gone(
    cluster, direct, folder, tmp_path
):
    direct.put(f"{folder}/password", "stored")
    (file := tmp_path / "db/password").parent.mkdir()
    file.write_text("another's")
    with agent_in(tmp_path, cluster, "--render", f"{folder}/=db") as is_ready:
        wait_until((tmp_path / "db/..data").exists)
        file.unlink()
        wait_until(lambda: text(file) == "stored" and is_ready())


def test_a_value_that_comes_back_leaves_a_trace_for_slower_renderers(
    cluster, direct, folder, tmp_path
):
    def render():
        direct.put(f"{folder}/password", "same")
        subprocess.run(
            command(cluster, "--render", f"{folder}/={tmp_path}", "--once"), check=True
        )
        return (tmp_path / "..data").readlink()

    assert render() != render()


@pytest.fixture
def service():
    with running("env", "--ignore-signal=HUP", "sleep", "infinity") as process:
        yield process


@pytest.mark.parametrize("has_pid_file", [False, True])
def test_a_restart_does_not_make_an_agent_ready_whose_service_is_behind(
    cluster, direct, folder, tmp_path, service, has_pid_file
):
    options = ["--render", f"{folder}/=db", "--on-change", "echo >>tries; rm listens"]
    if has_pid_file:
        (tmp_path / "pid").write_text(str(service.pid))
        options += ["--pid-file", "pid", "--signal", "HUP"]
    (tmp_path / "listens").touch()
    with agent_in(tmp_path, cluster, *options) as is_ready:
        wait_until(lambda: any(tmp_path.glob("db/..told-*")) and is_ready())
        if not has_pid_file:
            direct.put(f"{folder}/password", "new")
            wait_until(lambda: len(text(tmp_path / "tries")) > 2)
    direct.put(f"{folder}/password", "newer")
    (tmp_path / "tries").write_text("")
    with agent_in(tmp_path, cluster, *options) as is_ready:
        wait_until(lambda: len(text(tmp_path / "tries")) > 1)
        assert not is_ready()
        (tmp_path / "listens").touch()
        wait_until(is_ready)
    assert len([*tmp_path.glob("db/..told-*")]) == 1


def test_a_secret_that_came_and_went_while_its_agent_was_paused_is_told(
    cluster, direct, folder, tmp_path
):
    render = ["--render", f"{folder}/=db"]
    own = command(cluster, "--socket", "own", *render, "--on-change", "echo >>told")
    direct.put(f"{folder}/password", "value")
    with (
        agent_in(tmp_path, cluster, *render) as is_ready,
        running(*own, cwd=tmp_path) as agent,
    ):
        wait_until(lambda: any(tmp_path.glob("db/..told-*")) and is_ready())
        # So that it is not paused in its turn.
        fcntl.flock(lock := os.open(tmp_path / "db", os.O_RDONLY), fcntl.LOCK_EX)
        with paused(agent.pid):
            os.waitpid(agent.pid, os.WUNTRACED)
            os.close(lock)
            direct.put(f"{folder}/brief", "value")
            wait_until((tmp_path / "db/brief").exists)
            direct.delete(f"{folder}/brief")
            wait_until(lambda: not (tmp_path / "db/brief").exists())
            (tmp_path / "told").unlink()
        wait_until((tmp_path / "told").exists)


@pytest.mark.parametrize("starts_first", [True, False])
def test_a_service_that_names_its_process_late_is_signalled_if_it_ran_at_the_change(
    cluster, direct, folder, tmp_path, starts_first
):
    def change():
        before = {*tmp_path.glob("db/..told-*")}
        direct.put(f"{folder}/password", "new")
        wait_until(lambda: {*tmp_path.glob("db/..told-*")} - before)

    options = ["--render", f"{folder}/=db", "--pid-file=pid", "--signal=HUP"]
    with agent_in(tmp_path, cluster, *options):
        wait_until(lambda: any(tmp_path.glob("db/..told-*")))
        if not starts_first:
            change()
            time.sleep(0.05)
        with running("env", "--default-signal=HUP", "sleep", "infinity") as service:
            if starts_first:
                change()
            (tmp_path / "pid").write_text(str(service.pid))
            if starts_first:
                assert service.wait(PATIENCE) == -signal.SIGHUP
            else:
                time.sleep(2)
                assert service.poll() is None


def test_a_pid_file_that_is_older_than_its_process_gets_that_no_signal(
    cluster, direct, folder, tmp_path
):
    file, long_ago = tmp_path / "pid", (time.time() - 600,) * 2
    options = ["--render", f"{folder}/=db", "--pid-file=pid", "--signal=HUP"]
    script = "trap 'echo >>told' HUP; touch runs; while sleep 0.05; do :; done"
    shell = ["env", "--default-signal=HUP", "sh", "-c", script]
    with running(*shell, cwd=tmp_path) as process:
        wait_until((tmp_path / "runs").exists)
        file.write_text(str(process.pid))
        os.utime(file, long_ago)
        with agent_in(tmp_path, cluster, *options) as is_ready:
            wait_until(is_ready)
            direct.put(f"{folder}/password", "one")
            wait_until(lambda: text(tmp_path / "told") or not is_ready())
            assert not text(tmp_path / "told")
            file.touch()
            wait_until(lambda: text(tmp_path / "told") and is_ready())
            # To the agent, this is the same as a step of its clock.
            os.utime(file, long_ago)
            direct.put(f"{folder}/password", "two")
            wait_until(lambda: text(tmp_path / "told") == "\n\n")
