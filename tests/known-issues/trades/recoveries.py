"""What `lost` gets wrong. The argument names the case. CONTROL=1 leaves its trigger out."""

import glob
import pathlib
import sys

from rig import CONTROL, Rig, put, run


def back_up(rig: Rig) -> str:
    code, text = rig.cli("backup", "create", "local", "--to", f"{rig.dir}/backups")
    assert code == 0, text
    return glob.glob(f"{rig.dir}/backups/local-*")[0]


def lose_last_zone(rig: Rig) -> str:
    """Returns a backup of the partition that went with it."""
    rig.txn(rig.nodes[-1], "local/ada", put("gold", 1))
    backup = back_up(rig)
    rig.kill(*rig.zones[-1])
    return backup


def silent_host() -> tuple[bool, str]:
    """Nodes 6 and 7 share a host, so their silence is one failure."""
    with Rig(size=4) as rig:
        file = pathlib.Path(rig.dir, "hosts.toml")
        text = pathlib.Path(rig.dir, "topology.toml").read_text()
        file.write_text(text.replace("id = 6,", 'id = 6, host = "both",').replace("id = 7,", 'id = 7, host = "both",'))
        code, text = rig.cli("cluster", "apply", str(file))
        assert code == 0 and rig.until_whole(), text
        backup = lose_last_zone(rig)
        rig.kill(*([6] if CONTROL else [6, 7]))
        code, text = rig.cli("lost", "list", "z2", "--from", backup, limit=100)
        is_stopped = "n6, n7 of zone z1 do not answer" in text
        assert is_stopped or (code == 0 and "local/ada" in text), text
        return is_stopped, text.splitlines()[-1]


run({"silent-host": silent_host}[sys.argv[1]])
