"""One node of a zone of four died a while ago. Another loses its disk, and the repair picks the dead one.

CONTROL=1: the first node lives, and is drained.
"""

import time

from rig import CONTROL, Rig, at, put, run
from steps import Verdict, each, must, until, wipe

NAMES = [f"local/area-{n}" for n in range(20)]
DEAD, STAYS, WIPED, LAST = range(4)


def test() -> Verdict:
    with Rig(zones=1, size=4) as rig:

        def members(name: str) -> set[int]:
            intents = rig.call(STAYS, "locate", at(name), 500).get("live_intents", [])
            return {node for intent in intents for node in intent["data_groups"][0]["nodes"]}

        for number, name in enumerate(NAMES):
            rig.txn(number % 4, name, put("k", "v"))
        if CONTROL:
            must(rig, "cluster", "drain", f"n{DEAD}")
        else:
            rig.kill(DEAD)
        until(lambda: all(it == {STAYS, WIPED, LAST} for it in each(members, NAMES).values()), 70)
        time.sleep(5)
        wipe(rig, WIPED)
        until(lambda: rig.call(WIPED, "get-status", {}, 500).get("phase", "").lower().endswith("serving"))
        time.sleep(1.5)
        recruited = sum(DEAD in it for it in each(members, NAMES).values())
        return recruited > 0, f"{recruited} of {len(NAMES)} repairs chose a node that was known to be dead"


run(test)
