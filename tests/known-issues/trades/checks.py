"""An operator's checks that say yes wrongly, or never. The argument names the case."""

import os
import sys
import time

import rig as rigging
from rig import CONTROL, Rig, at, put, reason, run
from steps import Verdict, must, until


def slow_zone() -> Verdict:
    """Every sync in one zone takes 2 s. CONTROL=1: none does."""
    with Rig(flags=["--no-follow"]) as rig:
        rig.txn(6, "local/ada", put("gold", 1))
        rig.pin("local/ada", 6)
        rig.set_rules(nodes={} if CONTROL else {n: {"disk_delay_us": 2_000_000} for n in rig.zones[2]})
        for _ in range(30):
            failure = reason(rig.call(6, "put", at("local/ada", key="gold", value="2"), ms=1000))
        passes = rig.until_whole(30)
        return passes and bool(failure), f"a write with a timeout of 1 s gives {failure}; status --check passes: {passes}"


def weak_directory() -> Verdict:
    """$RELEASED makes a keyspace that survives a zone, on zones of three, three and one. CONTROL=1: it makes none."""
    upgraded, rigging.BINARY = rigging.BINARY, os.environ["RELEASED"]
    rig = Rig()
    rig.zones[2], rig.nodes = [6], rig.nodes[:7]
    with rig:
        if not CONTROL:
            must(rig, "keyspace", "create", "thin", "--f-d", "0", "--f-z", "1")
        rig.kill(*rig.nodes)
        rigging.BINARY = upgraded
        rig.start(*rig.nodes)
        if rig.until_whole(30):
            return False, "status --check passes"
        (complaint,) = [line for line in must(rig, "status").splitlines() if "thin" in line and "directory" in line]
        return True, complaint


run(globals()[sys.argv[1]])
