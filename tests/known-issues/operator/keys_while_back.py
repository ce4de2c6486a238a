"""A cluster is upgraded and goes back to $RELEASED. There its authority and signing.pub are replaced. n0 is upgraded again.
CONTROL=1 leaves out the first upgrade."""

import shutil
import subprocess

from drill import RELEASED, Drill
from rig import BINARY, CONTROL, run


def tie(rig: Drill, n: int) -> None:
    subprocess.run([BINARY, "disk", "tie", "--data", rig.data(n)], check=True, capture_output=True)


def roll(rig: Drill, binary: str) -> None:
    for n in rig.site:
        rig.stop(n)
        tie(rig, n)
        rig.binaries[n] = binary
        rig.start(n)
        assert rig.until_ready(n) and rig.until_whole(30)


def case() -> tuple[bool, str]:
    with Drill([[3]], binary=RELEASED) as rig:
        rig.put_surely(0, "local/ada")
        if not CONTROL:
            roll(rig, BINARY)
            roll(rig, RELEASED)
        current, old, new = (f"{rig.dir}/{it}" for it in ["secrets", "old", "new"])
        shutil.copytree(current, old)
        rig.must("certs", "init", "--secrets", new, "--topology", rig.dir + "/topology.toml")
        for files in [["ca.pem", "n{}.pem", "n{}.key"], ["signing.pub"]]:
            rig.stop(*rig.site)
            for n in rig.site:
                for it in files:
                    shutil.copy(f"{new}/{it.format(n)}", f"{rig.dir}/n{n}/secrets/")
                    shutil.copy(f"{new}/{it.format(n)}", current)
            if "signing.pub" in files:
                rig.token = rig.must("token", "create", "admin", "--access", "admin", "--secrets", new).strip()
            rig.start(*rig.site)
            assert rig.until_whole(30)
        rig.stop(0)
        tie(rig, 0)
        rig.binaries[0] = BINARY
        rig.start(0)
        if rig.until_ready(0, limit=15):
            return False, "the disk opens"
        assert "with other secrets" in rig.log(0)
        for secrets in [old, new]:
            rig.kill(0)
            shutil.copy(f"{secrets}/signing.pub", f"{rig.dir}/n0/secrets/")
            rig.start(0)
            assert rig.until_ready(0), "the remedy fails"
        assert "item" in rig.get(0, "local/ada")
        return True, "the sound disk opened only after a start with the earlier signing.pub"


run(case)
