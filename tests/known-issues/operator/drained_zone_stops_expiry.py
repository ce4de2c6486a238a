"""One of two zones is drained and stopped, but not removed. The other restarts. Its keys no longer expire.

With CONTROL=1 the drained zone is removed too.
"""

import time

from rig import CONTROL, Rig, main


def case():
    with Rig([[1, 1, 1]] * 2, directory_partitions=8) as rig:
        rig.put_surely(0, "local/p")
        rig.do("cluster", "drain", "z1", lines=1)
        if CONTROL:
            rig.do("cluster", "remove", "z1")
        rig.stop(3, 4, 5)
        time.sleep(3)
        rig.kill(0, 1, 2)
        rig.start(0, 1, 2)
        rig.put_surely(0, "local/p")
        assert rig.put(0, "local/p", key="brief", ttl_ms=2000)["applied"]
        time.sleep(45)
        rig.say(reply := rig.get(0, "local/p", key="brief"))
        assert "error" not in reply
        return "item" in reply, "after 45 s, a key with 2 s to live " + ("is still read" if "item" in reply else "has gone")


main(case)
