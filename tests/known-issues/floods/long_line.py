"""A shop's line that is offered too much sells next to nothing. There are 1,000 buyers, and then 9,000.

CONTROL=1: the shop decides, so that the trades form no line.
"""

import threading
import time

from loads import Stream
from rig import CONTROL, Rig, add, at, new_id, part, put, run
from steps import Verdict

FEW, STREAMS, EACH = 8, 72, 125
SHOP = part("local/shop", add("stock", -1), conditions=[{"key": "stock", "compare": "greater", "integer": 0}])


def test() -> Verdict:
    with Rig(zones=1) as rig:
        rig.set_rules(delay_scale=0.0)
        rig.txn(0, "local/shop", put("stock", 10**9))
        streams, sold = [Stream(rig, it % 3) for it in range(STREAMS)], [0]
        for number, stream in enumerate(streams):
            stream.batch("put", [at(f"local/buyer-{number}-{it}", key="swords", value="0") for it in range(EACH)])

        def buy(number: int) -> None:
            ids: dict[int, str] = {}

            def call(buyer: int) -> dict:
                parts = [SHOP, part(f"local/buyer-{number}-{buyer}", add("swords", 1))]
                return {"tag": buyer, "trade": {"request_id": ids.setdefault(buyer, new_id()), "parts": parts, **({"decider": 0} if CONTROL else {})}}

            free = list(range(EACH))
            while True:
                if free:
                    streams[number].send({"calls": [call(it) for it in free]})
                replies = streams[number].receive().get("replies", [])
                free, done = [it.get("tag", 0) for it in replies], [it.get("tag", 0) for it in replies if "error" not in it]
                sold[0] += len([ids.pop(it) for it in done])
                time.sleep(0.1 if len(done) < len(free) else 0)

        def rate_with(numbers: range, seconds: int) -> float:
            for it in numbers:
                threading.Thread(target=buy, args=[it], daemon=True).start()
                time.sleep(0.05)
            time.sleep(seconds)
            before = sold[0]
            time.sleep(seconds)
            return (sold[0] - before) / seconds

        threading.excepthook = lambda _: None  # The buyers end with their nodes.
        usual, crowded = rate_with(range(FEW), 4), rate_with(range(FEW, STREAMS), 12)
        return crowded < usual / 2, f"{FEW * EACH} buyers made {usual:.0f} purchases a second, and {STREAMS * EACH} made {crowded:.0f}"


run(test)
