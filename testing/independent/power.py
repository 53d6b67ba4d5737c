"""Undoes a dead server's unsynced writes, from the log that the lab's preloaded library keeps."""

import os
import struct
import subprocess
from collections import defaultdict
from pathlib import Path

# A file's inode and birth, its size before the write, the write's offset, and how many old bytes follow.
# A size of -1 is a sync, of the file's entries that start before this offset in the log.
ENTRY = struct.Struct("5q")


def drop_unsynced(undo: Path, data: Path) -> int:
    """Returns how many there were. Renames and deletions stay."""
    log, at = undo.read_bytes(), 0
    writes: defaultdict[tuple[int, int], list[tuple[int, int, int, bytes]]] = (
        defaultdict(list)
    )
    while at + ENTRY.size <= len(log):
        inode, born, size, offset, saved = ENTRY.unpack_from(log, at)
        own, end = writes[inode, born], at + ENTRY.size + saved
        if size < 0:
            own[:] = [write for write in own if write[0] >= offset]
        else:
            own.append((at, size, offset, log[at + ENTRY.size : end]))
        at = end
    undo.write_bytes(b"")
    lost = 0
    for path in filter(Path.is_file, data.rglob("*")):
        # Python does not give a file's birth on Linux.
        shown = subprocess.check_output(
            ["stat", "--format", "%i %.9W", path], text=True
        )
        inode, born = map(int, shown.replace(".", "").replace(",", "").split())
        with path.open("r+b", buffering=0) as file:
            for _, size, offset, old in reversed(writes[inode, born]):
                os.pwrite(file.fileno(), old, offset)
                file.truncate(size)
                lost += 1
    return lost
