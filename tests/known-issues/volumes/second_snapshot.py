"""All three volumes (ZONES=3: eight of nine) are put back on hosts that have stayed up since a confirmed write, and are refused. The operator tries
the next snapshot, which lacks the write too. It is served. Both snapshots are from before the hosts' last reboot.
HOW=upgrade: no reboot ever; they are from an earlier run of 559070fa. CONTROL=1 leaves out the first try."""

import asyncio
import json
import os
import shutil

from common import at, sleep
from rig import BINARY, CONTROL, RELEASED, Rig, main

UPGRADE = os.environ.get("HOW") == "upgrade"
ZONES = int(os.environ.get("ZONES", 1))


async def story():
    async with Rig([[1, 1, 1]] * ZONES, binary=RELEASED if UPGRADE else BINARY) as rig:
        back = [n for n in rig.site if n != 8]

        def snap(name):
            for n in back:
                rig.snapshot(n)
                os.rename(f"{rig.dir}/n{n}/snap", f"{rig.dir}/n{n}/{name}")

        async def attempt(name):
            rig.kill(*back)
            for n in back:
                shutil.rmtree(rig.data(n) + "/disk")
                os.rename(f"{rig.dir}/n{n}/{name}", rig.data(n) + "/disk")
            seen = len(rig.log(0))
            rig.start(*back)
            await sleep(6)
            r = await rig.http(0, "get", dict(**at("p"), key="k"))
            rig.say(name, r, [line[-110:] for line in rig.log(0)[seen:].splitlines() if "this host" in line])
            return r

        async def roll(reboot):
            for n in rig.site:
                rig.kill(n, reboot=reboot)
                rig.start(n)
                await sleep(1)
                assert await rig.until_whole()

        a = await rig.socket(0)
        await a.must("put", **at("p"), key="k", value="first")
        await sleep(1)
        snap("monday")
        for i in range(150):
            await asyncio.gather(
                *[a.must("put", **at(f"busy{j}", "regional" if ZONES > 2 else "local"), key="k", value="v") for j in range(20)]
            )
        await a.must("put", **at("p"), key="k", value="stale")
        await sleep(1)
        snap("tuesday")
        await roll(not UPGRADE)
        if UPGRADE:
            rig.binary = BINARY
            await roll(False)
        a = await rig.socket(0)
        rig.say("confirmed:", await a.must("put", **at("p"), key="k", value="latest"))
        await sleep(5)
        rig.kill(*set(rig.site) - set(back))
        if not CONTROL:
            assert "error" in await attempt("monday")
        r = await attempt("tuesday")
        if "error" not in r:
            rig.say("next write:", await rig.http(0, "put", dict(**at("p"), key="k", value="other")))
        return '"stale"' in json.dumps(r), f"read: {r}"


main(story)
