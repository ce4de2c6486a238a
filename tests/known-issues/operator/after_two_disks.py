"""Two disks of one zone were replaced in turn, and all has been whole since. Then `status --check`, and a node of another zone is drained and removed.
CONTROL=1: only one disk was replaced."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from drill import Drill
from rig import CONTROL, run

COUNT = int(os.environ.get("COUNT", 120000))


def story():
    with Drill([[1, 1, 1], [1, 1, 1], [1, 1, 1], [1, 1, 1, 1]], head=os.environ.get("HEAD", "")) as rig:
        for n in [3] if CONTROL else [3, 4]:
            rig.kill(n), rig.wipe(n), rig.start(n), time.sleep(2)
            assert rig.until_whole()

        def make(i):
            names = [f"p{j}" for j in range(i, i + 500)]
            rig.surely(6, "create-partitions", dict(keyspace="local", site=rig.site[6 + i // 500 % 3], partitions=names), limit=40)

        list(ThreadPoolExecutor(3).map(make, range(0, COUNT, 500)))
        rig.say("created"), time.sleep(5)
        took = {}
        for args in ("cluster", "drain", "n12"), ("cluster", "remove", "n12"), ("status", "--check"):
            began = time.time()
            code, text = rig.cli(*args, via=[9], limit=21 if args[0] == "status" else 45)
            took[args[-2]] = code, round(time.time() - began, 1)
            rig.say(args, took[args[-2]], text[-300:])
        return any(code != 0 or s > 20 for code, s in took.values()), str(took)


run(story)
