"""A node that refuses a disk of a later level rewrites a file there. CONTROL=1: it is not started."""

import pathlib
import signal

from rig import CONTROL, Rig, put, run


def refused_level() -> tuple[bool, str]:
    with Rig(zones=1, flags=["--pretend-level", "6"]) as rig:
        code, text = rig.cli("cluster", "finalize")
        assert code == 0 and "level 6" in text, text
        rig.txn(0, "local/ada", put("gold", 1))
        rig.kill(0, how=signal.SIGTERM)
        note = pathlib.Path(rig.dir, "n0/data/disk/sealed")
        before = note.read_bytes()
        if not CONTROL:
            rig.flags.clear()
            rig.start(0)
            assert rig.procs[0].wait(30) == 1
            assert "level 6" in pathlib.Path(rig.dir, "n0/log").read_text().splitlines()[-1]
        is_changed = note.read_bytes() != before
        return is_changed, f"the file `sealed` was {'rewritten' if is_changed else 'left alone'}"


run(refused_level)
