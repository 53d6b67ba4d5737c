"""With witnesses, a member that outlived the others stops a recovered cluster, if it anchored a block without a write.

The sequencer outlives the other two members by a second, and gets a conditional put that changes nothing. The replicas
lose their disks. A plain recovery without it loses nothing. With CONTROL=1 there is no such put.
"""

import json
import time

from rigs.verdict import CONTROL, judge, need
from rigs.witnessed import Cluster, cut_power, start


def the_last_member_returns():
    with Cluster() as c:
        need(c.boot().write("db", "one"), "no write"), time.sleep(3)
        sequencer = json.loads(c.admin("status").stdout)["sequencer"]
        last = next(it for it in c.nodes if it.id == sequencer)
        rest = [it for it in c.nodes if it is not last]
        cut_power(*rest), time.sleep(1)
        CONTROL or c.client.call(
            last, "PUT", "/v1/secrets/db", "x", {"If-None-Match": "*"}, seconds=2
        )
        time.sleep(1), cut_power(*c.registry, last)
        [it.replace_data() for it in c.registry]
        start(*c.registry, *rest), time.sleep(4)
        recovered = c.words("recover", "--accept-empty")
        need(recovered[0] == 0 and c.write("db", "two"), f"the recovery: {recovered}")
        last.start(), time.sleep(10)
        answers = [c.client.get(it, "db") for it in rest]
        is_right = answers == [(200, "two")] * 2
        again = is_right or (c.words("recover", seconds=30), c.words("status")[1][:500])
        yield (
            is_right,
            "the two go on serving after the third has returned",
            f"{answers}; a second plain recovery: {again}",
        )


judge(the_last_member_returns)
