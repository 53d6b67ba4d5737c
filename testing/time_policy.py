"""Times two admins who apply a large policy file to a development cluster, and the requests that run meanwhile.

usage: python3 -m testing.time_policy KEDGE APPS
"""

import json
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from testing.stopwatch import cluster, requests, timed

KEDGE, APPS = str(Path(sys.argv[1]).absolute()), int(sys.argv[2])
AWAITS_SIGNATURES = 8


def policy(apps: list[str], folder: str) -> str:
    return "".join(
        f"[apps.{app}.roles.{role}]\n"
        f'read = ["{folder}/{role}/", "database/replica/"]\nderive = ["{role}/"]\n'
        for app in apps
        for role in ["api", "batch", "deploy"]
    )


def main(home: Path) -> None:
    def kedge(profile: str, *arguments: str, status: int = 0) -> bytes:
        command = [KEDGE, "--profile", profile, *arguments]
        done = subprocess.run(
            command, cwd=home, input=b"x", stdout=subprocess.PIPE, check=False
        )
        assert done.returncode == status, command
        return done.stdout

    apps = [f"service-{secrets.token_hex(5)}" for _ in range(APPS)]
    with cluster(KEDGE, home / "dev") as manifest:
        admin = manifest["admin"]
        kedge(manifest["apps"]["demo"]["profile"], "put", "service-0/secret-0")
        made = (kedge(admin, "admin", "new", "--json", "--out", it) for it in "ab")
        keys = [json.loads(it)["key"] for it in made]
        kedge(admin, "admin", "set", *keys, "--threshold", "2")
        for job, folder in [("making them", "config"), ("changing every role", "new")]:
            (home / "policy.toml").write_text(policy(apps, folder))
            with requests(manifest):
                time.sleep(1)
                with timed(job):
                    apply = ["policy", "apply", "policy.toml", "--yes", "--json"]
                    file = json.loads(kedge("a", *apply, status=AWAITS_SIGNATURES))[
                        "proposal"
                    ]
                    kedge("b", "proposal", "show", file)
                    kedge("b", "proposal", "sign", file)
                time.sleep(2)
            kedge("a", "policy", "plan", "policy.toml")


with tempfile.TemporaryDirectory() as temporary:
    main(Path(temporary))
