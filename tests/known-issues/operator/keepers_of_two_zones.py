"""Two zones of three restart. In z1 one node stays dead and one has an empty disk. Does z0 serve its own partitions?

With CONTROL=1 no disk is emptied.
"""

import time

from drill import Drill, within
from rig import CONTROL, run

NAME = "local/inventory"


def story():
    with Drill([[1, 1, 1]] * 2) as rig:
        rig.put_surely(0, NAME)
        time.sleep(4)
        rig.kill(*range(6))
        if not CONTROL:
            rig.wipe(3)
        rig.start(*range(5))
        if within(45, lambda: "error" not in rig.put(0, NAME)):
            return False, "z0 serves its own partition"
        print(rig.cli("status")[1])
        return True, "after 45 s a local partition of z0 refuses, although its three members are up on sound disks"


run(story)
