"""Follows docs/use/aws.md."""

import re
import shlex
import subprocess
import sys

from conftest import KEDGE, PATIENCE, ROOT, reserved_port

pytest_plugins = ["aws"]


def test_the_page_leads_to_a_running_service(aws_settings, cluster, tmp_path):
    page = (ROOT / "docs/use/aws.md").read_text()
    setup, service = (
        re.search(f"```{it}\n(.*?)```", page, re.DOTALL)[1] for it in ["sh", "python"]
    )
    port = reserved_port()
    program = shlex.join([KEDGE, "--profile", cluster["apps"]["other"]["profile"]])
    script = f"""
        kedge() {{ exec setpriv --pdeathsig TERM {program} "$@" >&2; }}
        sleep() {{ until (: </dev/tcp/127.0.0.1/{port}) 2>/dev/null; do command sleep 0.1; done; }}
        {setup.replace("8200", str(port))}
        "$@"
    """
    command = ["bash", "-euc", script, "-", sys.executable, "-c", service]
    printed = subprocess.check_output(
        command, cwd=tmp_path, text=True, timeout=PATIENCE
    )
    assert printed == '{"password": "hunter2"}\n'
