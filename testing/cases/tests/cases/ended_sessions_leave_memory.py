"""Long after sessions in datagrams have ended, nothing in a node's memory gives their keys.

Forty commands read a secret while their datagrams are recorded, and say goodbye. The secret is erased. After 100 quiet
seconds the script reads the memory of its own node, as root, and opens recorded answers with what it finds there.
On a busy node, later work mostly overwrites these secrets by chance.

It needs the package `cryptography`. CONTROL=1 reads another node's memory, which never had those sessions.
"""

import hashlib
import hmac
import itertools
import struct
import time
from collections import defaultdict
from pathlib import Path

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from rigs.cluster import said
from rigs.router import Cluster, Network, own_network, with_seeds
from rigs.verdict import CONTROL, Untested, judge, need

VALUE, COMMANDS, LATER = "a password that is since erased", 40, 100
PAGE, EMPTY = 4096, hashlib.sha384().digest()


def memory(pid):
    """Each run of writable pages that are in use."""
    try:
        with (
            open(f"/proc/{pid}/mem", "rb", 0) as mem,
            open(f"/proc/{pid}/pagemap", "rb") as table,
        ):
            for span, rights, *_ in map(
                str.split, Path(f"/proc/{pid}/maps").read_text().splitlines()
            ):
                if rights.startswith("rw"):
                    first, end = (int(it, 16) // PAGE for it in span.split("-"))
                    table.seek(8 * first)
                    entries = enumerate(
                        struct.iter_unpack("<Q", table.read(8 * (end - first))), first
                    )
                    for is_used, run in itertools.groupby(
                        entries, lambda it: it[1][0] >> 63
                    ):
                        if is_used:
                            run = list(run)
                            mem.seek(run[0][0] * PAGE)
                            yield mem.read(len(run) * PAGE)
    except PermissionError as error:
        raise Untested(f"the node's memory can't be read here: {error}") from None


def expand(secret, label, length):
    """TLS 1.3's HKDF-Expand-Label, with the hash of nothing as its context."""
    label, blocks = b"tls13 " + label, [b""]
    info = struct.pack(">HB", length, len(label)) + label + bytes([len(EMPTY)]) + EMPTY
    for number in range(1, 2 + (length - 1) // 48):
        blocks.append(
            hmac.digest(secret, blocks[-1] + info + bytes([number]), "sha384")
        )
    return b"".join(blocks)[:length]


def opened(key, datagram):
    try:
        return AESGCM(key).decrypt(
            datagram[8:12] + bytes(8), datagram[12:], datagram[:12]
        )
    except InvalidTag:
        return b""


def ended_sessions_leave_memory():
    answers = defaultdict(list)

    def record(packet):
        if (
            packet.is_udp
            and not packet.up
            and packet.port >= 17100
            and packet.body[8:12] != b"\xff" * 4
        ):
            answers[packet.body[:8]].append(packet.body)
        return 0

    with Network(record) as network, Cluster() as cluster:
        app = cluster.boot(3).new_app("pay")
        node = cluster.nodes[0]
        app.put(node, "db", VALUE)
        profile = with_seeds(app.profile, [cluster.address(node)], "one.toml")
        for _ in range(COMMANDS):
            result = network.run(profile, "get", "db")
            need(result.stdout == VALUE, f"get: {said(result)}")
        need(
            len(answers) >= COMMANDS / 4, f"only {len(answers)} commands used datagrams"
        )
        need(
            app.call(cluster.nodes[2], "DELETE", "/v1/secrets/db")[0] == 200,
            "the secret was not erased",
        )
        time.sleep(LATER)
        need(
            cluster.metrics(node)["kedge_sessions"] == 0, "the node still has sessions"
        )
        exposed = set()
        for run in memory(cluster.nodes[CONTROL].process.pid):
            for at in range(0, len(run) - 47, 8):
                secret = run[at : at + 48]
                if secret.count(0) < 4 and len(set(secret)) > 34:
                    session = expand(
                        expand(secret, b"EXPORTER-kedge-datagrams-1", 48),
                        b"exporter",
                        72,
                    )
                    if any(
                        VALUE.encode() in opened(session[40:], it)
                        for it in answers.get(session[:8], ())
                    ):
                        exposed.add(session[:8])
        yield (
            not exposed,
            f"{LATER} s after their goodbyes, the node's memory opens none of {len(answers)} recorded sessions",
            f"it opens {len(exposed)}, and each shows the erased secret"
            if exposed
            else "none",
        )


own_network()
judge(ended_sessions_leave_memory)
