"""The agent as Kubernetes' KMS provider: docs/use/kubernetes-kms.md on a real API server, and the calls by themselves."""

import base64
import json
import re
import socket
import subprocess
from urllib.parse import unquote

import kedge
from conftest import KEDGE, PATIENCE, ROOT, agent_for, running, wait_until
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.events import DataReceived, TrailersReceived
from keys import import_as, run

pytest_plugins = ["api_server"]

PAGE = (ROOT / "docs/use/kubernetes-kms.md").read_text()


def test_secrets_outlast_a_rotation_and_restarts(kubernetes, tmp_path):
    shell, page = kubernetes.shell, PAGE.replace("/run/kedge", str(tmp_path))
    set_up, start_agent, config, rewrite, rotate = re.findall(
        r"```\w+\n(.*?)```", page, re.DOTALL
    )
    (tmp_path / "encryption.yaml").write_text(config)
    encrypting = "--encryption-provider-config encryption.yaml"

    def create(name):
        shell(
            f"kubectl create secret generic {name} --from-literal word=hunter2-{name}"
        )

    def read(name):
        return base64.b64decode(
            shell(f"kubectl get secret {name} -o jsonpath={{.data.word}}")
        ).decode()

    def version_in_etcd(name):
        stored = shell(
            f"etcdctl --endpoints {kubernetes.store} get /registry/secrets/default/{name}"
        )
        if "hunter2" in stored:
            return None
        assert "k8s:enc:kms:v2:kedge:" in stored
        return int(re.search(r"kedge:(\d+):\d+:etcd", stored)[1])

    shell(set_up)
    kubernetes.start_server()
    wait_until(lambda: "default" in shell("kubectl get namespaces"))
    create("old")
    agent = kubernetes.start(start_agent)
    kubernetes.start_server(encrypting)
    create("new")
    assert [version_in_etcd(it) for it in ("old", "new")] == [None, 1]

    agent.kill()
    agent.wait()
    kubernetes.start(start_agent)
    shell(rotate)
    wait_until(
        lambda: (
            shell("sleep 1; kubectl get secret old -o json | kubectl replace -f -")
            and version_in_etcd("old") == 2
        )
    )
    kubernetes.start_server(encrypting)
    assert (version_in_etcd("new"), read("new")) == (1, "hunter2-new")

    shell(rewrite + "kedge --profile owner.toml keys retire etcd --below 2")
    kubernetes.start_server(encrypting)
    assert [read(it) for it in ("old", "new")] == ["hunter2-old", "hunter2-new"]
    shell("kedge --profile owner.toml keys disable etcd")
    wait_until(lambda: not kubernetes.is_ready())
    said = shell("kubectl get --raw /readyz/kms-providers 2>&1 || true")
    assert "this key is disabled" in said


def message(**fields):
    """Each field has under 128 bytes."""
    tags = {"data": 1, "key_id": 3}
    body = b"".join(
        bytes([tags[name] << 3 | 2, len(it)]) + it for name, it in fields.items()
    )
    return b"\0" + len(body).to_bytes(4, "big") + body


def call(url, method, body, service="v2"):
    """The status, and then the error or the answer's body."""
    http, answer = H2Connection(H2Configuration(header_encoding="ascii")), b""
    http.initiate_connection()
    path = f"/{service}.KeyManagementService/{method}"
    http.send_headers(
        1,
        {
            ":method": "POST",
            ":scheme": "http",
            ":authority": "localhost",
            ":path": path,
        }.items(),
    )
    http.send_data(1, body, end_stream=True)
    with socket.socket(socket.AF_UNIX) as agent:
        agent.settimeout(PATIENCE)
        agent.connect(url.removeprefix("unix://"))
        agent.sendall(http.data_to_send())
        while received := agent.recv(65536):
            for event in http.receive_data(received):
                answer += event.data if isinstance(event, DataReceived) else b""
                if isinstance(event, TrailersReceived):
                    said = dict(event.headers)
                    return int(said["grpc-status"]), unquote(
                        said["grpc-message"]
                    ) or answer


