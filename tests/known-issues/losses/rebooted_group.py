"""A zone's volumes are put back, its hosts reboot, and it serves without confirmed writes. Nobody vouches.

cut      The writes were made while the zone was cut off.
moment   Nothing is cut off. The writes are those of the moment between the snapshots and the power cut.

The hosts and their own disks stay the same. It passes if the partitions refuse. CONTROL=1: the hosts do not reboot.
"""

import sys
import time

from rig import CONTROL, Rig, put, run
from steps import Verdict, cut_power, each, is_wrong, put_back, read, snapshot


def test() -> Verdict:
    with Rig(flags=["--no-follow"]) as rig:
        zone, names = rig.zones[0], [f"local/p{i}" for i in range(6)]

        def write(value: int) -> None:
            each(lambda it: rig.txn(int(it[-1]) % 3, it, put("gold", value)), names)

        write(1)
        assert rig.until_whole()
        time.sleep(3)
        if sys.argv[1] == "cut":
            rig.cut(*zone)
            time.sleep(1)
        write(1)
        time.sleep(0.1)
        snapshot(rig, *zone)
        write(2)
        if sys.argv[1] == "cut":
            time.sleep(5)
        rig.kill(*zone) if CONTROL else cut_power(rig, *zone)
        put_back(rig, *zone)
        rig.cut()
        rig.start(*zone)
        seen = each(lambda it: read(rig, 0, it, "gold", 15), names)
        rig.say(seen)
        stale = sum(is_wrong(it, "2") for it in seen.values())
        is_whole = rig.cli("status", "--check")[0] == 0
        return stale > 0, f"{stale} of {len(names)} partitions lack a confirmed write; status --check passes: {is_whole}"


run(test)
