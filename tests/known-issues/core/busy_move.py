"""Moves large partitions that are being written. There is no fault, and the nodes have their default settings.

With CONTROL=1 the same writers send small values."""

import os
import threading
import time

from rig import CONTROL, Rig, run

MEGABYTES, VALUE, WRITERS, MOVES = 80, 100 if CONTROL else 50_000, 8, 3


def move(rig, name):
    """Returns how many elections the move took, the slowest write, and how many writes failed."""
    for i in range(2 * MEGABYTES):
        assert rig.put_surely(0, f"local/{name}", f"old{i}", os.urandom(250_000).hex())
    done, waits, failures = threading.Event(), [], []

    def write(number):
        while not done.wait(0.05):
            began = time.time()
            status, reply = rig.http(0, "PUT", f"/v1/kv/local/{name}/new{number}", os.urandom(VALUE // 2).hex())
            waits.append(time.time() - began)
            failures.extend([reply] * (status != 200))

    before = rig.locate(0, f"local/{name}")["ballot"]["round"]
    threads = [threading.Thread(target=write, args=(n,), daemon=True) for n in range(WRITERS)]
    for it in threads:
        it.start()
    began = time.time()
    status, reply = rig.call(0, "move", 40_000, keyspace="local", partition=name, site="z1-s0")
    took = time.time() - began
    done.set()
    for it in threads:
        it.join()
    place = rig.locate(0, f"local/{name}")
    rig.say(
        f"{name}: status {status} in {took:.1f} s, {len(waits) * VALUE / 1e6:.0f} MB written meanwhile,",
        f"slowest write {max(waits):.1f} s,",
        [it["cause"] for it in place["moves"]],
    )
    return place["ballot"]["round"] - before, max(waits), len(failures)


def scene():
    with Rig([[1, 1, 1]] * 3) as rig:
        elections, waits, failures = zip(*(move(rig, f"p{i}") for i in range(MOVES)))
        spoiled = sum(it > 0 for it in elections)
        return spoiled >= 2, (
            f"{spoiled} of {MOVES} planned moves needed an election; slowest write {max(waits):.1f} s; {sum(failures)} writes failed"
        )


run(scene)
