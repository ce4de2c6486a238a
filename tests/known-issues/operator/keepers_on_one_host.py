"""Two zones. One host of z1 runs three of its five nodes, and dies. That is one failure.
No partition can then move from z0 to z1, and a process of z0 that restarts beside a dead mate does not serve.

With CONTROL=1 another host of z1 dies.
"""

import time

from rig import CONTROL, Rig, each, main, tally


def case():
    hosts = {n: "big" if n in (3, 4, 5) else f"h{n}" for n in range(8)}
    with Rig([[1, 1, 1], [3, 1, 1]], hosts=hosts, directory_partitions=8) as rig:
        while rig.cli("cluster", "topology")[1].count("host =") < 8:
            time.sleep(1)
        names = [f"local/p{i}" for i in range(20)]
        each(lambda it: rig.put_surely(0, it), names)
        rig.kill(*([7] if CONTROL else [3, 4, 5]))
        time.sleep(10)
        for _ in range(2):
            moves = tally(each(lambda it: rig.call(0, "move", it, site="z1-s1", ms=7000), names[:10]))
        rig.say("moves to z1:", moves)
        rig.kill(2)
        time.sleep(3)
        rig.kill(1)
        rig.start(1)
        time.sleep(20)
        rig.say("writes in z0:", writes := tally(each(lambda it: rig.put(0, it), names[10:])))
        rig.show("status", lines=5)
        failed = 10 - moves.get("ok", 0), 10 - writes.get("ok", 0)
        return any(failed), "%d of 10 moves fail, and %d of 10 partitions refuse after the restart" % failed


main(case)
