"""With no fault, a write gets an earlier version than a trade's part, although its writer had read another part.

Ada decides a trade that moves a sword to Bob. Both live in z0, and the trade is sent from z2. A client in z0 sees that
the sword has left Ada, and then writes a note to Bob. Bob's versions, and so his watchers, have the note before the sword.
CONTROL=1: the client also waits for the trade's answer.
"""

import threading

from rig import CONTROL, Rig, at, delete, part, put, run
from steps import Verdict

ROUNDS = 20


def test() -> Verdict:
    with Rig(flags=["--no-follow"]) as rig:
        for name in ("local/ada", "local/bob"):
            rig.txn(0, name, put("born", 1))
        link, early = rig.link(0), 0
        for i in range(ROUNDS):
            sword, note, replies = f"sword{i}", f"note{i}", []
            rig.txn(0, "local/ada", put(sword, "sharp"))
            parts = part("local/ada", delete(sword)), part("local/bob", put(sword, "sharp"))
            trade = threading.Thread(target=lambda: replies.append(rig.trade(6, *parts)))
            trade.start()
            while "item" in (seen := link.call("get", at("local/ada", key=sword))):
                assert trade.is_alive() or "error" not in replies[0], replies
            assert "error" not in seen, seen
            if CONTROL:
                trade.join()
            noted = link.call("put", at("local/bob", key=note, value="the sword has left Ada"))
            trade.join()
            assert "error" not in replies[0], replies
            if "error" not in noted:
                arrived = rig.surely(0, "get", at("local/bob", key=sword))["item"]["version"]
                early += int(noted["version"]) < int(arrived)
        return early > 0, f"in {early} of {ROUNDS} trades, a write that followed a read of the trade has an earlier version than it"


run(test)
