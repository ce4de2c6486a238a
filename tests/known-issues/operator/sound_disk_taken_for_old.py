"""One node is down for a few seconds while the other zone is drained and undrained. No disk is touched.

refuses:   the node holds partitions with f_d = 0. They never serve again.
set-aside: a node is also added to its zone meanwhile. It sets its sound disk aside.

With CONTROL=1 there is no drain.
"""

import os
import sys
import time

from rig import CONTROL, Rig, each, main, tally


def case():
    with Rig([[1, 1, 1]] * 2, directory_partitions=8) as rig:
        keyspace = "one" if "refuses" in sys.argv else "local"
        if keyspace == "one":
            rig.do("keyspace", "create", "one", "--f-d", 0, lines=1)
        names = [f"{keyspace}/p{i}" for i in range(10)]
        each(lambda it: rig.put_surely(2, it), names)
        time.sleep(3)
        rig.kill(2)
        if not CONTROL:
            rig.do("cluster", "drain", "--no-wait", "z1")
            time.sleep(2)
            rig.do("cluster", "undrain", "z1")
        if "set-aside" in sys.argv:
            assert rig.join(6, "z0-s0") and rig.until_ready(6)
        time.sleep(2)
        rig.start(2)

        def remains():
            return [it for it in os.listdir(rig.data(2)) if it.startswith("remains")]

        end = time.time() + 90
        while time.time() < end and not remains():
            time.sleep(1)
        rig.say(after := tally(each(lambda it: rig.get(0, it), names)))
        rig.show("status", "--check")
        print(*[it for it in rig.log(2).splitlines() if "disk" in it and "fault" not in it], sep="\n")
        refusing = len(names) - after.get("ok", 0)
        return refusing > 0 or bool(remains()), f"{refusing} of {len(names)} partitions refuse; disks set aside: {remains()}"


main(case)
