"""The SDK's driver in the conformance suite. crates/lab/src/sdks/orders.rs describes the orders."""

import json
import os
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import edgeward
from edgeward import Client, EdgewardError, Item, Partition, WriteResponse

Json = dict[str, Any]
OUTPUT = threading.Lock()


def text(data: bytes) -> str:
    return data.decode(errors="replace")


def item(it: Item) -> Json:
    return {"key": text(it.key), "value": text(it.value), "version": it.version}


def lookup(found: Item | None) -> Json:
    return {"found": found is not None, "item": item(found or Item())}


def actions(steps: list[Json]) -> list[edgeward.Action]:
    kinds: dict[str, Callable[[Json], edgeward.Action]] = {
        "put": lambda it: edgeward.put(it["key"], str(it["number"]).rjust(it["width"], "0")),
        "delete": lambda it: edgeward.delete(it["key"]),
        "add": lambda it: edgeward.add(it["key"], it["number"]),
        "enqueue": lambda it: edgeward.enqueue(it["key"], it["key"], delay=it["number"] / 1000),
        "get": lambda it: edgeward.get(it["key"]),
    }
    return [kinds[step["kind"]](step) for step in steps]


def written(response: WriteResponse) -> Json:
    results = [
        lookup(it.got.item) if it.got else {"found": bool(it.existed), "sum": it.sum or 0} for it in response.results
    ]
    return {"version": response.version, "failed_condition": response.failed_condition, "results": results}


def failed(error: Exception, birth_zone: str | None = None) -> Json:
    failure = {"fate": "unknown", "message": str(error), "birth_zone": birth_zone}
    if isinstance(error, EdgewardError):
        failure |= {"fate": error.fate, "request_id": error.request_id}
    elif isinstance(error, UnicodeError):
        failure["fate"] = "refused"
    return {"failure": failure}


class Order:
    """Each kind of order has a method of its name."""

    def __init__(self, client: Client, fields: Json) -> None:
        self.client, self.fields, self.limit = client, fields, fields["timeout_ms"] / 1000
        self.at, self.id = client.partition(*fields["at"]), fields.get("id") or ""
        self.when = [edgeward.integer_is(it["key"], ">=", it["number"]) for it in [fields.get("at_least")] if it]

    def obey(self) -> None:
        try:
            self.tell(getattr(self, self.fields["do"])() or {})
        except Exception as error:
            self.tell(failed(error))

    def tell(self, answer: Json) -> None:
        with OUTPUT:
            print(json.dumps({"n": self.fields["n"], **answer}), flush=True)

    def to(self) -> Partition:
        return self.client.partition(*self.fields["to"])

    def get(self) -> Json:
        got = self.at.read(self.fields["key"], timeout=self.limit)
        return {"version": got.version, "results": [lookup(got.item)]}

    def work(self) -> Json:
        with self.client.timers(self.at.keyspace, self.fields["key"], limit=1) as timers:
            [timer] = timers.next(timeout=self.limit)
        self.client.partition(self.at.keyspace, timer.partition).acknowledge(timer.key, [edgeward.add("paid", 1)])
        return {"version": self.at.read("paid").version, "next": text(timer.payload)}

    def scan(self) -> Json:
        page = self.at.scan(start=self.fields["key"], limit=self.fields["page_length"], timeout=self.limit)
        following = None if page.next is None else text(page.next)
        return {"version": page.version, "next": following, "items": [item(it) for it in page.items]}

    def nearby(self) -> Json:
        age = self.fields["max_age_ms"]
        bounds = {"max_age": None if age is None else age / 1000, "at_least": self.fields["least_version"]}
        got = self.at.read(self.fields["key"], **bounds, timeout=self.limit)
        page = self.at.scan(**bounds, timeout=self.limit)
        count = self.at.count(**bounds, timeout=self.limit).count
        answers = [got, page, self.at.snapshot(**bounds)]
        version, age_ms = min(it.version for it in answers), min(it.age_ms or 0 for it in answers)
        return {"version": version, "results": [lookup(got.item)], "count": count, "age_ms": age_ms}

    def write(self) -> Json:
        steps = actions(self.fields["steps"])
        return written(self.at.transact(steps, when=self.when, request_id=self.id, timeout=self.limit))

    def trade(self) -> Json:
        ours = self.at.part(actions(self.fields["steps"]), when=self.when)
        theirs = self.to().part(actions(self.fields["their_steps"]))
        decider = self.client.partition(*self.fields["decider"]) if self.fields["decider"] else None
        return written(self.client.trade([ours, theirs], decider=decider, request_id=self.id, timeout=self.limit))

    def issue(self) -> Json:
        zone, steps = self.fields["zone"] or "", actions(self.fields["steps"])
        repeat = {"request_id": self.id, "birth_zone": zone, "timeout": self.limit}
        try:
            issued = self.client.issue(self.at.keyspace, steps, lifetime=3600, prefix=self.at.name, **repeat)
        except EdgewardError as error:
            return failed(error, zone or self.client.zone)
        return {"version": issued.written.version, "next": text(issued.partition.name)}

    def outcome(self) -> Json:
        outcome = self.at.outcome(self.id, timeout=self.limit)
        if outcome.written is None:
            raise LookupError(outcome.rejected or "it is not decided")
        return written(outcome.written)

    def watch(self) -> None:
        watch = self.at.watch()
        while True:
            update, changes = watch.next(), []
            for change in update.changes:
                edits = [(text(it.key), text(it.value) if it.kind == "put" else None) for it in change.edits]
                changes.append({"version": change.version, "edits": edits})
            self.tell({"version": update.through, "changes": changes})

    def snapshot(self) -> Json:
        return {"count": len(self.at.snapshot().items)}

    def move(self) -> None:
        self.at.move(self.fields["new_site"], timeout=self.limit)

    def garble(self) -> None:
        self.at.move("\ud800", timeout=self.limit)

    def transfer(self) -> None:
        self.at.transfer(self.fields["key"], self.to(), self.fields["key"], timeout=self.limit)

    def begin(self) -> None:
        key = self.fields["key"]
        found = self.at.get(key, timeout=self.limit) or Item(key.encode())
        self.at.begin_transfer(found, self.to(), key, timeout=self.limit)

    def finish(self) -> Json:
        transfers = self.at.unfinished_transfers(timeout=self.limit)
        time.sleep(self.fields["dawdle_ms"] / 1000)
        for transfer in transfers:
            transfer.finish(timeout=self.limit)
        return {"count": len(transfers)}

    def sweep(self) -> Json:
        return {"count": self.at.sweep_tickets(timeout=self.limit)}

    def retries(self) -> Json:
        return {"count": self.client.extra_attempts}

    def flood(self) -> Json:
        end, value = time.monotonic() + self.fields["duration_ms"] / 1000, b"0" * self.fields["width"]

        def write(writer: int) -> int:
            own, count = self.client.partition(self.at.keyspace, f"{text(self.at.name)}-{writer}"), 0
            while time.monotonic() < end:
                try:
                    count += own.put("flood", value, timeout=self.limit).applied
                except EdgewardError:
                    continue
            return count

        with ThreadPoolExecutor(self.fields["writers"]) as pool:
            return {"count": sum(pool.map(write, range(self.fields["writers"])))}


def main() -> None:
    routes = json.loads(sys.argv[1])
    clients = {site: edgeward.connect(site=site, routes=routes, timeout=30) for site in sys.argv[2:]}
    pool = ThreadPoolExecutor(20_000)
    for line in sys.stdin:
        fields = json.loads(line)
        pool.submit(Order(clients[fields["site"]], fields).obey)
    # Watches never end.
    os._exit(0)


main()
