"""An operator's checks that say yes wrongly, or never. The argument names the case."""

import os
import sys

import rig as rigging
from rig import CONTROL, Rig, run
from steps import Verdict, must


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
