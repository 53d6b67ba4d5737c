"""Follows docs/quick-start.md."""

import re
import subprocess

from conftest import KEDGE, PATIENCE, ROOT, running, wait_until

PAGE = (ROOT / "docs/quick-start.md").read_text()


def test_the_tour_prints_what_the_page_says(tmp_path):
    (tmp_path / "target/release").mkdir(parents=True)
    (tmp_path / "target/release/kedge").symlink_to(KEDGE)
    script = "".join(re.findall(r"```sh\n(.*?)```", PAGE, re.DOTALL))
    with running(KEDGE, "dev", cwd=tmp_path):
        wait_until((tmp_path / ".kedge/cluster.json").exists)
        printed = subprocess.check_output(
            ["env", "NO_PROXY=*", "bash", "-euo", "pipefail", "-c", script],
            cwd=tmp_path,
            text=True,
            timeout=PATIENCE,
        )
    in_order = "swordfishhunter2.*swordfish.*4111.*SAFE.*swordfish$"
    assert re.search(in_order, printed, re.DOTALL), printed
    demos_key, payments_key = re.findall(r"^\S{43}=$", printed, re.MULTILINE)
    assert demos_key != payments_key
