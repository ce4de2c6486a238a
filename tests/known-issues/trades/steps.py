"""Steps that several cases share."""

import json
import time
from collections.abc import Callable

from rig import Rig

# Whether the bug showed, and what was seen.
Verdict = tuple[bool, str]


def must(rig: Rig, *words: str) -> str:
    code, said = rig.cli(*words, "--timeout", "60s", limit=120)
    assert code == 0, (words, code, said)
    return said


def back_up(rig: Rig, keyspace: str = "local") -> str:
    said = must(rig, "backup", "create", keyspace, "--to", f"{rig.dir}/backups", "--json")
    return json.JSONDecoder().raw_decode(said, said.index("{"))[0]["backup"]


def until(has_happened: Callable[[], bool], limit_s: float = 60) -> None:
    end = time.time() + limit_s
    while not has_happened():
        assert time.time() < end, "what the case waits for did not happen"
        time.sleep(0.05)
