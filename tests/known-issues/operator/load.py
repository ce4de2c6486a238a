"""Load on counters, and a checker of what the clients saw.

Each write adds 1 to a counter under a request ID, and is retried until it is answered. So each sum must be given once,
sums and reads must follow real time, and the last read must count every confirmed write and no refused one.
"""

import bisect
import collections
import itertools
import random
import threading
import time

from drill import each
from rig import at


class Load:
    def __init__(self, rig, keyspaces=("local", "regional"), count=40, threads=8, pause=0.05, trades=True, moves=True):
        self.rig, self.keyspaces, self.pause, self.on, self.trades, self.moves = rig, keyspaces, pause, True, trades, moves
        self.names = [f"{it}/p{i}" for it in keyspaces for i in range(count)]
        self.seen, self.unknown = collections.defaultdict(list), collections.Counter()
        self.errors, self.ids = [], itertools.count()
        each(self.add, self.names)
        self.threads = [threading.Thread(target=self.run, daemon=True) for _ in range(threads)]
        for it in self.threads:
            it.start()

    def node(self):
        return random.choice([n for n in list(self.rig.procs) if n not in self.rig.paused] or [0])

    def ask(self, method, name, **fields):
        node = self.node()
        reply = self.rig.call(node, method, at(name, **fields) if name else fields, ms=2000)
        if not isinstance(reply, dict):
            reply = {"error": {"reason": "text", "fate": "unknown", "message": reply}}
        if error := reply.get("error"):
            self.errors.append(
                (time.time() - self.rig.began, node, method, name, error.get("fate", "unknown"), error["reason"], error["message"])
            )
        return reply

    def write(self, method, name, names, **fields):
        began, doubt = time.time(), False
        request_id = f"{int(began * 1000)}-{next(self.ids)}"
        for _ in range(4):
            reply = self.ask(method, name, request_id=request_id, **fields)
            if "error" not in reply:
                if method == "issue-partition":
                    names, reply = [fields["keyspace"] + "/" + reply["partition"]], reply["write"]
                for it, result in zip(names, reply["results"]):
                    self.seen[it].append((began, time.time(), "add", int(result["sum"])))
                return names
            fate = reply["error"].get("fate", "unknown")
            doubt |= fate == "unknown"
            if fate == "refused":
                break
            time.sleep(0.1)
        self.unknown.update(names if doubt else [])
        return []

    ADD = [{"add": {"key": "c", "delta": 1}}]

    def add(self, name):
        return self.write("transact", name, [name], actions=self.ADD)

    def read(self, name):
        began = time.time()
        reply = self.ask("get", name, key="c")
        if "error" in reply and reply["error"]["reason"] not in ("no_such_partition", "finished"):
            return False
        self.seen[name].append((began, time.time(), "get", int(reply.get("item", {}).get("value", 0))))
        return True

    def run(self):
        while self.on:
            name, dice, keyspace = random.choice(self.names), random.random(), random.choice(self.keyspaces)
            node = self.node()
            site, zone = self.rig.site[node], next(z for z, nodes in enumerate(self.rig.zones) if node in nodes)
            if dice < 0.03:
                self.names += self.add(f"{keyspace}/new{next(self.ids)}")
            elif dice < 0.06:
                self.names += self.write(
                    "issue-partition", None, [], keyspace=keyspace, zone=f"z{zone}", lifetime_ms=3_600_000, actions=self.ADD
                )
            elif dice < 0.10 and self.moves:
                self.ask("move", name, site=site)
            elif dice < 0.11 and self.moves:
                self.ask("pin", name, **random.choice([{}, {"site": site}]))
            elif dice < 0.18 and self.trades:
                pair = random.sample(self.names, 2)
                parts = [dict(zip(["keyspace", "partition"], it.split("/", 1)), actions=self.ADD) for it in pair]
                self.write("trade", None, pair, parts=parts)
            elif dice < 0.65:
                self.add(name)
            else:
                self.read(name)
            time.sleep(self.pause)

    def stop(self):
        self.on = False
        for it in self.threads:
            it.join()

    def summary(self, since=0):
        return collections.Counter(
            (it[2], it[4], it[5], it[6][:90] if it[4] == "refused" else "")
            for it in self.errors
            if it[0] >= since and it[5] not in ("no_answer", "pinned")
        )

    def check(self, limit=40):
        """Stops, reads everything, and returns what is wrong."""
        self.stop()
        left, end = list(self.names), time.time() + limit
        while left and time.time() < end:
            left = [it for it, ok in zip(left, each(lambda it: self.add(it) and self.read(it), left)) if not ok]
        last = {it[3]: it for it in self.errors}
        wrong = [f"{it} still refuses: {last.get(it)}" for it in left]
        for name, seen in self.seen.items():
            sums = [it[3] for it in seen if it[2] == "add"]
            if len(set(sums)) != len(sums):
                wrong.append(f"{name}: two writes got one sum")
            if max(it[3] for it in seen) > len(sums) + self.unknown[name]:
                wrong.append(f"{name}: more writes applied than may have")
            ended = sorted(seen, key=lambda it: it[1])
            ends, most = [it[1] for it in ended], list(itertools.accumulate((it[3] for it in ended), max))
            for began, _, kind, value in seen:
                before = bisect.bisect_left(ends, began)
                if before and value < most[before - 1] + (kind == "add"):
                    wrong.append(f"{name}: {kind} gave {value} after {most[before - 1]}, at {began - self.rig.began:.1f} s")
                    break
        self.rig.say(f"{sum(map(len, self.seen.values()))} answers on {len(self.seen)} partitions; wrong: {len(wrong)}", *wrong[:8])
        return wrong
