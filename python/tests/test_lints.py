import tomllib

from conftest import ROOT


def banned(path):
    return {it["path"] for it in tomllib.loads(path.read_text())["disallowed-methods"]}


def test_no_crates_own_bans_hide_the_workspaces():
    own = list(ROOT.glob("[ct]*/*/clippy.toml"))
    assert own
    for path in own:
        assert banned(path) >= banned(ROOT / "clippy.toml"), path
