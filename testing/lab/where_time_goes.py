#!/usr/bin/env python3
"""Sums up the folder of a `kedge-lab play`: what its machines did in some seconds, and whose requests were late."""

import argparse
import csv
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

# For each thing counted and its owner: the mean of its sums, and the most that one thread had in a second.
Usage = dict[tuple[str, str], tuple[float, float]]
KINDS = {
    "key nodes": "node-*.log",
    "replicas": "registry-*.log",
    "load machines": "steps.csv",
}


def rows(path: Path) -> list[dict[str, str]]:
    with path.open() as file:
        return list(csv.DictReader(file))


def spread(values: Iterable[float]) -> str:
    """Where half of the machines are, nine in ten, and the last."""
    ranked = sorted(values)
    at = (
        ranked[min(int(share * len(ranked)), len(ranked) - 1)]
        for share in (0.5, 0.9, 1)
    )
    return " | ".join(
        f"{value:,.0f}" if value >= 100 else f"{value:.2f}" for value in at
    )


def usage(machine: Path, seconds: range) -> Usage:
    used: Usage = {}
    for row in rows(machine / "usage.csv"):
        if int(row["second"]) in seconds:
            key = (row["what"], row["whose"])
            mean, most = used.get(key, (0, 0))
            used[key] = (
                mean + float(row["sum"]) / len(seconds),
                max(most, float(row["most"])),
            )
    return used


def print_usage(kind: str, machines: list[Usage]) -> None:
    print(
        f"\n| A second of {len(machines)} {kind} | Half | 90% | Last | One thread's or device's peak |\n|---|---|---|---|---|"
    )
    for key in sorted({key for machine in machines for key in machine}):
        means, peaks = zip(
            *(machine.get(key, (0, 0)) for machine in machines), strict=True
        )
        if max(means) >= 0.03:
            print(f"| {' '.join(key)} | {spread(means)} | {max(peaks):,.2f} |")


def print_steps(machines: list[Path]) -> None:
    steps = defaultdict(list)
    for machine in machines:
        for step, seconds in csv.reader(
            (machine / "steps.csv").read_text().splitlines()
        ):
            steps[step].append(float(seconds))
    print("\n| Seconds for a step | Half | 90% | Last |\n|---|---|---|---|")
    for step, times in steps.items():
        print(f"| {step} | {spread(times)} |")


def print_late(folder: Path, loads: dict[str, Usage], seconds: range) -> None:
    late = [
        row for row in rows(folder / "late.csv") if int(float(row["due_s"])) in seconds
    ]
    counts = Counter(row["machine"] for row in late)
    # The rows are in order of time, so each machine's last one stays.
    last = {row["machine"]: float(row["due_s"]) - seconds.start for row in late}
    print(
        f"\n| Of {len(late):,} listed late requests, a load machine's | Half | 90% | Last |\n|---|---|---|---|"
    )
    print(f"| Number | {spread(counts[name] for name in loads)} |")
    print(
        f"| Last one, in seconds from the first of these | {spread(last.get(name, 0) for name in loads)} |"
    )
    print(
        "\n| The worst machines | Late | Cores that its host withheld | Idle cores |\n|---|---|---|---|"
    )
    for name, count in counts.most_common(5):
        stolen, idle = (
            loads[name].get(("cores", it), (0, 0))[0] for it in ("stolen", "idle")
        )
        print(f"| {name} | {count:,} | {stolen:.2f} | {idle:.2f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="the check's --out")
    parser.add_argument("start", type=int, help="the first second")
    parser.add_argument("end", type=int, help="the second after the last")
    given = parser.parse_args()
    seconds = range(given.start, given.end)
    if not seconds or not (given.folder / "machines").is_dir():
        parser.error("name a folder that holds `machines`, and a start before the end")
    machines = {
        kind: sorted({it.parent for it in given.folder.glob(f"machines/*/{sign}")})
        for kind, sign in KINDS.items()
    }
    used = {
        kind: {it.name: usage(it, seconds) for it in its}
        for kind, its in machines.items()
    }
    print_steps(machines["load machines"])
    for kind, its in used.items():
        print_usage(kind, list(its.values()))
    print_late(given.folder, used["load machines"], seconds)


if __name__ == "__main__":
    main()
