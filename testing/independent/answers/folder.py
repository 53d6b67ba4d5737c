"""Reads the agent's rendered folder, as a service does."""

import asyncio
from contextlib import suppress
from pathlib import Path
from time import monotonic

from .clients import keep
from .story import OK, SHELF, Read, Shown, Story


async def look(folder: Path, story: Story) -> Read:
    """A look fails if the files are replaced meanwhile, since the agent then removes the old ones."""
    read = Read(
        client="folder", scene=story.scene, sent=monotonic(), prefix=SHELF, may_lag=True
    )
    shown = await asyncio.to_thread(_files, folder / "..data")
    read.ended, read.outcome = monotonic(), "unavailable" if shown is None else OK
    return keep(story, read, shown or {})


def _files(link: Path) -> Shown | None:
    with suppress(FileNotFoundError):
        root = link.resolve(strict=True)
        shown: Shown = {
            f"{SHELF}{path.relative_to(root)}": (path.read_text("latin-1"), None)
            for path in root.rglob("*")
            if path.is_file()
        }
        if link.resolve(strict=True) == root:
            return shown
    return None
