"""$RELEASED founded an earlier cluster of one zone of FIRST nodes, and then today's from the same file, which grew to three zones of three,
and was upgraded. The founders then start on their volumes of the earlier cluster. All their keepers are up and sound.
CONTROL=1: the earlier cluster had grown too. FINALIZE=1 raises the level first. Unless PAUSE=0, the others pause for under a second
as the founders start. A founder that exits is started once more, as a service manager would."""

import contextlib
import glob
import os
import random
import shutil
import tempfile
import time

from rig import BINARY, CONTROL, Rig, each, main, tally

OLD = os.environ.get("RELEASED", "edgeward-559070fa")
FIRST = int(os.environ.get("FIRST", 3))


def power_off(rig: Rig, *nodes: int) -> None:
    """Kills the nodes, and removes the seals that they keep in their host's memory."""
    held = set()
    for n in nodes:
        for it in glob.glob(f"/proc/{rig.procs[n].pid}/fd/*"):
            with contextlib.suppress(OSError):
                held.add(os.readlink(it))
    rig.kill(*nodes)
    for it in held:
        if (
            it.startswith("/dev/shm/")
            and not it.startswith(rig.dir)
            and os.path.isfile(it)
        ):
            os.remove(it)


def grow(rig: Rig) -> None:
    for n in range(FIRST, 9):
        z = n // 3
        new = (
            [
                "--zone",
                f"z{z}",
                "--round-trip-ms",
                ",".join(f"z{o}=20" for o in range(z)),
            ]
            if n % 3 == 0
            else []
        )
        assert rig.join(n, f"z{z}-s0", *new) and rig.until_ready(n)
    assert rig.until_whole()


def case() -> tuple[bool, str]:
    founders, kept = (
        list(range(FIRST)),
        tempfile.mkdtemp(dir=os.environ.get("DRILL_DIR")),
    )
    names = [f"game/p{i}" for i in range(30)]
    try:
        with Rig([[FIRST]], binary=OLD) as rig:
            rig.do("keyspace", "create", "game", "--f-d", FIRST // 2)
            for _ in range(5):
                each(lambda p: rig.put_surely(0, p, value="earlier"), names)
            if CONTROL:
                grow(rig)
            time.sleep(2)
            power_off(rig, *rig.site)
            for n in founders:
                shutil.move(rig.data(n), f"{kept}/{n}")
        random.seed(SEED)  # The same addresses, and so the same file.
        with Rig([[FIRST]], binary=OLD) as rig:
            grow(rig)
            rig.do(
                "keyspace",
                "create",
                "game",
                "--f-d",
                1,
                "--f-z",
                os.environ.get("FZ", 1),
            )
            rig.binary = BINARY
            for n in list(rig.site):
                rig.stop(n), rig.start(n)
                assert rig.until_ready(n)
            assert rig.until_whole()
            os.environ.get("FINALIZE") and rig.do("cluster", "finalize")
            each(lambda p: rig.put_surely(0, p, value="today"), names)
            time.sleep(2)
            power_off(rig, *founders)
            for n in founders:
                rig.wipe(n)
                shutil.move(f"{kept}/{n}", rig.data(n))
            others = [
                n
                for n in rig.site
                if n not in founders and os.environ.get("PAUSE", "1") == "1"
            ]
            rig.pause(*others)
            rig.start(*founders)
            time.sleep(0.3)
            if others:
                early = each(lambda p: rig.get(0, p, ms=200), names)
                rig.say(
                    "while the others pause:",
                    tally(early),
                    {it.get("item", {}).get("value") for it in early},
                )
            rig.resume(*others)
            wrong = (
                sum(it.get("item", {}).get("value") == "earlier" for it in early)
                if others
                else 0
            )
            for wait in (2, 5):
                rig.start(
                    *[
                        n
                        for n in founders
                        if rig.procs[n].poll() is not None and wait == 5
                    ]
                )
                time.sleep(wait)
                for via in (0, 4):
                    replies = each(lambda p: rig.get(via, p), names)
                    values = [
                        it["error"]["reason"]
                        if "error" in it
                        else it.get("item", {}).get("value", "absent")
                        for it in replies
                    ]
                    rig.say(
                        f"through n{via}:", {it: values.count(it) for it in set(values)}
                    )
                    wrong += values.count("earlier") + values.count("absent")
            rig.show("status", "--check", via=[4], lines=4)
            return (
                wrong > 0,
                f"{wrong} wrong reads; the founders' exit codes: {[rig.procs[n].poll() for n in founders]}",
            )
    finally:
        shutil.rmtree(kept)


SEED = time.time()
random.seed(SEED)
main(case)
