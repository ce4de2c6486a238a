"""Steps that several cases share."""

import glob
import json
import os
import shutil
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from rig import Rig, at, reason

# Whether the bug showed, and what was seen.
Verdict = tuple[bool, str]
Item = TypeVar("Item")
Result = TypeVar("Result")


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


def each(work: Callable[[Item], Result], items: Sequence[Item], at_once: int = 32) -> dict[Item, Result]:
    with ThreadPoolExecutor(at_once) as pool:
        return dict(zip(items, pool.map(work, items)))


def cut_power(rig: Rig, *nodes: int) -> None:
    """Kills the nodes, and empties their hosts' memory."""
    files = {os.path.realpath(it) for n in nodes for it in glob.glob(f"/proc/{rig.procs[n].pid}/fd/*")}
    rig.kill(*nodes)
    for it in files:
        if it.startswith("/dev/shm/edgeward-"):
            os.remove(it)


def wipe(rig: Rig, n: int) -> None:
    """Starts the node again on an empty disk."""
    cut_power(rig, n)
    shutil.rmtree(f"{rig.dir}/n{n}/data")
    rig.start(n)


def read(rig: Rig, n: int, name: str, key: str, limit_s: float) -> str:
    """The value, "nothing", or "refused (why)"."""
    end = time.time() + limit_s
    while "error" in (reply := rig.call(n, "get", at(name, key=key), ms=2000)) and time.time() < end:
        time.sleep(0.2)
    return f"refused ({reason(reply)})" if "error" in reply else reply.get("item", {}).get("value", "nothing")


def is_wrong(seen: str, right: str) -> bool:
    return seen != right and not seen.startswith("refused")


def log(rig: Rig, n: int) -> str:
    with open(f"{rig.dir}/n{n}/log", errors="replace") as file:
        return file.read()
