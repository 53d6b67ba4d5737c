"""Takes each client through steady writes, poor links and faults on a real cluster, and checks what it is told.

Exits with 1 for a wrong answer, and with 2 if something only failed to end, which a busy machine can cause.
"""

import argparse
import asyncio
import json
import random
import shutil
import sys
import tempfile
from collections import Counter
from dataclasses import asdict
from pathlib import Path

from ..cluster import ROOT
from ..record import Record
from .judge import judge
from .scenes import SCENES, Scenes
from .stage import Release, SmallCluster, Stage
from .story import Story


def parse(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m testing.independent.answers", description=__doc__
    )
    add = parser.add_argument
    add("--kedge", type=Path, default=ROOT / "target/debug/kedge")
    add("--library", type=Path, help="by default, examples/puppet beside --kedge")
    add("--python", type=Path, default=ROOT / "python/src")
    add("--upgrade-from", type=Path, help="an earlier kedge, whose format is raised")
    add("--seed", type=int, default=random.randrange(10**6))
    add("--scenes", nargs="*", choices=SCENES, default=list(SCENES))
    add("--seconds", type=float, default=30, help="for a scene")
    add("--writers", type=int, default=40, help="who write all the time")
    add("--cuts", type=int, default=12, help="for each client and kind of call")
    add("--small-secrets", type=int, default=1100, help="beside the 36 large ones")
    add("--one-region", action="store_true", help="no delay between servers")
    return parser.parse_args(words)


async def run(options: argparse.Namespace, folder: Path) -> Story:
    library = options.library or options.kedge.parent / "examples/puppet"
    # A build may replace the file, and the cluster knows it by its hash.
    kedge = Path(shutil.copy(options.kedge, folder / "kedge"))
    first, record = options.upgrade_from or kedge, Record()
    cluster = SmallCluster(first, folder, record, options.one_region)
    cluster.is_busy = True
    release = Release(kedge, library, options.python)
    stage = Stage(cluster, release, random.Random(options.seed))
    try:
        await stage.start(options.small_secrets)
        scenes = Scenes(stage, options.seconds, options.writers, options.cuts)
        await scenes.play(["raise_format"] * (first != kedge) + options.scenes)
        await stage.collect_receipts()
    finally:
        for program in stage.programs:
            await program.stop()
        cluster.stop()
    stage.story.needs += [(trouble, False) for trouble in record.troubles]
    return stage.story


def main() -> int:
    options, folder = parse(sys.argv[1:]), Path(tempfile.mkdtemp(prefix="answers-"))
    print(f"seed {options.seed}, in {folder}", flush=True)
    story = asyncio.run(run(options, folder))
    (folder / "story.json").write_text(json.dumps(asdict(story)))
    verdict = judge(story)
    for kind, calls in (("reads", story.reads), ("writes", story.writes)):
        counts = Counter((it.client.split("-")[0], it.outcome) for it in calls)
        words = (f"{' '.join(key)} {count}" for key, count in sorted(counts.items()))
        verdict.notes.append(f"{kind}: {', '.join(words)}")
    print(verdict)
    if verdict.exit_code() == 0:
        shutil.rmtree(folder)
    return verdict.exit_code()


if __name__ == "__main__":
    sys.exit(main())
