"""local/b is full and the shop local/a is closed. A client makes room in b, and only then opens the shop.
A purchase (if open, put into b) is refused for good as partition_full, though at no moment was the shop open and b full.
A third part's zone is paused for 0.4 s to widen the window. CONTROL=1: the room is made by deleting a key that the part names."""

import threading
import time

from rig import CONTROL, Rig, add, at, delete, get, part, put, reason, run


def test():
    with Rig() as rig:
        a, b, c = "local/a", "local/b", "local/c"
        for name, n in ((a, 0), (b, 0), (c, 6)):
            rig.txn(n, name, put("x", 0))
            rig.pin(name, n)
        for i in range(268):
            rig.txn(0, b, put(f"big{i}", "x" * 1_000_000))
        rig.txn(0, b, put("rest", "x" * 300_000))
        bad = 0
        for i in range(4):
            rig.txn(0, a, delete("open"))
            rig.txn(0, b, delete("sword"))
            rig.txn(0, b, put("junk", "x" * 100_000))
            assert reason(rig.call(0, "put", at(b, key="sword", value="x" * 90_000))) == "partition_full"
            time.sleep(1)
            rig.pause(6, 7, 8)
            link = rig.link(0)
            link.send(
                "trade",
                dict(
                    parts=[
                        part(a, add("sold", 1), conditions=[{"key": "open", "exists": True}]),
                        part(b, put("sword", "x" * 90_000), *[get("junk")] * CONTROL),
                        part(c, add("fee", 1)),
                    ]
                ),
            )
            threading.Timer(0.4, rig.resume, (6, 7, 8)).start()
            time.sleep(0.15)
            rig.txn(0, b, delete("junk"))
            rig.txn(0, a, put("open", 1))
            reply = link.reply()
            rig.say(str(reply)[:200])
            bad += reason(reply) == "partition_full"
        return bad > 0, f"{bad} of 4 purchases were refused with an error of no moment"


run(test)
