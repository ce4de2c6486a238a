#!/usr/bin/env python3
"""z0 dies, is given up, and comes back. `forks release` must save every write that z0 had confirmed.
CASE=crash: SIGKILL, all three disks return. CASE=one_disk: two nodes return on empty folders, then the third with its disk.
CONTROL=1: CASE=crash. IDLE: seconds between the last write and the fault."""

import asyncio
import os
import shutil
from asyncio import sleep
from common import at
from rig import CONTROL, Rig, main

CASE, IDLE = (
    os.environ.get("CASE", "crash" if CONTROL else "one_disk"),
    float(os.environ.get("IDLE", 0)),
)


async def story():
    async with Rig([[1, 1, 1]] * 3) as rig:

        async def run(*args):
            code, out = await rig.cli(*args, via=[3, 4, 6], limit=90)
            rig.say(*args[:2], code, out[-300:])
            assert code == 0, out
            return out

        near, far = await rig.socket(0), await rig.socket(3)
        old, new = [f"p{i}" for i in range(10)], [f"q{i}" for i in range(10)]
        confirmed = set()

        async def write(name, *keys):
            for key in keys:
                await near.must("put", **at(name), key=key, value="v")
                confirmed.add((name, key))

        await asyncio.gather(*[write(it, "backed-up") for it in old])
        await rig.keyspace("spare", "--f-d=1", "--f-z=0")
        await run("backup", "create", "local", "--to", f"{rig.dir}/bk")
        backup = f"{rig.dir}/bk/" + os.listdir(f"{rig.dir}/bk")[0]
        await asyncio.gather(
            *[write(it, "a", "b", "c") for it in old],
            *[write(it, "only") for it in new],
        )
        await sleep(IDLE)
        rig.kill(0, 1, 2, reboot=True)
        await sleep(3)
        await run(
            "lost",
            "restore",
            "z0",
            "--from",
            backup,
            "--confirm",
            "z0",
            "--empty-if-missing",
        )
        if CASE == "one_disk":
            for n in (1, 2):
                shutil.rmtree(rig.data(n))
            rig.start(1, 2)
            await sleep(5)
            rig.start(0)
        else:
            rig.start(0, 1, 2)
        await sleep(3 if CASE == "again" else 10)
        for n in (0, 1, 2):
            await asyncio.gather(
                *[rig.http(n, "get", {**at(it), "key": "a"}) for it in old + new]
            )
        await sleep(float(os.environ.get("WAIT", 1)))
        rig.say(
            "kept, by node:",
            [rig.log(n).count("given up is kept") for n in (0, 1, 2)],
            "check:",
            (await rig.cli("status", "--check"))[0],
        )
        if CASE == "again":
            rig.kill(0, 1, 2)
            rig.start(0, 1, 2)
            await sleep(6)
        rig.say(" ".join((await rig.cli("forks", "list"))[1].split()))
        os.mkdir(f"{rig.dir}/fk")
        await run("forks", "release", "--to", f"{rig.dir}/fk")
        saved = set()
        for it in os.listdir(f"{rig.dir}/fk"):
            await run("restore", f"{rig.dir}/fk/{it}", "--into", "spare")
            saved |= {
                (name, item["key"])
                for name in old + new
                for item in (await far.must("scan", **at(name, "spare"))).get(
                    "items", []
                )
            }
        rig.say(
            "whole:",
            await rig.until_whole(5),
            await rig.cli("forks", "list"),
            rig.panics(),
        )
        lost = sorted(it for it in confirmed - saved if it[1] != "backed-up")
        return bool(
            lost
        ), f"{len(lost)} of 40 confirmed writes are in no backup and no fork: {lost}"


main(story)
