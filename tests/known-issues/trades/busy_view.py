"""No fault. A view of 8 x 1 MB (limit: 15.5 MiB) is refused for good while other keys of its partitions are written.
CONTROL=1: nobody writes."""

import threading
import time

from rig import CONTROL, Rig, add, fate, get, got, part, put, run


def test():
    with Rig(zones=1) as rig:
        names = [f"local/m{i}" for i in range(8)]
        for it in names:
            rig.txn(0, it, put("map", "x" * 1_000_000))
        stop = threading.Event()

        def walk(name):
            link = rig.link(0)
            while not stop.is_set():
                link.call("transact", part(name, add("steps", 1)))

        threads = [threading.Thread(target=walk, args=(it,), daemon=True) for it in names if not CONTROL]
        [it.start() for it in threads]
        time.sleep(0.5)
        replies = [rig.trade(0, *[part(it, get("map")) for it in names], ms=15000) for _ in range(8)]
        stop.set()
        [it.join() for it in threads]
        bad = [it for it in replies if fate(it) == "refused"]
        assert bad or any(len(got(it)) == 8 for it in replies), replies
        return bool(bad), f"{len(bad)} of 8 views refused {bad[:1]}"


run(test)
