"""The dashboard's queries and the alerts, in a real Prometheus that scrapes a cluster."""

import json
import math
import shutil
import subprocess
from urllib.parse import urlsplit

import kedge
import pytest
import requests
from conftest import PATIENCE, ROOT, reserved_port, running, wait_until
from test_mappings import Issuer


@pytest.fixture(scope="module")
def query(cluster, tmp_path_factory):
    program = shutil.which("prometheus") or pytest.skip("Prometheus is not installed")
    folder = tmp_path_factory.mktemp("prometheus")
    servers = cluster["nodes"] + cluster["registry"]
    targets = [urlsplit(it["metrics"]).netloc for it in servers]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ROOT / "deploy/alerts.yml")],
        "scrape_configs": [
            {"job_name": "kedge", "static_configs": [{"targets": targets}]}
        ],
    }
    (folder / "prometheus.yml").write_text(json.dumps(config))
    address = f"127.0.0.1:{reserved_port()}"

    def ask(text):
        text = text.replace("$job", "kedge").replace("$__rate_interval", "1m")
        try:
            answer = requests.get(
                f"http://{address}/api/v1/query", {"query": text}, timeout=PATIENCE
            )
        except requests.ConnectionError:
            return []
        assert answer.status_code in (200, 503), f"{text}: {answer.text}"
        found = answer.json()["data"]["result"] if answer.ok else []
        return [float(it["value"][1]) for it in found]

    with running(
        program,
        f"--web.listen-address={address}",
        cwd=folder,
        stderr=subprocess.DEVNULL,
    ):
        yield ask


def test_each_query_of_the_dashboard_gives_numbers(query, direct, folder):
    panels = json.loads((ROOT / "deploy/grafana.json").read_text())["panels"]
    silent = {target["expr"] for panel in panels for target in panel["targets"]}

    def have_all_answered():
        direct.put(folder, b"value")
        with pytest.raises(kedge.NotFound):
            direct.get(f"{folder}/missing")
        silent.difference_update(
            [it for it in silent if any(map(math.isfinite, query(it)))]
        )
        return not silent

    try:
        wait_until(have_all_answered)
    finally:
        assert not silent


def test_an_alert_fires_while_a_key_is_to_be_destroyed(query, direct, folder):
    wait_until(lambda: query("kedge_cluster_doomed_keys"))
    (before,) = query("max(kedge_cluster_doomed_keys)")
    direct.keys.create(folder)
    direct.keys.destroy(folder)
    wait_until(lambda: query("max(kedge_cluster_doomed_keys)") == [before + 1])
    wait_until(
        lambda: query(
            'ALERTS{alertname="KedgeKeyDestructionAnnounced", alertstate="firing"}'
        )
    )


def test_an_alert_fires_when_most_logins_are_refused(query, cluster, folder, tmp_path):
    issuer = Issuer(cluster, f"ci{folder}", tmp_path)
    assert issuer.trust("{app}/*")[0] == 0
    issuer.rotate()

    def fires():
        assert not issuer.may("demo", "api", "get", "a")
        return query('ALERTS{alertname="KedgeLoginsRefused", alertstate="firing"}')

    wait_until(fires)
