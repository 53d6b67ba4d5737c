"""Once 5,000 of an autoscaler's nodes have been killed and dropped, `audit export --cursor` exports nothing any more.

A dropped node is `silent` until it is removed, and the cursor notes that. Each run names all silent nodes and all members in
one call, which the registry refuses if they are over 5,000. The run ends before it has read any trail, so that cursor never
changes again. The members' records are then lost once their room is needed.

It takes about seven minutes. CONTROL=1 has 280 nodes in place of 5,040.
"""

import shutil
import time

from rigs.autoscaled import Big, Load, note
from rigs.cluster import kill, start, until
from rigs.verdict import CONTROL, judge, need

WAVES, SPARES = 2 if CONTROL else 36, 140


def spot_machines_die_in_waves():
    with Big() as cluster:
        cluster.boot(6)
        permanent, client, issuer = (
            list(cluster.nodes),
            cluster.app("shop"),
            cluster.issuer(SPARES),
        )
        cluster.must("node", "minimum", 6, "--drop-silent")
        client.put(permanent[0], "db", "hunter2")
        load = Load(client, permanent, threads=2, pause=0.2)
        for wave in range(WAVES):
            spares = cluster.new_nodes(SPARES, issuer)
            start(*spares)
            need(
                until(
                    lambda spares=spares: cluster.ready(spares, "/servingz") == SPARES,
                    90,
                ),
                "the spare nodes did not serve",
            )
            need(
                until(
                    lambda: (
                        f"{6 + SPARES} of {6 + SPARES} members store"
                        in cluster.status_text()
                    ),
                    60,
                ),
                "not all joined",
            )
            for spare in spares:
                spare.process.kill()
            kill(*spares)
            killed = time.monotonic()
            for spare in spares:
                shutil.rmtree(spare.folder)
            cluster.nodes = list(permanent)
            need(
                until(lambda: "6 of 6 members store" in cluster.status_text(), 90),
                "the dead were not dropped",
            )
            note(
                f"wave {wave + 1}: dropped in {time.monotonic() - killed:.1f} s, longest pause {load.longest_gap(killed):.1f} s"
            )
        load.finish()
        yield (
            not load.wrong,
            "no read is older than an acknowledged write",
            load.wrong or dict(load.codes),
        )

        cursor = ["--cursor", cluster.dir / "cursor"]
        first = cluster.export(*cursor)
        need(first[0] in (0, 1, 3, 5), f"the first export exited with {first[0]}")
        read = client.call(
            permanent[0], "GET", "/v1/secrets/db", headers={"X-Request-Id": "wanted"}
        )
        need(read[0] == 200, "the read failed")
        time.sleep(2)
        code, lines, errors = cluster.export(*cursor)
        yield (
            any(it.get("request_id") == "wanted" for it in lines),
            "the next export has a permanent node's read",
            f"it prints {len(lines)} lines, exits with {code}, and ends with {errors.strip()[-150:]!r}",
        )


judge(spot_machines_die_in_waves)
