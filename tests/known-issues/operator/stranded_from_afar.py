#!/usr/bin/env python3
"""Partitions with f_d = 0 move onto a healed disk from zones that do not monitor its node, and then refuse.

Six zones of three. n17's volume is put back by a few seconds, and heals. Partitions are then written in the other zones,
and moved to its site. CONTROL=1 restarts n17 on its own volume.
"""

import os
import shutil
import time
from pathlib import Path

from rig import CONTROL, Rig, each, main, tally

VICTIM = 17


def case() -> tuple[bool, str]:
    with Rig([[1, 1, 1]] * 6) as rig:
        rig.do("keyspace", "create", "solo", "--f-d", 0, lines=1)
        time.sleep(2)
        rig.pause(VICTIM)
        time.sleep(0.1)
        shutil.copytree(rig.data(VICTIM), rig.dir + "/old")
        files = {it.readlink() for it in Path(f"/proc/{rig.procs[VICTIM].pid}/fd").iterdir()}
        rig.resume(VICTIM)
        rig.put_surely(VICTIM, "local/ada")
        time.sleep(3)
        rig.kill(VICTIM)
        # A reboot loses what the node keeps in its host's memory.
        for it in files:
            if it.is_relative_to("/dev/shm") and not it.is_relative_to(rig.dir) and it.is_file():
                it.unlink()
        if not CONTROL:
            rig.wipe(VICTIM)
            os.rename(rig.dir + "/old", rig.data(VICTIM))
        rig.start(VICTIM)
        time.sleep(12)
        names = [(n, f"solo/p{n}") for n in rig.site if n not in rig.zones[-1]]
        each(lambda it: rig.put_surely(*it), names)
        time.sleep(15)
        rig.say("moves:", tally(each(lambda it: rig.call(it[0], "move", it[1], site=rig.site[VICTIM]), names)))
        for _ in range(2):
            time.sleep(5)
            replies = each(lambda it: rig.get(*it), names)
            rig.say(tally(replies))
        refusing = sum("item" not in it for it in replies)
        return refusing > 0, f"{refusing} of {len(names)} partitions refuse, with all nodes up"


main(case)
