"""A keeper's held `publish` lists a root after a later `publish` without it has succeeded.

Root `good` is listed. A bundle with `good` and `stolen` is published by mistake, the network holds it, and the command
is interrupted. The keeper publishes `good` alone, which leaves no date. The held one then arrives, and is taken.

With CONTROL=1 the later bundle also has a new root, so that it changes the list.
"""

import subprocess
import time

from rigs.cluster import Client, said, until
from rigs.router import Cluster, Network, own_network
from rigs.verdict import CONTROL, judge, need

own_network()
HOLD, REQUEST = (
    3,
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30",
)


def held_publish():
    with Cluster() as c, Network() as network:
        keeper, held, sent = c.boot().new_app("pay"), [], {}
        make = lambda name, more="": subprocess.run(
            f"{REQUEST} -subj /CN={name} -keyout {name}.key -out {name}.crt {more}".split(),
            cwd=c.dir,
            check=True,
            capture_output=True,
        )

        def join(name, *files):
            (c.dir / name).write_text("".join((c.dir / it).read_text() for it in files))
            return c.dir / name

        make("good"), make("stolen"), make("next")
        make(
            "thief",
            "-CA stolen.crt -CAkey stolen.key -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=clientAuth -addext subjectAltName=URI:spiffe://corp/pay/thief",
        )
        thief = Client.__new__(Client)
        thief.cluster, thief.profile = c, join("thief.pem", "thief.crt", "thief.key")
        thief.tls = thief.new_tls()
        c.must(
            "ca",
            "add",
            c.dir / "good.crt",
            "--name",
            "corp",
            "--map",
            "spiffe://corp/{app}/*",
            "--keeper",
            "kedge://pay/one/write",
        )
        wrong = join("wrong.pem", "good.crt", "stolen.crt")

        def hold(packet):
            """The request is the first full datagram that goes up after a handshake's answer."""
            if not packet.up and len(packet.data) > 1200:
                sent.setdefault(packet.client_port, False)
            elif (
                packet.up
                and packet.client_port in sent
                and (sent[packet.client_port] or len(packet.data) > 1200)
            ):
                sent[packet.client_port] = True
                held.append(time.monotonic())
                return HOLD
            return None if held else 0

        network.rule = hold
        first = network.run(keeper.profile, "publish", "corp", wrong, seconds=1.5)
        need(
            held and first.returncode and not thief.derive(c.nodes[0]),
            f"the first was not held: {first}",
        )
        later = c.cli(
            keeper.profile,
            "publish",
            "corp",
            join("right.pem", "good.crt", *["next.crt"] * CONTROL),
        )
        need(
            later.returncode == 0 and time.monotonic() < held[0] + HOLD,
            f"the later one: {said(later)}",
        )
        is_in = until(lambda: thief.derive(c.nodes[0]), HOLD + 4)
        yield (
            not is_in,
            "the root that the last `publish` lacks is not trusted",
            f"its client gets {'its key' if is_in else 'nothing'}, after {said(later)}",
        )


judge(held_publish)