def test_one_agent_listens_in_three_places_and_refuses_bad_calls(
    cluster, token_file, tmp_path, folder
):
    command = [
        KEDGE,
        "--profile",
        cluster["apps"]["demo"]["profile"],
        "--json",
        "agent",
    ]
    command += [
        "--listen=127.0.0.1:0",
        "--token-file",
        token_file,
        "--socket",
        tmp_path / "own",
    ]
    command += ["--kubernetes-socket", tmp_path / "kms", "--kubernetes-key", folder]
    with running(*command, stdout=subprocess.PIPE) as agent:
        tcp, unix, kms = json.loads(agent.stdout.readline())["urls"]
        assert call(kms, "Status", message()) == (5, "no key has this name")
        with (
            kedge.Client.agent(unix) as one,
            kedge.Client.agent(tcp, token_file=token_file) as other,
        ):
            one.keys.create(folder)
            one.keys.create(f"{folder}:former")
            card = other.keys.encrypt(folder, b"4242")
            former = other.keys.encrypt(
                f"{folder}:former", b"seed", b"kubernetes kms v2"
            )
        assert (
            run(
                "curl",
                "-so/dev/null",
                "--noproxy",
                "*",
                "-w%{http_code}",
                f"{tcp}/v1/keys",
            )
            == b"403"
        )

        key_id = f"kedge:1:1:{folder}".encode()
        assert call(
            kms, "Decrypt", message(data=former, key_id=key_id + b":former")
        ) == (0, message(data=b"seed"))
        for method, body, cause in [
            ("Decrypt", message(data=card, key_id=key_id), "associated data"),
            ("Decrypt", message(data=card, key_id=b"arn:aws"), "not Kedge's"),
            ("Encrypt", message(data=b"seed")[:-1], "whole"),
            ("Encrypt", b"\1" + message(data=b"seed")[1:], "uncompressed"),
        ]:
            status, said = call(kms, method, body)
            assert status == 3 and cause in said
        assert call(kms, "Version", message(), service="v1beta1")[0] == 12
    assert [it.name for it in tmp_path.iterdir()] == ["own.calls"]


def test_a_role_that_cannot_decrypt_is_not_healthy(cluster, direct, tmp_path, folder):
    admin, profile = (
        [KEDGE, "--profile", cluster["admin"], "app"],
        tmp_path / "half.toml",
    )
    run(*admin, "role", "demo", f"r{folder}", "--encrypt", folder)
    run(*admin, "issue", "demo", "--role", f"r{folder}", "--out", profile)
    direct.keys.create(folder)
    options = ["--kubernetes-socket", tmp_path / "kms", "--kubernetes-key", folder]
    with agent_for(cluster, *options, profile=profile) as url:
        assert call(url, "Encrypt", message(data=b"seed"))[0] == 0
        status, said = call(url, "Status", message())
        assert status == 7 and "may not decrypt" in said


def test_a_mistyped_key_is_warned_of_at_the_start(cluster, tmp_path):
    command = [KEDGE, "--profile", cluster["apps"]["demo"]["profile"], "agent"]
    command += ["--kubernetes-socket", tmp_path / "kms", "--kubernetes-key", "ectd"]
    log = tmp_path / "log"
    with log.open("w") as file, running(*command, stderr=file):
        wait_until(lambda: '"ectd": no key has this name' in log.read_text())


def test_a_key_under_a_new_name_opens_what_names_its_old_one(
    cluster, direct, tmp_path, folder
):
    import_as(cluster, folder)
    direct.keys.create(f"{folder}-taken")
    sealed = direct.keys.encrypt(folder, b"seed", b"kubernetes kms v2")
    options = "--kubernetes-socket", tmp_path / "kms", "--kubernetes-key", folder
    with agent_for(cluster, *options) as url:
        for old in "gone", "taken":
            asked = message(data=sealed, key_id=f"kedge:1:0:{folder}-{old}".encode())
            assert call(url, "Decrypt", asked) == (0, message(data=b"seed"))
