"""One of three zones is dark. The hosts of the others are restarted in turn, as the runbook says, under load.
Each host of z0 runs two nodes.

With CONTROL=1 the zone is dark, but nothing is restarted. With the argument `z0`, only that zone is restarted.
"""

import sys
import time

from drill import Drill, each, tally
from load import Load
from rig import CONTROL, run


def case():
    hosts = {n: f"h{n // 2 if n < 6 else n}" for n in range(12)}
    with Drill([[2, 2, 2], [1, 1, 1], [1, 1, 1]], hosts=hosts, head="directory_partitions = 8\n") as rig:
        while rig.cli("cluster", "topology")[1].count("host =") < 12:
            time.sleep(1)
        load = Load(rig, count=30, pause=0.03, trades=False)
        rig.kill(9, 10, 11)
        time.sleep(10)
        names = list(load.names)
        names = [it for it, reply in zip(names, each(lambda it: rig.put(4, it), names)) if "error" not in reply]

        def roll(zone):
            for host in [] if CONTROL else sorted({hosts[n] for n in zone}):
                nodes, end = [n for n in zone if hosts[n] == host], time.time() + 40
                while (answer := rig.cli("cluster", "can-stop", *(f"n{n}" for n in nodes), via=list(rig.procs)))[0] != 0:
                    if time.time() > end:
                        rig.say("held up for 40 s:", answer[1])
                        return True
                    time.sleep(2)
                rig.stop(*nodes)
                rig.start(*nodes)
                assert rig.until_ready(*nodes)
                rig.say("restarted", nodes)
                time.sleep(2)

        is_held_up = any(each(roll, rig.zones[: 1 if "z0" in sys.argv else 2]))
        time.sleep(0 if is_held_up else 30)
        load.stop()
        replies = each(lambda it: rig.put(4, it), names)
        refusing = [it for it, reply in zip(names, replies) if "error" in reply]
        rig.say("partitions that served before:", tally(replies), refusing[:8])
        rig.say("new names:", fresh := tally(each(lambda i: rig.put(4, f"local/fresh{i}"), range(40))))
        rig.show("status")
        failed = 40 - fresh.get("ok", 0)
        return is_held_up or bool(refusing) or failed > 0, (
            f"the restart is {'' if is_held_up else 'not '}held up; {len(refusing)} of {len(names)} partitions and {failed} of 40 new names refuse"
        )


run(case)
