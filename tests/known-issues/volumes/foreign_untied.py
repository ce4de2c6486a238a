"""559070fa founded two clusters from one file. The second was upgraded, and not finalized. n2 starts on its volume of the first.
CONTROL=1 has the new program found the second, which is then at level 3."""

import asyncio
import json
import os
import shutil

from common import at, sleep
from rig import BINARY, CONTROL, RELEASED, Rig, main


async def story():
    async with Rig([[1, 1, 1]] * 3, binary=RELEASED) as rig:

        async def write(v):
            s = [await rig.socket(n) for n in range(3)]
            await asyncio.gather(*[s[i % 3].must("put", **at(f"p{i}"), key="k", value=v) for i in range(90)])

        for _ in range(5):
            await write("first")
        await sleep(2)
        rig.kill(*rig.site, reboot=True)
        os.rename(rig.data(2), rig.dir + "/volume")
        for n in rig.site:
            shutil.rmtree(rig.data(n), ignore_errors=True)
        S = rig.dir + "/secrets"
        shutil.rmtree(S)
        if CONTROL:
            rig.binary = BINARY
        rig.must("init", "--here", rig.dir + "/{node}/data", "--topology", rig.dir + "/topology.toml", "--secrets", S)
        rig.token = rig.make_token("admin", "--access", "admin")
        rig.binary = BINARY
        rig.start(*rig.site)
        assert await rig.until_whole()
        await write("second")
        rig.kill(2)
        rig.secrets[2] = rig.dir + "/s2"
        os.mkdir(rig.secrets[2], 0o700)
        for f in ["n2.key", "n2.pem", "ca.pem", "signing.pub"]:
            shutil.copy(f"{S}/{f}", rig.secrets[2])
        shutil.rmtree(rig.data(2))
        os.rename(rig.dir + "/volume", rig.data(2))
        rig.start(2)
        await sleep(12)
        rs = await asyncio.gather(*[rig.http(0, "get", dict(**at(f"p{i}"), key="k")) for i in range(90)])
        bad = sum('"first"' in json.dumps(r) for r in rs)
        return (
            bad > 0,
            f"{bad} of 90 read the first cluster's value, {sum('error' in r for r in rs)} refuse; n2's exit code: {rig.procs[2].poll()}",
        )


main(story)
