#!/usr/bin/env python3
"""Records what a release sends, and what its registry commands do. See "Changing a format" in docs/reference/formats.md.

It runs every Rust test in a scratch copy of HEAD that has hooks, and keeps a few values that have every feature seen.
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
# The types that the list of messages holds, and their names in it.
KINDS = {
    "kedge_node::message::Envelope": "Envelope",
    "kedge_core::session::ToRegistry": "ToRegistry",
    "kedge_core::session::ToNode": "ToNode",
    "kedge_registry::message::PeerMessage": "PeerMessage",
    "kedge_registry::admin::Request": "Request",
    "kedge_registry::admin::Reply": "Reply",
    "kedge_core::frames::RequestFrame": "RequestFrame",
    "kedge_core::frames::ReplyFrame": "ReplyFrame",
    "kedge_core::log::block::Notes": "Notes",
    "kedge_backup::label::Label": "Label",
    "kedge_core::beacon::Query": "BeaconQuery",
    "kedge_core::beacon::Answer": "BeaconAnswer",
    "kedge_core::login::Petition": "Petition",
    "kedge_core::login::Plea": "Plea",
    "kedge_core::login::Stay": "Stay",
    "kedge_core::login::Proof": "LoginProof",
    "kedge_core::login::Ruling": "Ruling",
    "core::result::Result<kedge_core::login::Verdict,kedge_core::error::Error>": "Verdict",
    "kedge_core::crypto::Signed<kedge_core::bearer::Bearer>": "Bearer",
    "kedge_core::crypto::Signed<kedge_core::deposit::Deposit>": "Deposit",
    "kedge_core::attest::Evidence": "Evidence",
    "kedge_core::keying::Keying": "Keying",
    "kedge_registry::admin::logbook::Logbook": "Logbook",
    "kedge_server::errand::Request": "ErrandRequest",
    "kedge_witness::record::Request": "WitnessRequest",
    "kedge_witness::record::Record": "WitnessRecord",
}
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
    (
        "crates/witness/src/lib.rs",
        "pub fn receive(&mut self, request: Request) -> Option<Record> {\n",
        "kedge_core::wire::encode(&request);\n",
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


def read_pool(pool: Path, name: str) -> dict[str, set[str]]:
    """Each line that a process has noted, with its features."""
    rows = (
        line.split("\t")
        for path in pool.glob(f"{name}-*")
        for line in path.read_text().splitlines()
    )
    # A server that is killed can leave half a line.
    return {row[0]: set(row[1:-1]) for row in rows if row[-1] == "."}


def of_listed_kinds(messages: dict[str, set[str]]) -> dict[str, set[str]]:
    listed, others = {}, set()
    for line, features in messages.items():
        kind, data = line.replace("<'_>", "").split(" ")
        if kind in KINDS:
            listed[f"{KINDS[kind]} {data}"] = features
        else:
            others.add(kind)
    print("Types that were encoded, and are not listed by themselves:", *sorted(others))
    met = {line.split(" ")[0] for line in listed}
    print("Listed types that were never encoded:", *sorted(set(KINDS.values()) - met))
    return listed


def cover(values: dict[str, set[str]]) -> tuple[list[str], set[str]]:
    """Takes the line with the most new features for its size, until none is left. Returns the features too."""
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


def write_lists(pool: Path, files: dict[str, Path], rules: list[str]) -> None:
    seen: set[str] = set()
    for name, file in files.items():
        values = read_pool(pool, name)
        if name == "messages":
            values = of_listed_kinds(values)
        lines, features = cover(values)
        file.write_text("".join(line + "\n" for line in lines))
        print(f"{file}: {len(lines)} {name}, with {len(features)} features")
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


def run_hooked(scratch: Path, choice: list[str]) -> list[str]:
    """Adds to the pool in `scratch`. Returns the places that compare a format with the newest."""
    tree, pool = scratch / "tree", scratch / "pool"
    pool.mkdir(parents=True, exist_ok=True)
    shutil.rmtree(tree, ignore_errors=True)
    subprocess.run(["git", "clone", "--quiet", "--shared", ROOT, tree], check=True)
    rules = hook(tree)
    settings = {"KEDGE_POOL": str(pool), "CARGO_TARGET_DIR": f"{scratch}/target"}
    tests = ["cargo", "nextest", "run", "--workspace", *choice]
    subprocess.run(
        [*tests, "--no-run"], cwd=tree, env=os.environ | settings, check=True
    )
    # The hooks slow the servers, so a few tests may fail.
    subprocess.run(tests, cwd=tree, env=os.environ | settings, check=False)
    return rules


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--trial", action="store_true", help="only name what no test has reached"
    )
    parser.add_argument(
        "--scratch",
        type=Path,
        help="keep the build and the values here, and add to those of earlier runs",
    )
    parser.add_argument(
        "choice", nargs="*", help="after --: nextest's options, to run fewer tests"
    )
    asked = parser.parse_args()
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"][
        "version"
    ]
    files = {name: ROOT / folder / f"{version}.txt" for name, folder in LISTS.items()}
    if not asked.trial:
        if any(file.exists() for file in files.values()):
            raise SystemExit(
                f"{version} is recorded already, and a release's files are never replaced"
            )
        stored = ["--run-ignored=only", "-E", "test(/::record_this_release$/)"]
        stored += ["--test=cluster", "--test=store"]
        subprocess.run(
            ["cargo", "nextest", "run", "--workspace", *stored], cwd=ROOT, check=True
        )
    with tempfile.TemporaryDirectory() as temporary:
        scratch = (asked.scratch or Path(temporary)).resolve()
        rules = run_hooked(scratch, asked.choice)
        if asked.trial:
            files = {name: scratch / f"{name}.txt" for name in LISTS}
        write_lists(scratch / "pool", files, rules)


if __name__ == "__main__":
    main()
