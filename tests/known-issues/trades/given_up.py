"""What the loss of z2 takes, although no command says so. The argument names the case."""

import sys
import time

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


run(globals()[sys.argv[1]])
