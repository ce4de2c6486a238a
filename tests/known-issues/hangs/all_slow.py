"""Every sync on every node takes 3 s. Each node is judged slower than its zone, and creations fail.

The control has syncs of 1.2 s.
"""

import collections
import time

from rig import CONTROL, Rig, each, run, words


def main():
    with Rig([[1, 1, 1]] * 3) as rig:
        rig.surely(lambda: rig.put(0, "local/old"))
        rig.faults(nodes={n: {"disk_delay_us": 1_200_000 if CONTROL else 3_000_000} for n in rig.site})
        time.sleep(5)
        end = time.time() + 100

        def write(name):
            began, seen = time.time(), collections.Counter()
            while time.time() < end and (answer := rig.put(0, name, ms=30_000))[0] != 200:
                seen[words(answer).split(": ", 1)[1][-60:]] += 1
                time.sleep(0.3)
            rig.say(name, "was written" if answer[0] == 200 else "still fails", f"after {time.time() - began:.0f} s", dict(seen))
            return answer[0] == 200

        old, *new = each(write, ["local/old", "local/a", "local/b", "local/c"])
        slow = [n for n in rig.site if f"will lead nothing node=n{n}" in rig.log(n)]
        return not all(new) or len(
            slow
        ) == 9, f"{sum(new)} of 3 partitions were created in 100 s. {len(slow)} of 9 equal nodes found themselves slow"


run(main)
