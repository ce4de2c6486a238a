"""The removal of a silent zone that has a match's only copies is not refused within its timeout of 5 s.

The control leaves the zone running. Its removal is then answered in time.
"""

import time

from rig import CONTROL, Rig, run, words


def main():
    with Rig([[1, 1, 1]] * 4, trip=lambda a, b: 150) as rig:
        guests = rig.zones[3]
        for batch in range(30):
            names = {"keyspace": "local", "partitions": [f"p{batch}-{i}" for i in range(1000)], "site": f"z{batch % 3}-s{batch // 10}"}
            rig.surely(lambda: rig.call(batch % 3 * 3, "create-partitions", names, 20_000))
        match = "local/" + rig.surely(lambda: rig.issue(0, "z0"))["partition"]
        rig.surely(lambda: rig.call(0, "pin", {**rig.address(match), "site": "z3-s0"}))
        time.sleep(3)
        if not CONTROL:
            rig.pause(*guests)
        rig.surely(lambda: rig.call(0, "set-node-state", {"nodes": guests, "state": "draining"}))
        time.sleep(25)
        took = []
        for _ in range(3):
            began, answer = time.time(), rig.call(0, "set-node-state", {"nodes": guests, "state": "removed"}, 5000, wait=40)
            took.append(round(time.time() - began, 1))
            rig.say(f"after {took[-1]} s:", words(answer)[:120])
        rig.say("the command line:", rig.cli("cluster", "remove", "z3", "--timeout", "5s"))
        return min(took) > 5.3, f"removals with a timeout of 5 s were answered after {took} s"


run(main)
