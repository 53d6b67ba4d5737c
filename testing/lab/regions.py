#!/usr/bin/env python3
"""Runs `kedge-lab play` on this machine, with a network namespace for each region. It needs root and `ip`.

`kedge-lab run` passes every packet through a proxy with a socket for each client, which a large fleet does not fit. Here
only packets between regions are touched: they leave by a TUN device, wait half a round trip, and enter by another.
"""

import argparse
import contextlib
import ctypes
import fcntl
import itertools
import multiprocessing
import os
import signal
import struct
import subprocess
import sys
import time
import tomllib
from collections import deque
from pathlib import Path
from typing import Any

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
# As between real regions. TCP's first windows count packets.
MTU = 1500
# Packets are carried in batches, so each takes up to twice this too long.
TICK_S = 0.001


def read_workload(path: Path) -> dict[str, Any]:
    own = tomllib.loads(path.read_text())
    return (read_workload(path.parent / own["like"]) if "like" in own else {}) | own


def enter_new_network() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(
            ctypes.get_errno(), "cannot make a network namespace, which needs root"
        )
    # Thousands of clients share an address here.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("13000 65535")


def open_tunnel(name: str) -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(
        tunnel, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI)
    )
    return tunnel


def carry(source: int, sink: int, delay_s: float) -> None:
    on_the_way: deque[tuple[float, bytes]] = deque()
    while True:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            while time.monotonic() < now + TICK_S:
                on_the_way.append((now + delay_s, os.read(source, MTU)))
        while on_the_way and on_the_way[0][0] <= now:
            os.write(sink, on_the_way.popleft()[1])
        time.sleep(max(0, now + TICK_S - time.monotonic()))


def share_cores(node_cores: int, nodes: int) -> tuple[list[list[int]], list[int]]:
    """Each node's cores, and those of all else."""
    cores = sorted(os.sched_getaffinity(0))
    if not node_cores:
        return [cores] * nodes, cores
    theirs = cores[-node_cores:]
    each = [theirs[node::nodes] or [theirs[node % node_cores]] for node in range(nodes)]
    return each, cores[:-node_cores]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to `kedge-lab play`."
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument(
        "--out",
        type=Path,
        required=True,
        help="a new folder, with one in it for each host",
    )
    parser.add_argument("--lab", default="target/release/kedge-lab")
    parser.add_argument("--nodes", type=int, help="in place of the workload's")
    parser.add_argument(
        "--node-cores",
        type=int,
        default=0,
        help="cores to deal out to the key nodes, for them alone",
    )
    parser.add_argument("--no-delays", action="store_true")
    options, passed_on = parser.parse_known_args()
    workload = read_workload(options.workload)
    regions, nodes = workload["regions"], options.nodes or workload["nodes"]
    node_cores, other_cores = share_cores(options.node_cores, nodes)
    os.sched_setaffinity(0, other_cores)

    counts = {
        "check": 1,
        "authority": len(regions),
        "registry": workload.get("registries", 5),
        "node": nodes,
    }
    parts = [
        (role, n)
        for role, count in (counts | {"load": len(regions)}).items()
        for n in range(count)
    ]
    hosts = {
        f"10.42.{n % len(regions)}.{place + 1}": (role, n)
        for place, (role, n) in enumerate(parts)
    }
    options.out.mkdir()
    (options.out / "hosts").write_text(
        "".join(
            f"{role} {regions[n % len(regions)]} {host}:{12000 + 3 * place}\n"
            for place, (host, (role, n)) in enumerate(hosts.items())
        )
    )
    play = [
        options.lab,
        "play",
        options.workload,
        "--hosts",
        options.out / "hosts",
        "--nodes",
        str(nodes),
        *passed_on,
    ]

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with contextlib.ExitStack() as running:
        tunnels, players = {}, []
        for here in range(len(regions)):
            enter_new_network()
            local = {
                host: part
                for host, part in hosts.items()
                if part[1] % len(regions) == here
            }
            commands = [
                "link set lo up",
                *(f"address add {host}/32 dev lo" for host in local),
            ]
            for there in set(range(len(regions))) - {here}:
                tunnels[here, there] = open_tunnel(f"to{there}")
                commands.append(f"link set to{there} mtu {MTU} txqueuelen 30000 up")
                commands.append(
                    f"route add 10.42.{there}.0/24 dev to{there} src {next(iter(local))}"
                )
            subprocess.run(
                ["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True
            )
            for host, (role, n) in local.items():
                cores = ",".join(
                    map(str, node_cores[n] if role == "node" else other_cores)
                )
                command = [
                    "taskset",
                    "-c",
                    cores,
                    *play,
                    "--me",
                    host,
                    "--out",
                    options.out / f"{role}-{n}",
                ]
                log = (
                    None
                    if role == "check"
                    else running.enter_context(
                        (options.out / f"{role}-{n}.log").open("w")
                    )
                )
                players.append(subprocess.Popen(command, stdout=log, stderr=log))
                running.callback(players[-1].terminate)

        round_trip_ms = {} if options.no_delays else workload.get("round_trip_ms", {})
        for here, there in itertools.permutations(range(len(regions)), 2):
            names = (
                f"{regions[here]}/{regions[there]}",
                f"{regions[there]}/{regions[here]}",
            )
            delay_s = max(round_trip_ms.get(name, 0) for name in names) / 2000
            way = (tunnels[here, there], tunnels[there, here], delay_s)
            multiprocessing.get_context("fork").Process(
                target=carry, args=way, daemon=True
            ).start()
        return max([abs(player.wait()) for player in players])


if __name__ == "__main__":
    sys.exit(main())
