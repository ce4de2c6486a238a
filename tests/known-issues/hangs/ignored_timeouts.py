"""Calls of the cluster service with a timeout of 300 ms take 2 s beside one frozen node, and 3 s on a node that is starting."""

import time

from rig import CONTROL, Rig, both_ways, each, run, words


def main():
    with Rig([[1, 1, 1, 1]] * 3) as rig:

        def timed(call):
            began, answer = time.time(), rig.call(0, *call, ms=300)
            rig.say(f"{call[0]} took {time.time() - began:.1f} s:", words(answer)[:90])
            return time.time() - began

        CONTROL or rig.pause(11)
        took = each(timed, [("finalize", {}), ("get-reliance", {"nodes": [5], "past_disks": True})])
        rig.resume(11)
        if not CONTROL:
            rig.kill(0)
            rig.faults(both_ways([0], range(1, 12)))
            rig.start(0)
            rig.surely(lambda: rig.http(0, "GET", "/livez"))
        took += each(timed, [("list-keyspaces", {}), ("get-topology-file", {}), ("create-keyspace", {"name": "more", "f_d": 1})])
        late = sum(it > 1.3 for it in took)
        return late > 0, f"{late} of {len(took)} calls were answered over a second after their timeout"


run(main)
