"""A start that goes wrong beside $RELEASED. CONTROL=1 leaves its trigger out."""

import time

from drill import RELEASED, Drill
from rig import CONTROL, run


def late_founder() -> tuple[bool, str]:
    """This release makes four disks, and $RELEASED is the first to run on three. The control runs it on the fourth too."""
    rig = Drill([[4]])
    try:
        rig.found()
        rig.binaries = dict.fromkeys(range(4 if CONTROL else 3), RELEASED)
        rig.start(0, 1, 2)
        rig.put_surely(0, "local/ada")
        rig.start(3)
        time.sleep(5)
        assert rig.procs[3].poll() is None, rig.log(3)
        exited = [n for n in range(3) if rig.procs[n].poll() is not None]
        assert all("level 5" in rig.log(n) for n in exited)
        return bool(exited), f"{len(exited)} of the three earlier founders exited"
    finally:
        rig.__exit__()


run(late_founder)
