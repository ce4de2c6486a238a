"""A cluster founded by the last release ($RELEASED), upgraded and not yet finalized. A write that is sent after its
partition's expiry time is confirmed, and then deleted by that expiry, if a trade's hold is logged but not yet applied.
The fault: the two followers stall for 0.3 s across the deadline. CONTROL=1: the same without the trade. LEVEL3=1: finalized."""

import os
import signal
import time

import rig as module
from rig import BINARY, CONTROL, Rig, add, at, new_id, part, put, run


def test():
    module.BINARY = os.environ.get("RELEASED", "edgeward-559070fa")
    with Rig() as rig:
        module.BINARY = BINARY
        for n in rig.nodes:
            rig.kill(n, how=signal.SIGTERM)
            rig.start(n)
            time.sleep(0.5)
        assert rig.until_whole()
        if os.environ.get("LEVEL3"):
            assert rig.cli("cluster", "finalize")[0] == 0
            time.sleep(2)
        rig.say([it for it in rig.cli("status")[1].splitlines() if "level" in it.lower()])
        lost = tried = 0
        for i in range(6):
            a, b, me = f"local/a{i}", f"local/b{i}", i % 3
            followers = {0, 1, 2} - {me}
            for name, n in ((a, 6), (b, me)):
                rig.txn(n, name, put("gold", 5))
                rig.pin(name, n)
            pay = dict(parts=[part(a, add("gold", -1)), part(b, add("gold", 1))])
            rig.surely(me, "trade", dict(pay, request_id=new_id()))
            time.sleep(0.5)
            rig.surely(0, "expire-partition", at(b, ttl_ms=1000))
            due = time.time() + 1  # no earlier than the real one
            trade, write = rig.link(me), rig.link(me)
            time.sleep(0.8)
            rig.pause(*followers)
            if not CONTROL:
                trade.send("trade", pay)
            time.sleep(max(0, due + 0.07 - time.time()))
            write.send("put", at(b, key="note", value="kept"))
            time.sleep(0.03)
            rig.resume(*followers)
            t = time.time()
            reply = write.reply()
            rig.say("waited", round(time.time() - t, 3), CONTROL or trade.reply())
            time.sleep(1.5)
            note = rig.value(0, b, "note")
            rig.say("put after the deadline:", reply, "later:", note)
            if reply.get("applied"):
                tried += 1
                lost += note is None
        assert tried
        return lost > 0, f"{lost} of {tried} confirmed writes were deleted by an expiry whose time had passed before they were sent"


run(test)
