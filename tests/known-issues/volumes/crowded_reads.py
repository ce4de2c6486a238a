#!/usr/bin/env python3
"""KEYS keys of one partition fall due at once. No fault. Reads of that partition have the default 5 s. CONTROL=1: they live for an hour."""

import asyncio
import os
from asyncio import sleep
from common import at, get, put
from rig import CONTROL, Rig, main, now_ms

from collections import Counter

KEYS = int(os.environ.get("KEYS", 100000))


async def story():
    async with Rig([[1, 1, 1]] * 3) as rig:
        link, p = await rig.socket(0), at("p", os.environ.get("KS", "regional"))
        await link.must("put", **p, key="z", value="stays")
        due = now_ms() + 6000
        for base in range(0, KEYS, 10000):
            await asyncio.gather(
                *[
                    link.must(
                        "transact",
                        **p,
                        actions=[
                            put(
                                "k%07d" % k,
                                ttl_ms=3600000 if CONTROL else max(1, due - now_ms()),
                            )
                            for k in range(b, b + 250)
                        ],
                    )
                    for b in range(base, base + 10000, 250)
                ]
            )
        await sleep((due - now_ms()) / 1000 + 0.5)
        tally, served = Counter(), {}

        async def ask(name, kind, **body):
            while (
                "error" in (reply := await link.call(kind, **p, **body))
                and now_ms() < due + 60000
            ):
                tally[name] += 1
                if tally[name] == 1:
                    rig.say(name, reply["error"])
            served[name] = (now_ms() - due) / 1000

        await asyncio.gather(
            ask("count", "count"),
            ask("scan", "scan", limit=10),
            ask("get", "get", key="k%07d" % (KEYS - 1)),
            ask("live key", "get", key="z"),
            ask("transaction", "transact", actions=[get("k%07d" % (KEYS - 2))]),
        )
        rig.say(
            "seconds from the expiry time to the first answer:", served, rig.panics()
        )
        return bool(tally), f"failed reads: {dict(tally)}"


main(story)
