"""The retry of a trade that only reads gets another answer, under the same request ID (P24).

It passes if the retry gets the first answer, or if a read-only trade with an ID is refused. CONTROL=1: the trade also writes.
"""

from rig import CONTROL, Rig, get, got, new_id, part, put, reason, run
from steps import Verdict


def test() -> Verdict:
    with Rig(zones=1) as rig:
        for name in ("local/ada", "local/bob"):
            rig.txn(0, name, put("gold", 1))
        parts = part("local/ada", get("gold"), *[put("seen", 1)] * CONTROL), part("local/bob", get("gold"))
        id = new_id()
        first = rig.trade(0, *parts, id=id)
        if "error" in first:
            assert not CONTROL
            return False, f"it is refused as {reason(first)}"
        rig.txn(0, "local/bob", put("gold", 2))
        retry = rig.trade(0, *parts, id=id)
        return "error" not in retry and got(retry) != got(first), f"the first answer is {got(first)}, and the retry's {got(retry)}"


run(test)
