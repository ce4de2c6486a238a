"""A partition of 70 MiB can never be copied again, since its head no longer fits in a frame.

Its keys of 1 KiB differ at the end, and had values of 8 KiB. CONTROL=1: they differ at the start.
"""

from rig import CONTROL, Rig, put, run
from steps import Verdict, log, wipe

JOBS, STEP = 66_000, 250


def key(number: int) -> str:
    return f"{number:08}".ljust(1024, "p") if CONTROL else f"{number:08}".rjust(1024, "p")


def test() -> Verdict:
    with Rig(zones=1) as rig:
        for first in range(0, JOBS, STEP):
            # Payloads that get a little shorter leave one job in each leaf.
            rig.txn(0, "local/jobs", *(put(key(it), "x" * (8192 - it % 900)) for it in range(first, first + STEP)))
            if first:
                rig.txn(0, "local/jobs", *(put(key(it), "done") for it in range(first - STEP, first)))
        wipe(rig, 2)
        is_whole = rig.until_whole(70)
        dropped = sum(log(rig, n).count("over the limit") for n in rig.nodes)
        return not is_whole or dropped > 0, f"the lost disk was replaced: {is_whole}. {dropped} frames were dropped as too large"


run(test)
