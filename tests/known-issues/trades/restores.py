"""Restores that double a traded item, and neither ask nor say so. The argument names the case.
CONTROL=1 leaves the trade out."""

import glob
import shutil
import signal
import subprocess
import sys
import time

from rig import BINARY, CONTROL, Rig, at, delete, new_id, part, put, run
from steps import Verdict, back_up, must, until


def give(rig: Rig, giver: str, taker: str) -> None:
    if not CONTROL:
        rig.surely(0, "trade", dict(request_id=new_id(), parts=[part(giver, delete("sword")), part(taker, put("sword", "rare"))]))


def judge(rig: Rig, code: int, *names: str) -> Verdict:
    owners = [name for name in names if rig.value(0, name, "sword")]
    return code == 0 and len(owners) > 1, f"the restore exited with {code}, and the sword is in {owners}"


def retired_giver() -> Verdict:
    """In a copy, the giver is deleted and retires. The backup is then restored there again."""
    with Rig(zones=1) as rig:
        rig.keyspace("copy", result_ttl_ms=5000)
        rig.txn(0, "local/ada", put("sword", "rare"))
        restore = ["restore", back_up(rig), "--into", "copy"]
        must(rig, *restore)
        give(rig, "copy/ada", "copy/zed")
        must(rig, "del", "copy/ada", "--all")
        until(lambda: "ada" not in must(rig, "ls", "copy") and rig.cli("where", "copy/ada")[0] != 0, 200)
        code, said = rig.cli(*restore, "--label", "again")
        rig.say(said)
        return judge(rig, code, "copy/ada", "copy/zed")


def trade_meanwhile() -> Verdict:
    """The restore has compared all partitions, and has yet to close the last, which trades with a new name."""
    with Rig(zones=1) as rig:
        names = [f"local/p{n:03}" for n in range(200)]
        for name in names:
            rig.txn(0, name, put("sword", "rare"))
        backup = back_up(rig)
        connection = ["--address", f"{rig.host}:15000", "--ca", f"{rig.dir}/secrets/ca.pem", "--token", rig.token]
        restoring = subprocess.Popen([BINARY, "restore", backup, "--overwrite", "--parallel", "1", "--rate", "1", *connection])
        try:
            until(lambda: any("restore partition" in open(f"{rig.dir}/n{n}/log").read() for n in rig.nodes))
            restoring.send_signal(signal.SIGSTOP)
            giver = next(it for it in reversed(names) if "item" in rig.call(0, "get", at(it, key="sword"), ms=500))
            give(rig, giver, "local/zed")
            restoring.send_signal(signal.SIGCONT)
            return judge(rig, restoring.wait(), giver, "local/zed")
        finally:
            restoring.kill()


def lagging_salvage() -> Verdict:
    """The giver's last replica has missed a trade that has long finished."""
    with Rig(flags=["--no-follow"]) as rig:
        rig.txn(6, "local/ada", put("sword", "rare"))
        rig.txn(0, "local/bob", put("gold", 1))
        assert rig.until_whole()
        rig.kill(8)
        give(rig, "local/ada", "local/bob")
        time.sleep(10)
        rig.kill(6, 7)
        for n in (6, 7):
            shutil.rmtree(f"{rig.dir}/n{n}/data")
        rig.start(6, 7, 8)
        until(lambda: "ada" in rig.cli("lost", "list", "z2", "--keyspace", "local")[1])
        said = must(rig, "lost", "salvage", "z2", "--keyspace", "local", "--to", f"{rig.dir}/salvage")
        (salvage,) = glob.glob(f"{rig.dir}/salvage/*")
        code, more = rig.cli("lost", "restore", "z2", "--keyspace", "local", "--confirm", "z2", "--from", salvage, limit=120)
        rig.say(said, more)
        shows, verdict = judge(rig, code, "local/ada", "local/bob")
        return shows and "bob" not in said + more, verdict


run(globals()[sys.argv[1]])
