"""One zone's syncs take 3 s. A match with a life of 12 s is issued there, and ends before any attempt is answered.

The control has syncs of 0.3 s.
"""

import sys
import time

from drill import Drill, each, words
from rig import CONTROL, put, run

MATCH = {"keyspace": "local", "zone": "z0", "actions": [put("k", "v")]}


def main():
    with Drill([[1, 1, 1]] * 3, hosts={n: f"h{n}" for n in range(9)}) as rig:
        for n in rig.zones[0]:
            rig.surely(n, "issue-partition", dict(MATCH, lifetime_ms=3_600_000))
        delay_ms = 300 if CONTROL else int((sys.argv[1:] or [3000])[0])
        rig.set_rules(nodes={n: {"disk_delay_us": delay_ms * 1000} for n in rig.zones[0]})
        time.sleep(3)

        def match(number):
            time.sleep(number * 2)
            began, request_id, seen = time.time(), f"{int(time.time() * 1000)}-match-{number}", []
            while time.time() < began + 12:
                answer = rig.call(number % 3, "issue-partition", dict(MATCH, lifetime_ms=12_000, request_id=request_id))
                seen.append(f"{time.time() - began:.1f} s: " + ("issued" if "error" not in answer else words(answer)[:75]))
                if "error" not in answer:
                    break
                time.sleep(0.5)
            rig.say(seen[:5])
            return "error" not in answer and time.time() < began + 12

        served = each(match, range(6))
        return not all(served), f"{sum(served)} of 6 matches were answered within their life"


run(main)
