"""A leader sends snapshots again and again, or not at all. The argument names the form.

debt    One node of three restarts, and 1,200 partitions are pinned to it. It is then sent none for minutes.
burst   A thousand partitions of 1 MB move at once, with no fault. Each is sent many times over.

CONTROL=1: nothing is pinned, or the moves go eight at a time.
"""

import os
import sys
import time

from loads import metric
from rig import CONTROL, Rig, at, put, run
from steps import Verdict, each


def fill(rig: Rig, names: list[str], size: int, nodes: int) -> None:
    each(lambda it: rig.txn(int(it.split("-")[1]) % nodes, it, put("k", os.urandom(size // 2).hex())), names, 8)


def debt() -> Verdict:
    names = [f"local/p-{it}" for it in range(1400)]
    with Rig(zones=1) as rig:
        rig.set_rules(delay_scale=0.0)
        fill(rig, names, 2, 2)
        each(lambda it: rig.pin(it, 2), [] if CONTROL else names[200:], 16)
        rig.kill(2)
        fill(rig, names, 200_000, 2)
        time.sleep(8)  # The leaders save, and so have no log left to send.
        rig.start(2)
        rig.until_whole(40)
        short = sum(not it.get("whole") for it in each(lambda it: rig.call(0, "locate", at(it)), names).values())
        return short > 0, f"{short} partitions are short of replicas on an idle cluster, 40 s after the restart"


def burst() -> Verdict:
    names, size = [f"local/p-{it}" for it in range(1000)], 1_000_000
    with Rig(zones=1, size=4, flags=["--memory-mb", "512"]) as rig:
        rig.set_rules(delay_scale=0.0)
        fill(rig, names, size, 1)
        assert rig.until_whole()
        time.sleep(8)
        each(lambda it: rig.call(0, "move", at(it, site="s3"), 15_000), names, 8 if CONTROL else len(names))
        times = metric(rig, "snapshot_bytes_total") / (len(names) * size)
        return times > 3, f"snapshots took {times:.1f} times the state"


run({"debt": debt, "burst": burst}[sys.argv[1]])
