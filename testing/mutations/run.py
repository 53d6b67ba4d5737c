#!/usr/bin/env python3
"""Removes each safety rule in turn, and checks that a test then fails. See docs/evidence/testing.md.

Every mutation is compiled into one scratch copy of the source, each behind a switch, so the
copy is built once. The repository's own source and executables never have those switches.
"""

import argparse
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tomllib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).resolve()
SWITCH = "KEDGE_MUTATION"
TEST_SECONDS = 600
# Some tests need an earlier release, which is built from the repository's history, and kept in its target folder.
RELEASES = {"GIT_DIR": str(ROOT / ".git"), "CARGO_TARGET_DIR": str(TARGET)}


@dataclass(frozen=True)
class Mutation:
    name: str
    rule: str
    file: str
    # An expression, or an expression «between these marks» with enough around it to be unique.
    old: str
    new: str
    # Words from the † comment that states the rule.
    mark: str = ""
    # "BINARY TEST", as `cargo nextest list` names them.
    caught_by: str = ""
    # Why no test fails.
    survives: str = ""

    def spans(self) -> list[tuple[int, int]]:
        """Where the old expression is, however the code is wrapped."""
        marked = self.old if "«" in self.old else f"«{self.old}»"
        before, expression, after = (
            r"\s*".join(map(re.escape, re.findall(r"\w+|\S", part)))
            for part in re.split("[«»]", marked)
        )
        pattern = rf"{before}\s*({expression})\s*{after}"
        return [
            found.span(1)
            for found in re.finditer(pattern, (ROOT / self.file).read_text())
        ]


@dataclass(frozen=True)
class Binary:
    path: str
    folder: str
    tests: list[str]

    def output(self, arguments: list[str], mutation: str) -> str:
        """Of its tests, with one mutation switched on, or with none."""
        with subprocess.Popen(
            [self.path, "--test-threads=1", *arguments],
            cwd=self.folder,
            env={**os.environ, SWITCH: mutation, **RELEASES},
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
            start_new_session=True,
        ) as process:
            try:
                output, _ = process.communicate(timeout=TEST_SECONDS)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                output, _ = process.communicate()
                print(
                    f"{mutation}: {self.path} was stopped, which is no catch",
                    file=sys.stderr,
                )
        return output


def tests_that(ended: str, output: str) -> list[str]:
    return re.findall(rf"^test (\S+) \.\.\. {ended}$", output, re.MULTILINE)


def load() -> list[Mutation]:
    lists = sorted((ROOT / "testing/mutations").glob("*.toml"))
    tables = [
        table for path in lists for table in tomllib.loads(path.read_text()).items()
    ]
    return [Mutation(name, **fields) for name, fields in tables]


def rust_files(root: Path) -> list[Path]:
    folders = ("crates/*/src", "crates/*/tests", "testing/*/src", "testing/*/tests")
    return [path for it in folders for path in root.glob(f"{it}/**/*.rs")]


def check(mutations: list[Mutation]) -> list[str]:
    """What is out of date. It builds nothing."""
    sources = {path: path.read_text() for path in rust_files(ROOT)}
    # The files, folders and modules that a function of each name is in.
    homes = defaultdict[str, set[str]](set)
    for path, text in sources.items():
        modules = {*path.with_suffix("").parts, *re.findall(r"mod (\w+) {", text)}
        for name in re.findall(r"fn (\w+)", text):
            homes[name] |= modules
    marks = [
        (f"{path.relative_to(ROOT)}:{number}", line)
        for path, text in sources.items()
        for number, line in enumerate(text.splitlines(), 1)
        if "†" in line and "marked †" not in line
    ]
    problems = misplaced(mutations)
    problems += [
        f"{place}: no mutation removes this † rule; add one in testing/mutations/"
        for place, line in marks
        if not any(it.mark and it.mark in line for it in mutations)
    ]
    for it in mutations:
        if it.mark and not any(it.mark in line for _, line in marks):
            problems.append(f"{it.name}: no † comment says {it.mark!r}")
        if bool(it.caught_by) == bool(it.survives):
            problems.append(f"{it.name}: give either caught_by or survives")
        if re.search(r"\bowed\b", it.survives):
            problems.append(f"{it.name}: write the test that it is owed")
        *within, test = it.caught_by.split(" ")[-1].split("::")
        if it.caught_by and not (test in homes and homes[test].issuperset(within)):
            problems.append(f"{it.name}: there is no test {it.caught_by}")
    return problems


