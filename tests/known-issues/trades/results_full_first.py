"""No fault. The decider's budget for results is full, and its condition fails. A trade says results_full.
CONTROL=1: the same steps as one transaction say that the condition failed."""

from rig import CONTROL, Rig, add, get, part, put, reason, run


def test():
    with Rig(zones=1) as rig:
        a, b, no = "local/a", "local/b", [{"key": "open", "exists": True}]
        for it in (a, b):
            rig.txn(0, it, put("map", "x" * 1_000_000))
        for _ in range(70):
            last = rig.call(0, "transact", part(a, add("n", 1), get("map")))
        assert reason(last) == "results_full"
        reply = (
            rig.call(0, "transact", part(a, add("n", 1), get("map"), conditions=no))
            if CONTROL
            else rig.trade(0, part(a, add("n", 1), conditions=no), part(b, get("map")))
        )
        return reason(reply) == "results_full", str(reply)


run(test)
