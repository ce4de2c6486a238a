#!/usr/bin/env python3
"""A client that reaches only its seeds stays on the first, although that node is cut off from its peers.

Each of three nodes is a seed under another name, and the nodes' own addresses lead to a closed port.
CONTROL=1 cuts off the last seed's node instead.
"""

import json
import socket
import subprocess
import time

from drill import Drill
from rig import CONTROL, run

SITE = "s1"


def can_write(rig: Drill, nodes: list[int]) -> bool:
    """Whether any of eight writes succeeds, from a new Rust client with these seeds."""
    seeds = {f"store{n}.test:7400": rig.address(n) for n in nodes}
    env = rig.environment() | {"EDGEWARD_ADDRESS": ",".join(seeds)}
    steps = [{"kind": "add", "key": "gold", "number": 1, "width": 0}]
    order = {"site": SITE, "timeout_ms": 5000, "at": ["local", "ada"], "do": "write", "id": None, "at_least": None, "steps": steps}
    with socket.socket() as closed:
        closed.bind((rig.host, 0))
        routes = seeds | {rig.address(n): f"{rig.host}:{closed.getsockname()[1]}" for n in rig.site}
        command = [rig.binary, "lab", "driver", json.dumps(routes), SITE]
        with subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
            assert driver.stdout
            for n in range(8):
                print(json.dumps({"n": n, **order}), file=driver.stdin, flush=True)
                if not (failure := json.loads(driver.stdout.readline()).get("failure")):
                    return True
                rig.say(failure)
    return False


def case() -> tuple[bool, str]:
    with Drill([[1, 1, 1]]) as rig:
        assert can_write(rig, [0, 1, 2]), "no first write"
        rig.cut(2 if CONTROL else 0)
        time.sleep(3)
        assert can_write(rig, [1]), "the second seed does not serve either"
        if can_write(rig, [0, 1, 2]):
            return False, "the client is served"
        return True, "8 writes in a row failed beside two sound seeds"


run(case)
