"""A node opens its full disk again and again. Once it has room, it never comes back beside a dead mate.

It needs root, to mount that disk. CONTROL=1: the room comes back after four openings.
"""

import os
import subprocess
import time

from rig import CONTROL, Rig, at, put, run
from steps import Verdict, log, read


class SmallDisk(Rig):
    def found(self) -> None:
        self.small = f"{self.dir}/n1/data"
        os.makedirs(self.small)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256M", "none", self.small], check=True)
        super().found()

    def __exit__(self, *_: object) -> None:
        self.kill(*list(self.procs))
        subprocess.run(["umount", self.small], check=False)
        super().__exit__()


def test() -> Verdict:
    with SmallDisk(zones=1, flags=["--min-free-mb", "1"]) as rig:
        rig.txn(0, "local/ada", put("k", "v"))
        time.sleep(2)
        filler, space = f"{rig.small}/filler", os.statvfs(rig.small)
        subprocess.run(["fallocate", "-l", str(space.f_bavail * space.f_frsize - (400 << 10)), filler], check=True)

        def futile_runs() -> int:
            return log(rig, 1).rpartition("phase=Serving")[2].count("opened the disk")

        end = time.time() + 100
        while (log(rig, 1).count("opened the disk") < 5 if CONTROL else futile_runs() < 18) and time.time() < end:
            rig.call(0, "put", at("local/ada", key="large", value="x" * 200_000), 500)
            time.sleep(0.02)
        assert "the disk is full" in log(rig, 1) and time.time() < end, "the disk was opened too seldom"
        rig.kill(2)
        time.sleep(0.5)
        os.remove(filler)
        seen = read(rig, 0, "local/ada", "k", 40)
        return seen != "v", f"40 s after the room came back, a read gives {seen}"


run(test)
