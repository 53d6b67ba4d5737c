#!/usr/bin/env python3
"""Records what a release sends, and what its registry commands do. See "Changing a format" in docs/formats.md.

It runs every Rust test in a scratch copy that has hooks, and keeps a few values that have every feature seen.
"""

import argparse
import heapq
import os
import re
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
KINDS = [
    "kedge_node::message::Envelope",
    "kedge_core::session::ToRegistry",
    "kedge_core::session::ToNode",
    "kedge_registry::message::PeerMessage",
    "kedge_registry::admin::Request",
    "kedge_registry::admin::Reply",
    "kedge_core::frames::RequestFrame",
    "kedge_core::frames::ReplyFrame",
    "kedge_core::log::block::Notes",
    "kedge_backup::label::Label",
]
COPIES = {
    "recording.rs": "crates/core/src/recording.rs",
    "features.rs": "crates/core/src/recording/features.rs",
    "commands.rs": "crates/registry/src/state/recorded_commands.rs",
}
# A file, a line of it, and what goes after that line.
HOOKS = [
    ("crates/core/src/lib.rs", "pub mod wire;\n", "pub mod recording;\n"),
    (
        "crates/core/src/format.rs",
        "buffer[start] = needed.0;\n",
        "if gap.is_none() { crate::recording::message(value, &buffer[start..]); }\n",
    ),
    ("crates/registry/src/state/mod.rs", "mod records;\n", "mod recorded_commands;\n"),
    (
        "crates/registry/src/state/mod.rs",
        "fn apply(&mut self, command: &[u8]) -> Self::Output {\n",
        "recorded_commands::record(self, command);\n",
    ),
    (
        "crates/registry/src/state/orders/judge.rs",
        "pub fn foretell(&self, signed: &SignedOrder) -> Result<(), String> {\n",
        "crate::state::recorded_commands::offered(self, crate::state::Command::Order(signed.clone().into()));\n",
    ),
    (
        "crates/registry/src/state/anchors.rs",
        "pub fn published(&self, publication: &Publication) -> Option<ClientCa> {\n",
        "super::recorded_commands::offered(self, super::Command::Publish(publication.clone().into()));\n",
    ),
    (
        "crates/backup/src/write.rs",
        "    ) -> Result<Self, BadSeal> {\n",
        "wire::encode(label);\n",
    ),
]
LISTS = {
    "messages": "testing/sim/tests/releases",
    "commands": "crates/registry/tests/releases",
}


def hook(tree: Path) -> list[str]:
    """Returns the places that compare a format with the newest."""
    newest = re.findall(
        r"const NEWEST: Self = Self::(V\d+)",
        (tree / "crates/core/src/format.rs").read_text(),
    )[0]
    compared = re.compile(rf"(?<=>= | < )(\w+::)*Format::{newest}\b")
    rules = []
    for crate, name in [("core", "crate"), ("registry", "kedge_core")]:
        for path in (tree / "crates" / crate / "src").rglob("*.rs"):
            lines = path.read_text().splitlines(keepends=True)
            for index in [
                index for index, line in enumerate(lines) if compared.search(line)
            ]:
                rules.append(f"{path.relative_to(tree)}:{index + 1}")
                lines[index] = compared.sub(
                    f'{name}::recording::newest("{rules[-1]}")', lines[index]
                )
                path.write_text("".join(lines))
    for file, line, added in HOOKS:
        text = (tree / file).read_text()
        if text.count(line) != 1:
            raise SystemExit(f"{file} must have {line!r} once, for the recorder's hook")
        (tree / file).write_text(text.replace(line, line + added))
    for source, copy in COPIES.items():
        (tree / copy).parent.mkdir(exist_ok=True)
        shutil.copy(HERE / source, tree / copy)
    return rules


def cover(pool: Path, name: str) -> tuple[list[str], set[str]]:
    """Takes the line with the most new features for its size, until none is left. Returns the features too."""
    rows = (
        line.split("\t")
        for path in pool.glob(f"{name}-*")
        for line in path.read_text().splitlines()
    )
    # A server that is killed can leave half a line.
    values = {row[0]: set(row[1:-1]) for row in rows if row[-1] == "."}
    queue = sorted(
        (-len(features) / len(line), line) for line, features in values.items()
    )
    kept: list[str] = []
    seen: set[str] = set()
    while queue:
        _, line = heapq.heappop(queue)
        gain = -len(values[line] - seen) / len(line)
        if gain and queue and gain > queue[0][0]:
            heapq.heappush(queue, (gain, line))
        elif gain:
            kept.append(line)
            seen |= values[line]
    return sorted(kept), seen


def write_lists(pool: Path, version: str, rules: list[str]) -> None:
    seen: set[str] = set()
    for name, folder in LISTS.items():
        lines, features = cover(pool, name)
        (ROOT / folder / f"{version}.txt").write_text(
            "".join(line + "\n" for line in lines)
        )
        print(
            f"{folder}/{version}.txt: {len(lines)} {name}, with {len(features)} features"
        )
        seen |= {feature.rsplit(" ", 1)[-1] for feature in features}
    empty = [
        it.removesuffix("=false")
        for it in seen
        if it.endswith("=false") and it[:-5] + "true" not in seen
    ]
    print("Fields that were always empty:", *sorted(empty))
    print(
        "Tests of the newest format that decided no command:",
        *sorted(set(rules) - seen),
    )


def main() -> None:
    argparse.ArgumentParser(description=__doc__).parse_args()
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"][
        "version"
    ]
    if any((ROOT / folder / f"{version}.txt").exists() for folder in LISTS.values()):
        raise SystemExit(
            f"{version} is recorded already, and a release's files are never replaced"
        )
    stored = [
        "cargo",
        "nextest",
        "run",
        "--workspace",
        "--run-ignored=only",
        "-E",
        "test(/::record_this_release$/)",
    ]
    subprocess.run(stored, cwd=ROOT, check=True)
    with tempfile.TemporaryDirectory() as scratch:
        tree, pool = Path(scratch, "tree"), Path(scratch, "pool")
        pool.mkdir()
        subprocess.run(["git", "clone", "--quiet", "--shared", ROOT, tree], check=True)
        rules = hook(tree)
        settings = {
            "KEDGE_POOL": str(pool),
            "KEDGE_KINDS": " ".join(KINDS),
            "CARGO_TARGET_DIR": f"{scratch}/target",
        }
        tests = ["cargo", "nextest", "run", "--workspace"]
        subprocess.run(
            [*tests, "--no-run"], cwd=tree, env=os.environ | settings, check=True
        )
        # The hooks slow the servers, so a few tests may fail.
        subprocess.run(tests, cwd=tree, env=os.environ | settings, check=False)
        write_lists(pool, version, rules)


if __name__ == "__main__":
    main()