def misplaced(mutations: list[Mutation]) -> list[str]:
    return [
        f"{it.name}: its old text is in {it.file} {count} times, not once; update it in testing/mutations/"
        for it in mutations
        if (count := len(it.spans())) != 1
    ]


def mutate(file: str, mutations: list[Mutation]) -> str:
    """The file with each mutation's expression behind its switch. Expressions may nest."""
    insertions = []
    for it in mutations:
        [(start, end)] = it.spans()
        is_on = (
            "{ static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| "
            f'std::env::var("{SWITCH}").is_ok_and(|name| name == "{it.name}")); *ON }}'
        )
        insertions.append((start, -end, f"(if {is_on} {{ {it.new} }} else {{ "))
        insertions.append((end, 0, " })"))
    text = (ROOT / file).read_text()
    for place, _, inserted in sorted(insertions, reverse=True):
        text = text[:place] + inserted + text[place:]
    return text


def write_copy(mutations: list[Mutation], scratch: Path) -> None:
    by_file = defaultdict(list)
    for it in mutations:
        by_file[it.file].append(it)
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    files = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    for file in (file for file in files if (ROOT / file).is_file()):
        wanted = (ROOT / file).read_bytes()
        if file in by_file:
            wanted = mutate(file, by_file[file]).encode()
        copy = scratch / file
        # An untouched file keeps its time, so the next build is incremental.
        if not copy.exists() or copy.read_bytes() != wanted:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(wanted)
            copy.chmod((ROOT / file).stat().st_mode)
    for stale in rust_files(scratch):
        if not (ROOT / stale.relative_to(scratch)).exists():
            stale.unlink()


def copy_dependencies(scratch: Path) -> None:
    """From the repository's own build. Cargo builds again whatever is missing."""

    def ours(folder: str, names: list[str]) -> list[str]:
        is_deps = Path(folder).name == "deps"
        return [it for it in names if "kedge" in it or (is_deps and "." not in it)]

    for name in (".fingerprint", "build", "deps"):
        # Another build may remove a file meanwhile.
        with suppress(FileExistsError, FileNotFoundError, shutil.Error):
            copy = scratch / "target/debug" / name
            shutil.copytree(TARGET / "debug" / name, copy, ignore=ours)


def cargo(arguments: list[str], scratch: Path) -> str:
    # Never the repository's own target folder: these executables have the switches.
    command = ["nice", "cargo", *arguments, f"--target-dir={scratch / 'target'}"]
    built = subprocess.run(
        command, cwd=scratch, text=True, capture_output=True, check=False
    )
    if built.returncode != 0:
        # The switches cause hundreds of warnings.
        messages = re.split(r"^(?=error|warning)", built.stderr, flags=re.MULTILINE)
        errors = "".join(it for it in messages if it.startswith("error"))
        sys.exit(f"{errors}the mutated copy in {scratch} does not build")
    return built.stdout


def targets(chosen: list[Mutation]) -> list[str]:
    """Cargo's options for the programs that have their tests."""
    programs = {it.caught_by.split()[0] for it in chosen}
    # The lab's tests run the command.
    if any(it.startswith("kedge-lab") for it in programs):
        programs.add("kedge::cluster")
    names = {it.partition("::")[2] for it in programs}
    options = {"": "--lib"} | {it: "--bins" for it in names if it.startswith("bin/")}
    return sorted({options.get(it, f"--test={it}") for it in names})


def build(scratch: Path, options: list[str]) -> dict[str, Binary]:
    # With fewer packages, the dependencies would have other features, and be compiled again.
    arguments = ["nextest", "list", "--workspace", "--message-format=json", *options]
    return {
        name: Binary(suite["binary-path"], suite["cwd"], list(suite["testcases"]))
        for name, suite in json.loads(cargo(arguments, scratch))["rust-suites"].items()
    }


