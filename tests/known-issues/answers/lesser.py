"""lesser.py CASE. Each case's text says what CONTROL=1 does."""

import sys
import time

from rig import CONTROL, Rig, add, at, fate, now_ms, part, put, run


def waiting_get():
    """A get that waited for a hold is given a key 10 s after its time. Control: the trade does not name it."""
    with Rig() as rig:
        for name, n in (("local/a", 6), ("local/b", 0)):
            rig.txn(n, name, put("gold", 1))
            rig.pin(name, n)
        parts = [
            part("local/a", add("gold", 1)),
            part("local/b", add("gold", 1), conditions=[] if CONTROL else [{"key": "offer", "exists": True}]),
        ]
        rig.trade(0, *parts)
        time.sleep(0.5)
        rig.txn(0, "local/b", put("offer", 1, ttl_ms=1000))
        link = rig.link(0)
        link.send("trade", {"parts": parts}, 1000)
        time.sleep(0.068)
        rig.cut(6, 7, 8)
        assert fate(link.reply()) == "unknown"
        time.sleep(10)
        link.send("get", at("local/b", key="offer"), 15000)
        time.sleep(0.5)
        rig.cut()
        reply = link.reply()
        assert "error" not in reply
        return "item" in reply, f"at {now_ms()}: {reply}"


run(globals()[sys.argv[1]])
