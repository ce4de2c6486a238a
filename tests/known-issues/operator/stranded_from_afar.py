#!/usr/bin/env python3
"""Partitions with f_d = 0 move onto a healed disk from zones that do not monitor its node, and then refuse.

Six zones of three. n17's volume is put back by a few seconds, and heals. Partitions are then written in the other zones,
and moved to its site. CONTROL=1 restarts n17 on its own volume.
"""

import os
import shutil
import time

from drill import Drill, each, tally
from rig import CONTROL, at, run

VICTIM = 17


def case() -> tuple[bool, str]:
    with Drill([[1, 1, 1]] * 6) as rig:
        rig.do("keyspace", "create", "solo", "--f-d", "0")
        time.sleep(2)
        rig.pause(VICTIM)
        time.sleep(0.1)
        shutil.copytree(rig.data(VICTIM), rig.dir + "/old")
        rig.resume(VICTIM)
        rig.put_surely(VICTIM, "local/ada")
        time.sleep(3)
        rig.power_off(VICTIM)
        if not CONTROL:
            rig.wipe(VICTIM)
            os.rename(rig.dir + "/old", rig.data(VICTIM))
        rig.start(VICTIM)
        time.sleep(12)
        names = [(n, f"solo/p{n}") for n in rig.site if n not in rig.zones[-1]]
        each(lambda it: rig.put_surely(*it), names)
        time.sleep(15)
        rig.say("moves:", tally(each(lambda it: rig.call(it[0], "move", at(it[1], site=rig.site[VICTIM]), ms=3000), names)))
        for _ in range(2):
            time.sleep(5)
            replies = each(lambda it: rig.get(*it), names)
            rig.say(tally(replies))
        refusing = sum("item" not in it for it in replies)
        return refusing > 0, f"{refusing} of {len(names)} partitions refuse, with all nodes up"


run(case)
