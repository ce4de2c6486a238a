"""559070fa ran an earlier cluster from the same file. Today's is at level 4, and has three zones of three nodes. n2 and all its keepers start
on their volumes of the earlier one, with secrets that lack `founding`, while n0 pauses for 2 s. CONTROL=1: only n2 does. Needs $RELEASED."""

import asyncio
import os
import shutil
from common import at, sleep
from rig import BINARY, CONTROL, RELEASED, Rig, main

SHAPE = [[1, 1, 1]] * 3
FOREIGN = [2] if CONTROL else list(range(2, 9))


async def story():
    async with Rig(SHAPE, binary=RELEASED) as rig:

        async def write(v):
            s = [await rig.socket(n) for n in range(3)]
            await asyncio.gather(
                *[
                    s[i % 3].must("put", **at(f"p{i}"), key="k", value=v)
                    for i in range(30)
                ]
            )

        await write("first")
        await sleep(2)
        rig.kill(*rig.site, reboot=bool(os.environ.get("REBOOT")))
        for n in rig.site:
            os.rename(rig.data(n), f"{rig.dir}/volume{n}")
        S = rig.dir + "/secrets"
        shutil.rmtree(S)
        rig.binary = BINARY
        rig.must(
            "init",
            "--here",
            rig.dir + "/{node}/data",
            "--topology",
            rig.dir + "/topology.toml",
            "--secrets",
            S,
        )
        rig.token = rig.make_token("admin", "--access", "admin")
        rig.start(*rig.site)
        assert await rig.until_whole()
        await write("second")
        assert "at level 4" in (await rig.cli("status"))[1]
        rig.kill(*FOREIGN)
        for n in FOREIGN:
            rig.secrets[n] = f"{rig.dir}/s{n}"
            os.mkdir(rig.secrets[n], 0o700)
            for f in [f"n{n}.key", f"n{n}.pem", "ca.pem", "signing.pub"]:
                shutil.copy(f"{S}/{f}", rig.secrets[n])
            shutil.rmtree(rig.data(n))
            os.rename(f"{rig.dir}/volume{n}", rig.data(n))
        rig.pause(0)
        rig.start(*FOREIGN)
        await sleep(2)
        rig.resume(0)
        await sleep(7)
        bad = 0
        for n in (0, 2):
            rs = await asyncio.gather(
                *[
                    rig.http(n, "get", dict(**at(f"p{i}"), key="k"), timeout_ms=2000)
                    for i in range(30)
                ],
                return_exceptions=True,
            )
            bad += (wrong := sum("'first'" in str(r) for r in rs))
            rig.say(
                f"n{n}: {wrong} of 30 read the earlier cluster's value;",
                str(rs[0])[:200],
            )
        rig.say(
            [
                (
                    n,
                    rig.procs[n].poll(),
                    "tied" * os.path.exists(rig.data(n) + "/disk/tie"),
                )
                for n in FOREIGN
            ]
        )
        if os.environ.get("LOGS"):
            print(*(rig.log(n)[-1800:] for n in FOREIGN), sep="\n--\n")
        return bad > 0, f"{bad} reads gave the earlier cluster's value"


main(story)
