"""A sound node reboots while its peers are out of reach. `cluster vouch` no longer ends its wait. CONTROL=1 runs $RELEASED."""

import time

from drill import RELEASED, Drill
from rig import BINARY, CONTROL, run


def story() -> tuple[bool, str]:
    with Drill([[1, 1, 1]], binary=RELEASED if CONTROL else BINARY, hosts={n: f"h{n}" for n in range(3)}) as rig:
        rig.do("keyspace", "create", "solo", "--f-d", "0")
        rig.put_surely(0, "solo/p")
        time.sleep(2)
        rig.power_off(0, 1, 2)
        rig.start(0)
        time.sleep(6)
        rig.show("status")
        code = rig.show("cluster", "vouch", "n0")
        time.sleep(4)
        reply = rig.get(0, "solo/p")
        return code != 0 and "error" in reply, f"vouch exited {code}; read: {reply}"


run(story)