def share(mutations: list[Mutation], one_in: int) -> list[Mutation]:
    """Each commit has its own share, so that a run can be repeated."""
    commit = subprocess.check_output(["git", "rev-parse", "HEAD"], cwd=ROOT)

    def lot(it: Mutation) -> bytes:
        return hashlib.sha256(commit + it.name.encode()).digest()

    return sorted(mutations, key=lot)[::one_in]


def unlisted(mutations: list[Mutation], binaries: dict[str, Binary]) -> list[str]:
    tests = {f"{name} {test}" for name, it in binaries.items() for test in it.tests}
    return [
        f"{it.name}: there is no test {it.caught_by}"
        for it in mutations
        if it.caught_by not in tests
    ]


def run(chosen: list[Mutation], binaries: dict[str, Binary], jobs: int) -> list[str]:
    def output(catcher: str, mutation: str) -> str:
        binary, test = catcher.split()
        return binaries[binary].output(["--exact", test], mutation)

    catchers = sorted({it.caught_by for it in chosen})
    with ThreadPoolExecutor(jobs) as pool:
        plain = pool.map(lambda catcher: output(catcher, ""), catchers)
        mutated = pool.map(lambda it: output(it.caught_by, it.name), chosen)
        problems = [
            f"{catcher} does not pass with no mutation:{said}"
            for catcher, said in zip(catchers, plain, strict=True)
            if not tests_that("ok", said)
        ]
        for it, said in zip(chosen, mutated, strict=True):
            is_caught = bool(tests_that("FAILED", said))
            print(f"{'caught  ' if is_caught else 'SURVIVED'} {it.name}", flush=True)
            if not is_caught:
                problems.append(f"{it.name}: {it.caught_by} passes without this rule")
    return problems


def search(chosen: list[Mutation], binaries: dict[str, Binary], jobs: int) -> None:
    def report(it: Mutation) -> None:
        found = [
            f"{name} {test}"
            for name, binary in binaries.items()
            for test in tests_that("FAILED", binary.output([], it.name))
        ]
        print(f"{it.name}: {', '.join(found) or 'SURVIVED'}", flush=True)

    with ThreadPoolExecutor(jobs) as pool:
        list(pool.map(report, chosen))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["run", "search", "check", "compile"])
    parser.add_argument(
        "names", nargs="*", help="only the mutations whose names start so"
    )
    parser.add_argument(
        "--in", dest="packages", action="append", help="search this package"
    )
    parser.add_argument(
        "--one-in", type=int, default=1, help="run only this commit's share of them"
    )
    parser.add_argument("--jobs", type=int, default=min(8, os.cpu_count() or 1))
    parser.add_argument("--scratch", type=Path, default=TARGET / "mutations")
    options = parser.parse_args()
    mutations = load()
    chosen = [it for it in mutations if it.name.startswith(tuple(options.names) or "")]
    if not chosen:
        parser.error("no mutation has such a name; see testing/mutations/*.toml")
    if options.command == "search" and not options.packages:
        parser.error("search needs --in PACKAGE")

    problems = check(mutations) if options.command == "check" else misplaced(mutations)
    if problems or options.command == "check":
        sys.exit("\n".join(problems) or None)
    scratch = options.scratch.resolve()
    write_copy(mutations, scratch)
    copy_dependencies(scratch)
    if options.command == "compile":
        cargo(["check", "--workspace", "--all-targets", "--keep-going"], scratch)
    elif options.command == "search":
        binaries = build(scratch, [])
        wanted = [it for it in binaries if it.split("::")[0] in options.packages]
        search(chosen, {name: binaries[name] for name in wanted}, options.jobs)
    else:
        chosen = [it for it in chosen if it.caught_by]
        binaries = build(scratch, targets(chosen))
        problems = unlisted(chosen, binaries) or run(
            share(chosen, options.one_in), binaries, options.jobs
        )
        sys.exit("\n".join(problems) or None)


if __name__ == "__main__":
    main()
