"""Orders that run at once from one admin's folder fail with "your profile's folder can't note it", although it can. CONTROL=1 runs one at a time."""

from concurrent.futures import ThreadPoolExecutor

from rigs.exports import Cluster
from rigs.verdict import CONTROL, judge


def side_by_side():
    with Cluster() as c:
        c.boot().must("app", "create", "pay")
        order = lambda n: (
            c.admin("app", "role", "pay", f"r{n}", "--read", "a")
            if n % 2
            else c.admin("node", "minimum", 2 + n // 2 % 2)
        )
        with ThreadPoolExecutor(1 if CONTROL else 4) as pool:
            blamed = sum(
                "can't note it" in it.stderr for it in pool.map(order, range(160))
            )
        yield not blamed, "no order blames a writable folder", f"{blamed} of 160 did"


judge(side_by_side)
