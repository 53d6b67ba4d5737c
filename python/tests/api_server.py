"""A real Kubernetes API server on its own etcd."""

import json
import os
import secrets
import shlex
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import KEDGE, PATIENCE, running, wait_until

PROGRAMS = ["etcd", "etcdctl", "kube-apiserver", "kube-controller-manager", "kubectl"]


class Kubernetes:
    def __init__(self, folder, stack, admin):
        # With an address of its own and ports that the kernel never picks, nothing else can take one.
        self.ip = "127." + ".".join(str(1 + secrets.randbelow(254)) for _ in range(3))
        self.folder, self.stack, self.server = folder, stack, None
        self.store, peer = f"http://{self.ip}:2379", f"http://{self.ip}:2380"
        server = {"server": f"https://{self.ip}:6443", "insecure-skip-tls-verify": True}
        settings = {
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "test", "user": {"token": "admin"}}],
            "contexts": [
                {"name": "test", "context": {"cluster": "test", "user": "test"}}
            ],
            "current-context": "test",
        }
        (folder / "kubeconfig").write_text(json.dumps(settings))
        (folder / "tokens").write_text("admin,admin,1,system:masters\n")
        # That of an admin of both clusters.
        self.environment = os.environ | {
            "KUBECONFIG": str(folder / "kubeconfig"),
            "KUBECACHEDIR": str(folder / "cache"),
            "KEDGE_PROFILE": admin,
            "PATH": f"{Path(KEDGE).resolve().parent}:{os.environ['PATH']}",
        }
        self.shell("openssl genrsa -out sa.key 2048")
        self.etcd = self.start(
            f"etcd --data-dir etcd --unsafe-no-fsync --listen-peer-urls {peer} "
            f"--listen-client-urls {self.store} --advertise-client-urls {self.store}"
        )

    def shell(self, script):
        options = {"env": self.environment, "cwd": self.folder, "timeout": PATIENCE}
        return subprocess.check_output(
            ["bash", "-euc", script], text=True, errors="replace", **options
        )

    def start(self, line):
        command = shlex.split(line)
        options = {"env": self.environment, "cwd": self.folder}
        with (self.folder / f"{command[0]}.log").open("a") as log:
            process = self.stack.enter_context(
                running(*command, stdout=log, stderr=log, **options)
            )
        self.stack.callback(process.kill)
        return process

    def start_server(self, options=""):
        """In place of any that runs."""
        if self.server:
            self.server.kill()
            self.server.wait()
        # It exits if etcd has not answered within 20 s.
        wait_until(self.is_etcd_ready)
        self.server = self.start(
            f"kube-apiserver --etcd-servers {self.store} --cert-dir certificates "
            f"--bind-address {self.ip} --advertise-address {self.ip} "
            "--token-auth-file tokens --endpoint-reconciler-type none "
            "--service-account-key-file sa.key --service-account-signing-key-file sa.key "
            f"--service-account-issuer https://kubernetes.default.svc {options}"
        )
        wait_until(self.is_ready)

    def is_etcd_ready(self):
        assert self.etcd.poll() is None, "etcd has exited"
        ask = f"etcdctl --endpoints {self.store} endpoint health"
        return "is healthy" in self.shell(f"{ask} 2>&1 || true")

    def is_ready(self):
        assert self.server.poll() is None, "the API server has exited"
        return self.shell("kubectl get --raw /readyz 2>readyz.log || true") == "ok"


@pytest.fixture
def kubernetes(cluster, tmp_path):
    if not all(map(shutil.which, PROGRAMS)):
        pytest.skip("Kubernetes' own programs are not installed")
    with ExitStack() as stack:
        yield Kubernetes(tmp_path, stack, cluster["admin"])
    # pytest shows them if the test has failed.
    for log in sorted(tmp_path.glob("*.log")):
        print(f"The end of {log}:\n{log.read_text(errors='replace')[-8000:]}")
