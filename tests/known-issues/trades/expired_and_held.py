"""One stranded hold on "gold" keeps all of local/b from expiring, and stops all its reads and writes.
DOOMED=1: the part is one that cannot be done. CONTROL=1: the same cut, with no trade."""

import os
import time

from rig import CONTROL, Rig, add, at, get, new_id, part, put, reason, run


def test():
    with Rig() as rig:
        rig.txn(6, "local/a", put("gold", 100))
        rig.pin("local/a", 6)
        rig.txn(0, "local/b", put("gold", 0), put("session", "secret"))
        rig.txn(3, "local/c", put("fee", 0))
        rig.pin("local/c", 3)
        pay = [part("local/a", add("gold", -1)), part("local/b", add("gold", 1)), part("local/c", add("fee", 1))]
        rig.surely(0, "trade", dict(request_id=new_id(), parts=pay))
        if os.environ.get("DOOMED"):
            rig.txn(0, "local/b", put("gold", "none"))
        first = dict(part("local/b", add("n", 1)), request_id=new_id())
        rig.surely(0, "transact", first)
        rig.surely(0, "expire-partition", at("local/b", ttl_ms=3000))
        due = time.time() + 3
        rig.pause(3, 4, 5)  # only widens the moment between the hold and the decision
        link = rig.link(0)
        if not CONTROL:
            link.send("trade", dict(request_id=new_id(), parts=pay), 2000)
        time.sleep(0.2)
        rig.cut(6, 7, 8)
        time.sleep(0.03)
        rig.resume(3, 4, 5)
        time.sleep(due + 12 - time.time())
        rig.say("get, 12 s after the expiry:", seen := rig.call(0, "get", at("local/b", key="session"), ms=2000))
        rig.say("put of another key:", noted := rig.call(0, "put", at("local/b", key="note", value="x"), ms=2000))
        rig.say("repeat of a confirmed write:", rig.call(0, "transact", first, ms=2000))
        rig.say("transaction that only reads:", rig.call(0, "transact", part("local/b", get("n")), ms=2000))
        rig.say("typo, with ID:", rig.call(0, "put", at("locl/b", key="k", value="x", request_id=new_id())))
        rig.say("typo, command line:", rig.cli("put", "locl/b", "k", "x", "--request-id", new_id()))
        return "item" in seen or "error" in seen or "error" in noted, f"get {seen.get('item') or reason(seen)}, put {reason(noted)}"


run(test)
