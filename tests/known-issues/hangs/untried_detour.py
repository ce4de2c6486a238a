"""Of five zones, z4 loses its links to z0, z1 and z2. Both ends of each cut link reach z3, but no detour goes through it.

The control cuts only two of those links.
"""

import collections
import time

from rig import CONTROL, Rig, both_ways, each, run, words


def main():
    with Rig([[1, 1, 1]] * 5, ["--no-follow"]) as rig:
        z = rig.zones
        rig.surely(lambda: rig.put(12, "local/a"))
        each(lambda n: rig.surely(lambda: rig.put(n, "local/a")), rig.site)
        rig.faults(both_ways(z[4], z[0] + z[1] + ([] if CONTROL else z[2])))
        time.sleep(10)
        end, seen = time.time() + 30, collections.Counter()
        while time.time() < end:
            for n, answer in zip([0, 3, 9], each(lambda n: rig.put(n, "local/a"), [0, 3, 9])):
                seen[rig.zone_of(n), "ok" if answer[0] == 200 else words(answer)] += 1
            time.sleep(0.3)
        for it in sorted(seen.items()):
            rig.say(*it)
        failed = sum(count for (_, how), count in seen.items() if how != "ok")
        return failed > 10, f"from 10 s to 40 s after the cut, {failed} of {sum(seen.values())} writes to z4 failed"


run(main)
