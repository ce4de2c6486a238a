"""What the loss of z2 takes, although no command says so. The argument names the case."""

import os
import shutil
import signal
import sys
import time

import rig as rigging
from rig import CONTROL, Rig, at, new_id, put, reason, run
from steps import Verdict, back_up, must, until

GIVE_UP = ["lost", "restore", "z2", "--keyspace", "game", "--confirm", "z2"]


def issue(rig: Rig) -> str:
    body = dict(request_id=new_id(), zone="z2", keyspace="game", prefix="m", lifetime_ms=3_600_000, actions=[put("gold", 1)])
    return rig.surely(6, "issue-partition", body)["partition"]


def retire(rig: Rig, *names: str) -> None:
    for name in names:
        must(rig, "del", f"game/{name}", "--all")
    until(lambda: not any(name in must(rig, "ls", "game") for name in names), 120)


def reused_name() -> Verdict:
    """Names retire in z0, and are made anew in z2. It goes with the directory, but a copy of each entry is left.
    CONTROL=1 leaves their first use out."""
    with Rig() as rig:
        rig.keyspace("game", result_ttl_ms=5000)
        names = [f"cart{n:02}" for n in range(12)]
        if not CONTROL:
            for name in names:
                rig.txn(0, f"game/{name}", put("gold", 0))
            retire(rig, *names)
            time.sleep(10)
        rig.txn(6, "game/saved", put("gold", 1))
        backups = [f"--from={back_up(rig, it)}" for it in ("game", "local", "regional")]
        for name in names:
            rig.txn(6, f"game/{name}", put("gold", 1))
        time.sleep(3)
        assert rig.until_whole()
        rig.kill(4, 5, 6, 7, 8)
        for n in (4, 5):
            shutil.rmtree(f"{rig.dir}/n{n}/data")
        rig.start(4, 5)
        time.sleep(6)
        code, said = rig.cli(*GIVE_UP, *backups, limit=90)
        if code != 0:
            said = must(rig, *GIVE_UP, *backups, "--empty-if-missing")
        silent = [it for it in names if it not in said and rig.value(0, f"game/{it}", "gold") is None]
        return bool(silent), f"without --empty-if-missing it exited with {code}, and {len(silent)} of 12 are empty and unnamed"


def revived_abroad() -> Verdict:
    """A match of z2 retires in z1, and a restore brings it back in z2. CONTROL=1 has it retire in z2."""
    with Rig(flags=["--no-follow"]) as rig:
        rig.keyspace("game", result_ttl_ms=5000)
        name = issue(rig)
        backup = back_up(rig, "game")
        rig.pin(f"game/{name}", 6 if CONTROL else 3)
        retire(rig, name)
        must(rig, "restore", backup, "--at", "s6")
        rig.txn(6, f"game/{name}", put("gold", 2))
        time.sleep(5)
        rig.kill(6, 7, 8)
        said = must(rig, *GIVE_UP, "--from", backup)
        answer = rig.call(0, "get", at(f"game/{name}", key="gold"))
        assert reason(answer) in (None, "finished"), answer
        return reason(answer) == "finished", f"the live match is {'named' if name in said else 'not named'}, and answers {answer}"


def later_backup() -> Verdict:
    """z2 is given up with a backup that lacks a match. A newer one restores it, and z2 returns. CONTROL=1 leaves that restore out."""
    with Rig() as rig:
        rig.keyspace("game")
        old = issue(rig)
        older = back_up(rig, "game")
        name = issue(rig)
        newer = back_up(rig, "game")
        rig.txn(6, f"game/{name}", put("gold", 2))
        rig.kill(6, 7, 8)
        must(rig, *GIVE_UP, "--from", older)
        if not CONTROL:
            code, said = rig.cli("restore", newer, "--at", "s0", "--accept-loss")
            assert code in (0, 3, 4), said
        rig.start(6, 7, 8)
        until(lambda: old in rig.cli("forks", "list")[1])
        time.sleep(10)
        answers = [rig.call(n, "get", at(f"game/{name}", key="gold")) for n in (6, 7, 8)]
        is_kept = name in must(rig, "forks", "list")
        return not is_kept, f"its write of 2 is in {'a' if is_kept else 'no'} fork, and z2 answers {answers}"


def roll(rig: Rig, binary: str) -> None:
    rigging.BINARY = binary
    for n in range(3):
        rig.kill(n, n + 3, n + 6, how=signal.SIGTERM)
        rig.start(n, n + 3, n + 6)
        time.sleep(3)


def has_fork(rig: Rig) -> bool:
    for n in (6, 7, 8):
        rig.call(n, "get", at("game/ada", key="gold"))
    return "game/ada" in must(rig, "forks", "list")


def forks_going_back() -> Verdict:
    """z2 is given up before `finalize`, and returns. All nodes go back to $RELEASED, and forward again.
    CONTROL=1: they only restart."""
    upgraded, rigging.BINARY = rigging.BINARY, os.environ["RELEASED"]
    with Rig() as rig:
        roll(rig, upgraded)
        assert rig.until_whole()
        rig.keyspace("game")
        rig.txn(6, "game/ada", put("gold", 1))
        backup = back_up(rig, "game")
        rig.txn(6, "game/ada", put("gold", 2))
        rig.kill(6, 7, 8)
        must(rig, *GIVE_UP, "--from", backup)
        rig.start(6, 7, 8)
        time.sleep(5)
        until(lambda: has_fork(rig))
        roll(rig, upgraded if CONTROL else os.environ["RELEASED"])
        rig.say("after going back, a fork is listed:", has_fork(rig))
        roll(rig, upgraded)
        is_kept = has_fork(rig)
        return not is_kept, f"the fork is {'kept' if is_kept else 'gone, unsaved'}"


run(globals()[sys.argv[1]])
