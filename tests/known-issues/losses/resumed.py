"""A node that is resumed from an image of its memory votes before it has asked its keepers, who know better.

A, B and C are n0, n1 and n2, and the argument is the number of zones. Only C is cut off. A is saved, and confirms writes with B for 3 s. B dies, A is
resumed from the image, and C's links return. A's links to other zones return 0.3 s later. Its clients write at once.
It passes if they are refused.
CONTROL=1: A is only paused.
"""

import sys
import time

from image import Image
from rig import CONTROL, Rig, add, get, got, new_id, part, put, reason, run
from steps import Verdict, each, is_wrong, log


def test() -> Verdict:
    with Rig(zones=int(sys.argv[1]), flags=["--no-follow"]) as rig:
        names = [f"local/p{i}" for i in range(6)]
        each(lambda it: rig.txn(0, it, put("gold", 1)), names)
        assert rig.until_whole()
        each(lambda it: rig.txn(1, it, put("gold", 1)), names)
        links = {it: rig.link(0) for it in names}
        for name, link in links.items():
            assert link.call("transact", dict(part(name, get("gold")), request_id=new_id()))["leader"] == 0
        time.sleep(1)
        rig.cut(2)
        time.sleep(0.05)
        image = Image(rig.procs[0].pid, f"{rig.dir}/n0/data")
        for _ in range(3):
            each(lambda it: rig.txn(1, it, put("gold", 2)), names)
            time.sleep(1)
        far = [{"node": n} for n in rig.nodes[3:]]
        slow = [{"from": far, "to": [{"node": 0}]}, {"from": [{"node": 0}], "to": far}] if far else []
        rig.set_rules(cuts=rig.rules["cuts"] + slow)
        time.sleep(0.1)
        rig.pause(0)
        rig.kill(1)
        time.sleep(0.2)
        if not CONTROL:
            image.resume()
        rig.set_rules(cuts=slow)
        time.sleep(0.05)
        rig.resume(0)
        time.sleep(0.005)
        for name, link in links.items():
            link.send("transact", dict(part(name, add("gold", 10), get("gold")), request_id=new_id()), 8000)
        time.sleep(0.3)
        rig.cut()
        replies = {name: link.reply() for name, link in links.items()}
        seen = {name: f"refused ({reason(it)})" if "error" in it else got(it)[0] for name, it in replies.items()}
        rig.say("adding 10 to the confirmed 2 gives", seen)
        time.sleep(3)
        rig.say("A's exit code:", rig.procs[0].poll(), log(rig, 0)[-400:])
        assert rig.procs[0].poll() in (None, 1), "the image did not resume"
        assert not CONTROL or set(seen.values()) == {"12"}
        wrong = sum(is_wrong(it, "12") for it in seen.values())
        return wrong > 0, f"{wrong} of {len(names)} partitions confirmed a write on top of a state that lacks confirmed ones"


run(test)
