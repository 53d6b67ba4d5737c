"""One server, with its process, disk and clocks in hostile hands."""

import asyncio
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path

from .power import drop_unsynced
from .record import Record, Span
from .wire import BROKEN, Route

PORT, METRICS_PORT, PEER_PORT = 7300, 7301, 7302
# Where servers really listen, behind the proxy: for other servers, and for clients.
HIDDEN_PORT, DIRECT_PORT = 7303, 7304
# The settings of the lab's preloaded library: two anchors, a rate, the wall clock's offset, a full and a stalled disk, and failing reads.
SETTINGS = struct.Struct("7q")


class Host:
    def __init__(self, role: str, folder: Path, ip: str, region: int) -> None:
        self.role, self.folder, self.ip, self.region = role, folder, ip, region
        self.name, self.data = folder.name, folder / "data"
        self.id, self.undo = "", folder / "undo"
        self.process: subprocess.Popen[bytes] | None = None
        self.stall: Span | None = None

    def install(self, kedge: Path, shim: Path, record: Record) -> None:
        """Moves its ports behind the proxy. Only the recorder's plain clients reach a node directly."""
        self.record, config = record, self.folder / "server.toml"
        text = config.read_text()
        if self.role != "authority":
            port = PEER_PORT if self.role == "node" else PORT
            hidden = f'listen = "{self.ip}:{HIDDEN_PORT}"'
            text = text.replace(f'listen = "{self.ip}:{port}"', hidden)
            direct = f'listen = "{self.ip}:{DIRECT_PORT}"'
            text = text.replace(f'listen = "{self.ip}:{PORT}"', direct)
            # Every other node has two threads for clients, which must share their confirms.
            threads = 1 + (self.role == "node" and int(self.name[-1]) % 2)
            text = f"threads = {threads}\n" + re.sub(r"^threads = .*\n", "", text)
        config.write_text(text)
        control = self.folder / "clocks"
        control.write_bytes(bytes(8 + 2 * SETTINGS.size))
        with control.open("r+b") as file:
            self.control = mmap.mmap(file.fileno(), 0)
        self.clock = (0, 0, 1000)
        self.set_clocks()
        self.kedge, self.arguments = kedge, ("serve", self.role, config)
        self.env = {
            **os.environ,
            "LD_PRELOAD": str(shim),
            "KEDGE_LAB_CONTROL": str(control),
            "KEDGE_LAB_UNDO": str(self.undo),
        }

    def start(self) -> None:
        if self.process and self.process.poll() is None:
            return
        self.kill()
        self.undo.write_bytes(b"")
        command = self.kedge, *self.arguments
        self.process = start_tied(command, self.folder / "server.log", self.env)

    def kill(self) -> None:
        if self.process:
            code = self.process.poll()
            if code is not None and (code < 0 or code == 101):
                self.record.troubles.append(f"{self.name} crashed with {code}")
            self.process.kill()
            self.process.wait()
        self.process = None

    async def lose_power(self) -> int:
        """Returns how many writes its disk has lost."""
        self.kill()
        return await asyncio.to_thread(drop_unsynced, self.undo, self.data)

    async def stop(self) -> None:
        """In good order."""
        self.signal(signal.SIGTERM)
        if self.process:
            await asyncio.to_thread(self.process.wait)
        self.kill()

    def signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    async def pause(self) -> None:
        """Returns once every thread has stopped."""
        self._begin_stall()
        self.signal(signal.SIGSTOP)
        while self._runs():
            await asyncio.sleep(0.002)

    def freeze(self) -> None:
        self._begin_stall()
        self.set_clocks(rate=0)

    def fill_disk(self) -> None:
        self.set_clocks(full=True)

    def stall_disk(self) -> None:
        """No sync returns."""
        self.set_clocks(stalled=True)

    def set_clocks(
        self,
        rate: int = 1000,
        wall_offset: int = 0,
        full: bool = False,
        stalled: bool = False,
    ) -> None:
        real, fake, old_rate = self.clock
        now = time.monotonic_ns()
        self.clock = now, fake + (now - real) * old_rate // 1000, rate
        slot = 1 - self.control[0]
        at = 8 + slot * SETTINGS.size
        behind = self.clock[0] - self.clock[1]
        wall = behind + wall_offset * 10**9
        SETTINGS.pack_into(self.control, at, *self.clock, wall, full, stalled, False)
        self.control[0] = slot

    def mend(self) -> None:
        """Ends a pause, sets the wall clock right, frees the disk, and starts the server if it is down."""
        self.set_clocks()
        self.signal(signal.SIGCONT)
        self.start()
        if self.stall:
            self.stall.end, self.stall = time.monotonic(), None

    async def save_disk(self, name: str) -> None:
        await self.pause()
        await asyncio.to_thread(_copy, self.data, self.folder / name)
        if self.process:
            self.mend()

    async def mount_disk(self, name: str) -> None:
        await asyncio.to_thread(_copy, self.folder / name, self.data)

    async def restore_disk(self, name: str) -> None:
        await self.mount_disk(name)
        # A hostile host also removes the note by which a replica would notice.
        for note in self.folder.glob("reached-*"):
            note.unlink()

    def stored(self) -> dict[Path, int]:
        """The length of each segment of its log."""
        return {path: path.stat().st_size for path in self.data.rglob("log-v1-*")}

    def damage(self, since: dict[Path, int], step: int) -> None:
        """Flips a byte at each step through what the log has gained."""
        for path, size in self.stored().items():
            with path.open("r+b", buffering=0) as file:
                for at in range(since.get(path, 0) + step // 2, size, step):
                    (byte,) = os.pread(file.fileno(), 1, at)
                    os.pwrite(file.fileno(), bytes([byte ^ 1]), at)

    async def metric(self, name: str) -> int:
        page = await Route("", "", "", (self.ip, METRICS_PORT)).fetch("/metrics")
        (value,) = re.findall(rf"(?m)^kedge_{name} (\d+)", page.decode())
        return int(value)

    async def is_ready(self) -> bool:
        with suppress(*BROKEN):
            route = Route("", "", "", (self.ip, METRICS_PORT))
            with closing(await route.connect()) as connection:
                connection.send("GET", "/readyz", {}, b"")
                return await connection.status() == 200
        return False

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self.data, ignore_errors=True)

    def _runs(self) -> bool:
        if not self.process or self.process.poll() is not None:
            return False
        flags = os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
        return not os.waitid(os.P_PID, self.process.pid, flags)

    def _begin_stall(self) -> None:
        if not self.stall:
            self.stall = Span(self.name, time.monotonic(), float("inf"))
            self.record.stalls.append(self.stall)


def start_tied(
    command: Sequence[str | Path],
    log: Path | None = None,
    env: dict[str, str] | None = None,
) -> subprocess.Popen[bytes]:
    """The kernel ends the child when this process ends. Without a log, it talks through pipes."""
    tied = ["setpriv", "--pdeathsig", "KILL", *command]
    if not log:
        return subprocess.Popen(tied, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with log.open("ab") as out:
        return subprocess.Popen(
            tied, env=env, stdin=subprocess.DEVNULL, stdout=out, stderr=out
        )


def _copy(source: Path, target: Path) -> None:
    """Writes into files that exist, so that a running server finds the old bytes under its open files."""
    for path in target.rglob("*"):
        if path.is_file() and not (source / path.relative_to(target)).exists():
            path.unlink(missing_ok=True)
    source.mkdir(exist_ok=True)
    shutil.copytree(source, target, dirs_exist_ok=True, copy_function=shutil.copyfile)
