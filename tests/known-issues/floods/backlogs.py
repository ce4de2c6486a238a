"""A turn's work grows with a backlog, and holds up other partitions' writes. The argument names the form.

consumers     Sixteen groups catch up on changes of 200 small edits each.
leases        A worker holds 1,024 timers of each of 600 partitions that have more.
revocations   Tokens are revoked while sixteen groups are behind in 150,000 partitions.

CONTROL=1: each change has one edit, no partition has more timers, or there is no feed.
"""

import re
import subprocess
import sys
import threading
import time

from loads import Bystanders, Stream, cpu_s
from rig import BINARY, CONTROL, Rig, at, part, put, run
from steps import Verdict, each, must

GROUPS = [f"g{it}" for it in range(16)]


def consumers() -> Verdict:
    with Rig(zones=1) as rig:
        must(rig, "keyspace", "create", "game")
        must(rig, "keyspace", "alter", "game", "--feed", ",".join(GROUPS))
        actions = [put("0", "1" * 1200)] if CONTROL else [put(str(it), 1) for it in range(200)]

        def fill(n: int) -> None:
            stream = Stream(rig, n)
            for _ in range(80):
                stream.batch("transact", [part(f"game/map-{it % 10 * 3 + n}", *actions) for it in range(50)])

        each(fill, rig.nodes)
        others = Bystanders(rig)
        each(lambda it: rig.cli("feed", "game", it, "--count", "12000"), GROUPS)
        failed, _, longest_s = others.stop()
        return failed > 0 or longest_s > 1.5, f"{failed} other writes failed, and the longest took {longest_s:.1f} s"


def leases() -> Verdict:
    partitions, batches = (750, 4) if CONTROL else (600, 5)
    with Rig(zones=1) as rig:
        actions, lent_at = [{"enqueue": {"queue": "forge", "payload": "sword"}}] * 250, [time.time()]

        def fill(n: int) -> None:
            stream = Stream(rig, n)
            for first in [*range(0, partitions // 3, 10)] * batches:
                stream.batch("transact", [part(f"local/map-{it * 3 + n}", *actions) for it in range(first, first + 10)])

        def work(n: int) -> None:
            stream, poll = Stream(rig, n), dict(keyspace="local", queue="forge", consumer=7, node=n, lease_ms=600_000, limit=1024)
            while True:
                if (given := stream.batch("feed", [poll])[0].get("feed", {})).get("timers"):
                    poll["receipt"], lent_at[0] = given["receipt"], time.time()

        each(fill, rig.nodes)
        began = lent_at[0] = time.time()
        for n in rig.nodes:
            threading.Thread(target=work, args=[n], daemon=True).start()
        while time.time() < min(lent_at[0] + 5, began + 60):
            time.sleep(0.5)
        others, before_s = Bystanders(rig), [cpu_s(rig, n) for n in rig.nodes]
        time.sleep(20)
        cores, (_, p90_s, _) = max(cpu_s(rig, n) - before_s[n] for n in rig.nodes) / 20, others.stop()
        return cores > 0.6 and p90_s > 0.05, f"beside a worker that only waited, a node used {cores:.2f} cores, and other writes' p90 was {p90_s:.3f} s"


def revocations() -> Verdict:
    with Rig(zones=1) as rig:
        must(rig, "keyspace", "create", "game")
        if not CONTROL:
            must(rig, "keyspace", "alter", "game", "--feed", ",".join(GROUPS))
        streams = [Stream(rig, n) for n in rig.nodes]
        for number in range(300):
            streams[number % 3].batch("put", [at(f"game/{number}-{it}", key="gold", value="1") for it in range(500)])
        tokens = [rig.must("token", "create", f"cheat-{it}", "--access", "read", *rig.secrets) for it in range(60)]
        shown = [subprocess.run([BINARY, "token", "show"], input=it, capture_output=True, text=True).stdout for it in tokens]
        time.sleep(15)
        others = Bystanders(rig)
        for it in shown:
            must(rig, "token", "revoke", re.findall(r"[0-9a-f]{9,}-[0-9a-f]{16}", it)[0])
        failed, p90_s, _ = others.stop()
        return failed > 0 or p90_s > 0.15, f"{failed} other writes failed, and their p90 was {p90_s:.3f} s"


run({"consumers": consumers, "leases": leases, "revocations": revocations}[sys.argv[1]])
