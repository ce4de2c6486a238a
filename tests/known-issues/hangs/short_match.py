"""One zone's syncs take 3 s. A match with a life of 12 s is issued there, and ends before any attempt is answered.

The control has syncs of 0.3 s.
"""

import sys
import time

from rig import CONTROL, Rig, each, run, words


def main():
    with Rig([[1, 1, 1]] * 3) as rig:
        for n in rig.zones[0]:
            rig.surely(lambda: rig.issue(n, "z0"))
        delay_ms = 300 if CONTROL else int((sys.argv[1:] or [3000])[0])
        rig.faults(nodes={n: {"disk_delay_us": delay_ms * 1000} for n in rig.zones[0]})
        time.sleep(3)

        def match(number):
            time.sleep(number * 2)
            began, request_id, seen = time.time(), f"{int(time.time() * 1000)}-match-{number}", []
            while time.time() < began + 12:
                answer = rig.issue(number % 3, "z0", 12_000, 5000, request_id=request_id)
                seen.append(f"{time.time() - began:.1f} s: " + ("issued" if answer[0] == 200 else words(answer)[:75]))
                if answer[0] == 200:
                    break
                time.sleep(0.5)
            rig.say(seen[:5])
            return answer[0] == 200 and time.time() < began + 12

        served = each(match, range(6))
        return not all(served), f"{sum(served)} of 6 matches were answered within their life"


run(main)
