"""An operator vouches truly for a moved volume, and that run's confirmed writes are lost. A, B and C are n0, n1 and n2.

1. A stops. A copy of its volume starts on another host while C is cut off, and the operator vouches for it.
2. The copy and B confirm writes. Both stop.
3. A starts on its first host and volume, and C's links return. Later B starts too.

It passes if the partitions refuse. CONTROL=1: the copy starts again in step 3, and is vouched for again.
"""

import os
import subprocess
import time

from rig import CONTROL, Rig, put, run
from steps import Verdict, each, is_wrong, read


class Moving(Rig):
    is_away = False

    def node_command(self, n: int) -> list[str]:
        other_host = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && EDGEWARD_HOST_DATA=/dev/shm exec "$@"', "sh"]
        return (other_host if n == 0 and self.is_away else []) + super().node_command(n)


def test() -> Verdict:
    with Moving(zones=1) as rig:
        names = [f"local/p{i}" for i in range(6)]
        each(lambda it: rig.txn(int(it[-1]) % 3, it, put("gold", 1)), names)
        assert rig.until_whole()
        time.sleep(3)
        data = f"{rig.dir}/n0/data"
        rig.cut(2)
        rig.kill(0)
        os.rename(data, data + "-left")
        subprocess.run(["cp", "-a", data + "-left", data], check=True)
        rig.is_away = True
        rig.start(0)
        time.sleep(3)
        rig.say("vouch:", rig.cli("cluster", "vouch", "n0", via=[0]))
        if any(it.startswith("refused") for it in each(lambda it: read(rig, 1, it, "gold", 75), names).values()):
            assert not CONTROL
            return False, "the vouched run does not serve"
        each(lambda it: rig.txn(1, it, put("gold", 2)), names)
        rig.kill(0, 1)
        if not CONTROL:
            os.rename(data, data + "-moved")
            os.rename(data + "-left", data)
            rig.is_away = False
        rig.cut()
        rig.start(0)
        if CONTROL:
            time.sleep(3)
            rig.say("vouch:", rig.cli("cluster", "vouch", "n0", via=[0]))
        before = each(lambda it: read(rig, 2, it, "gold", 20), names)
        rig.say("B is down:", before)
        for it in names:
            if not before[it].startswith("refused"):
                rig.txn(2, it, put("later", 1))
        rig.start(1)
        time.sleep(10)
        after = each(lambda it: read(rig, 2, it, "gold", 10), names)
        rig.say("B is back:", after)
        rig.say("forks:", forks := rig.cli("forks", "list")[1])
        unkept = sum(is_wrong(after[it], "2") and it not in forks for it in names)
        stale = [sum(is_wrong(it, "2") for it in seen.values()) for seen in (before, after)]
        figures = f"{stale[0]} lack a confirmed write while B is down, {stale[1]} once it is back, and {unkept} have no fork"
        return any(stale), f"of {len(names)} partitions, {figures}"


run(test)
