"""The live map in a real browser, while a real cluster loses a region and gets it back."""

import json
import os
import shutil
import signal
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from conftest import KEDGE, running, wait_until
from selenium import webdriver

# One call, since the page replaces its elements while a test reads them.
READ = """
const text = (within, selector) => within.querySelector(selector).innerText;
const tile = (it) => [text(it, "small"), [text(it, "b"), text(it, "span")]];
const card = (it) => [text(it, "h2"), Object.fromEntries([...it.querySelectorAll(".tile")].map(tile))];
return {
  verdict: text(document, "h1"),
  findings: text(document, "#findings"),
  cards: Object.fromEntries([...document.querySelectorAll("section")].map(card)),
  stale: document.querySelector("main").matches(".stale"),
};
"""


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium") or ""
    flags = "headless disable-gpu disable-quic no-first-run disable-background-networking disable-component-update disable-sync"
    for flag in flags.split() + ["no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    driver = shutil.which("chromedriver")
    assert driver, "install chromium and chromium-driver, as ./test does"
    with webdriver.Chrome(options, webdriver.ChromeService(driver)) as browser:
        yield browser


def test_the_map_names_hosts_and_a_lost_region(browser, tmp_path):
    def page_once(holds):
        page = {}
        wait_until(lambda: page.update(browser.execute_script(READ)) or holds(page))
        return page

    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    with ExitStack() as stack:
        stack.enter_context(
            running(KEDGE, "dev", "--nodes", "6", "--dir", tmp_path, **quiet)
        )
        wait_until((tmp_path / "cluster.json").exists)
        cluster = json.loads((tmp_path / "cluster.json").read_text())
        nodes = [it for it in cluster["nodes"] if it["region"] == "b"]
        watched, replica, _ = cluster["registry"]
        assert (len(nodes), replica["region"]) == (2, "b")

        browser.get(watched["metrics"])
        page = page_once(lambda it: it["verdict"].startswith("SAFE"))
        assert set(page["cards"]) == {"Region a", "Region b", "Region c"}
        for node in cluster["nodes"]:
            host, state = page["cards"][f"Region {node['region']}"][node["id"][:8]]
            assert f"https://{host}" == node["url"]
            assert state in ("serving", "sequencer")
        replica_host = page["cards"]["Region b"]["registry 1"][0]
        assert replica_host.startswith("127.0.0.1:")

        # A region whose replica still answers has only lost its nodes.
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        page = page_once(
            lambda it: (
                "each of 2 nodes" in it["findings"] and "silent" in it["findings"]
            )
        )
        assert "is lost" not in json.dumps(page)

        os.kill(replica["pid"], signal.SIGKILL)
        page_once(lambda it: "Region b is lost." in it["verdict"])
        browser.refresh()
        page = page_once(lambda it: "Region b is lost" in it["cards"])
        assert "region b is lost" in page["findings"]
        assert page["cards"]["Region b is lost"] == {
            "registry 1": [replica_host, "silent"],
            **{
                it["id"][:8]: [it["url"].removeprefix("https://"), "silent"]
                for it in nodes
            },
        }

        # One node comes back under a name.
        config = Path(nodes[0]["command"][-1])
        address = nodes[0]["url"].removeprefix("https://")
        named = address.replace("127.0.0.1", "localhost")
        config.write_text(
            config.read_text().replace(
                f'advertise = "{address}"', f'advertise = "{named}"'
            )
        )
        for server in [replica, *nodes]:
            stack.enter_context(running(*server["command"], **quiet))
        page = page_once(lambda it: it["verdict"].startswith("SAFE"))
        assert "is lost" not in json.dumps(page)
        assert page["cards"]["Region b"][nodes[0]["id"][:8]][0] == named
        assert browser.get_log("browser") == []

        os.kill(watched["pid"], signal.SIGKILL)
        assert page_once(lambda it: "does not answer" in it["verdict"])["stale"]
