"""An export's cursor never fetches the last records of a node that was removed while it ran.

An autoscaler removes a busy node of its own with `node remove`, and stops it a moment later. The node hands its whole
trail to its steward, and exits with 0. An export that runs between those two steps reads the copy as it is then, says
that the node was killed, and notes that trail as ended. Later runs with that cursor exit with 0 and never print the
last reads, although the steward has them, and an export without the cursor shows them.

With CONTROL=1 no export runs between the removal and the stop.
"""

import itertools
import threading
import time

from rigs.cluster import said, until
from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge, need


def an_export_between_removal_and_stop():
    with Cluster() as cluster:
        cluster.boot()
        client = cluster.new_app("pay")
        client.put(cluster.nodes[0], "db/password", "hunter2")
        issuer, lines, answered = cluster.new_issuer(), [], set()

        def read_until_refused(node):
            for number in itertools.count():
                header = {"X-Request-Id": f"{node.port}-{number}"}
                if (
                    is_over.is_set()
                    or client.call(
                        node, "GET", "/v1/secrets/db/password", None, header
                    )[0]
                    != 200
                ):
                    return
                answered.add(header["X-Request-Id"])
                time.sleep(0.01)

        # The export must come within half a second of the removal, so there are three tries.
        for _ in range(3):
            node, is_over = cluster.new_node(issuer), threading.Event()
            cluster.run(node)
            need(client.read(node, "db/password")[0] == 200, "the read failed")
            reader = threading.Thread(target=read_until_refused, args=[node])
            reader.start()
            time.sleep(2)
            removal = cluster.cli(issuer, "node", "remove", node.id)
            if not CONTROL:
                lines += cluster.export("--cursor", "cursor")[1]
            until(lambda reader=reader: not reader.is_alive(), 15)
            is_over.set()
            reader.join()
            need(removal.returncode == 0, f"node remove: {said(removal)}")
            need(node.stop() == 0, "the planned stop failed")

        for _ in range(2):
            code, more = cluster.export("--cursor", "cursor")
            lines += more
        ids = lambda lines: {it.get("request_id") for it in lines}
        need(answered <= ids(cluster.export()[1]), "the stewards lack some reads")
        missing = answered - ids(lines)
        yield (
            not missing,
            f"the runs with the cursor have all {len(answered)} reads, as a whole export has",
            (
                f"{len(missing)} are missing, the last run exits with {code}, and there are "
                f"{sum(it['event'] == 'unclosed' for it in lines)} lines `unclosed`"
            ),
        )


judge(an_export_between_removal_and_stop)
