"""Starts that go wrong beside $RELEASED. The argument names the case. CONTROL=1 leaves its trigger out."""

import os
import sys
import time

from rig import BINARY, CONTROL, Rig, main

RELEASED = os.environ.get("RELEASED", "edgeward-559070fa")


def late_founder() -> tuple[bool, str]:
    """This release makes four disks, and $RELEASED is the first to run on three. The control runs it on the fourth too."""
    rig = Rig([[4]])
    try:
        rig.binaries = dict.fromkeys(range(4 if CONTROL else 3), RELEASED)
        rig.start(0, 1, 2)
        rig.put_surely(0, "local/ada")
        rig.start(3)
        time.sleep(5)
        assert rig.procs[3].poll() is None, rig.log(3)
        exited = [n for n in range(3) if rig.procs[n].poll() is not None]
        assert all("level 4" in rig.log(n) for n in exited)
        return bool(exited), f"{len(exited)} of the three earlier founders exited"
    finally:
        rig.__exit__()


def dead_keeper() -> tuple[bool, str]:
    """Two nodes of three are upgraded together while the third is dead. The control only restarts them."""
    with Rig([[3]], binary=RELEASED) as rig:
        rig.put_surely(0, "local/ada")
        time.sleep(2)
        rig.kill(2)
        rig.stop(0, 1)
        rig.binaries = dict.fromkeys(rig.site, RELEASED if CONTROL else BINARY)
        rig.start(0, 1)
        end = time.time() + 15
        while "error" in (reply := rig.put(0, "local/ada")) and time.time() < end:
            time.sleep(0.2)
        rig.start(2)
        rig.put_surely(0, "local/ada")
        return "error" in reply, f"until the third node returned, a write gave {reply}"


main({"late-founder": late_founder, "dead-keeper": dead_keeper}[sys.argv[1]])
