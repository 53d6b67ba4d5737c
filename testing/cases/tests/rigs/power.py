"""Disks that lose unsynced writes in a power cut, and an admin's commands as a person sees them."""

import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from rigs.cluster import KEDGE, Server, kill, said, start, until
from rigs.verdict import need

HERE = Path(__file__).absolute().parent


def send(number, *servers):
    for server in servers:
        server.process.send_signal(number)


def words(cluster, *args, seconds=40):
    """An admin's command as a person sees it: its exit code, 124 if it ran out of time, and its words."""
    command = [
        "timeout",
        str(seconds),
        KEDGE,
        "--profile",
        cluster.home / "admin.toml",
        *args,
    ]
    done = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        cwd=cluster.dir,
        check=False,
    )
    return done.returncode, " ".join((done.stdout + done.stderr).split())


def add_witnesses(cluster):
    """They end with this process, if the caller does not kill them."""
    witnesses = [
        Server("witness", cluster.dir / f"witness-{index}") for index in range(3)
    ]
    addresses = [f"{cluster.host}:{17400 + 10 * index}" for index in range(3)]
    for witness, address in zip(witnesses, addresses):
        need(
            (
                made := cluster.admin(
                    "witness", "new", "--address", address, "--out", witness.folder
                )
            ).returncode
            == 0,
            said(made),
        )
    start(*witnesses)
    need(
        until(lambda: all((it.data / "id").exists() for it in witnesses), 10),
        "the witnesses did not start",
    )
    names = [
        f"{(it.data / 'id').read_text().strip()}@{address}"
        for it, address in zip(witnesses, addresses)
    ]
    need((made := cluster.order("witness", "set", *names)).returncode == 0, said(made))
    return witnesses


class Disks:
    """Disks that can sync slowly, and that keep only what was synced when the power fails. Call it before the servers start."""

    def __init__(self, cluster):
        self.library = cluster.dir / "power.so"
        need(
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", self.library, HERE / "power.c"],
                check=False,
            ).returncode
            == 0,
            "it needs a C compiler",
        )

    def settle(self, *servers):
        """What is on these stopped servers' disks now counts as synced."""
        for server in servers:
            power = server.folder / "power"
            (
                shutil.rmtree(power, ignore_errors=True),
                power.mkdir(),
                (power / "delay").write_bytes(bytes(8)),
            )
            files = {
                file: file.stat() for file in server.data.glob("*") if file.is_file()
            }
            with open(power / "log", "w") as log:
                for file, stat in files.items():
                    (
                        os.link(file, power / str(stat.st_ino)),
                        print("F", stat.st_ino, stat.st_size, file=log),
                    )
                print(
                    "D",
                    server.data,
                    *(f"{file.name}/{stat.st_ino}" for file, stat in files.items()),
                    file=log,
                )
            server.env = {"LD_PRELOAD": str(self.library), "POWER": str(power)}

    def slow(self, seconds, *servers):
        """Each sync then takes between half of that and all of it."""
        for server in servers:
            with open(server.folder / "power/delay", "r+b") as file:
                file.write(struct.pack("q", int(seconds * 1e6)))

    def cut_power(self, *servers):
        send(signal.SIGSTOP, *servers), kill(*servers)
        for server in servers:
            power, sizes, names, marks = server.folder / "power", {}, [], {}
            for kind, subject, *rest in map(
                str.split, (power / "log").read_text().splitlines()
            ):
                if kind == "F":
                    sizes[subject], marks[subject] = (
                        max(sizes.get(subject, 0), int(rest[0])),
                        int(rest[-1]) * (len(rest) > 1),
                    )
                elif Path(subject) == server.data:
                    names = [entry.split("/") for entry in rest]
            undo, place, unsynced = (power / "undo").read_bytes(), 0, []
            while place + 24 <= len(undo):
                inode, offset, length = struct.unpack_from("3q", undo, place)
                if place >= marks.get(str(inode), 0) and (power / str(inode)).exists():
                    unsynced.append(
                        (
                            power / str(inode),
                            offset,
                            undo[place + 24 : place + 24 + length],
                        )
                    )
                place += 24 + length
            for path, offset, old in reversed(unsynced):
                with open(path, "r+b") as file:
                    file.seek(offset), file.write(old)
            [file.unlink() for file in server.data.glob("*") if file.is_file()]
            for name, inode in names:
                (
                    os.truncate(
                        power / inode,
                        min((power / inode).stat().st_size, sizes.get(inode, 0)),
                    ),
                    os.link(power / inode, server.data / name),
                )
        self.settle(*servers)
