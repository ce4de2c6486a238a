"""What a zone confirms before it is given up. The argument names the case."""

import sys
import time

from rig import CONTROL, Rig, at, put, reason, run
from steps import Verdict, back_up, must


def writes_after_its_end() -> Verdict:
    """CONTROL=1: its links are mended before the write."""
    with Rig(flags=["--no-follow"]) as rig:
        rig.txn(6, "local/ada", put("gold", 1))
        backup = back_up(rig)
        rig.cut(*rig.zones[2])
        time.sleep(1)
        rig.pause(*rig.zones[2])
        must(rig, "lost", "restore", "z2", "--confirm", "z2", "--from", backup)
        rig.resume(*rig.zones[2])
        if CONTROL:
            rig.cut()
        time.sleep(10)
        reply = rig.call(6, "put", at("local/ada", key="gold", value="2"))
        gold = rig.value(0, "local/ada", "gold")
        return "error" not in reply and gold != "2", f"a put of 2 gives {reason(reply) or 'success'}, and a get {gold}"


def match_ends_unheard() -> Verdict:
    """CONTROL=1: the zone is not cut off when its match ends."""
    with Rig(flags=["--no-follow"]) as rig:
        said = must(rig, "issue", "local", "--lifetime", "1h", "put round 1", "--site", "s0")
        match = next(word for word in said.split() if word.startswith("local/"))
        # In its birth zone it would tell nobody of its end, even with no cut.
        rig.pin(match, 6)
        time.sleep(5)
        backup = back_up(rig)
        if not CONTROL:
            rig.cut(*rig.zones[2])
        time.sleep(1)
        rig.surely(6, "delete-partition", at(match))
        time.sleep(10)
        rig.kill(*rig.zones[2])
        must(rig, "lost", "restore", "z2", "--confirm", "z2", "--from", backup)
        reply = rig.call(0, "get", at(match, key="round"))
        return "item" in reply, f"a get in the finished match gives {reply}"


run(globals()[sys.argv[1]])
