"""An EMPTY f_d=0 keyspace exists. n0's disk is put back; later n1's. Neither heals, and after a plain restart of the zone `local` refuses. CONTROL=1: 559070fa."""

from common import at, sleep
from rig import BINARY, CONTROL, RELEASED, Rig, main


async def story():
    async with Rig([[1, 1, 1]] * 2, binary=RELEASED if CONTROL else BINARY) as rig:
        await rig.keyspace("unused", "--f-d", "0")
        a = await rig.socket(2)
        for n in (0, 1):
            rig.snapshot(n)
            await a.must("put", **at("p"), key="k", value=f"v{n}")
            await sleep(3)
            rig.kill(n)
            rig.put_back(n)
            rig.start(n)
            await sleep(5)
            rig.say(n, "healed:", "the disk is current" in rig.log(n))
        rig.kill(0, 1, 2)
        rig.start(0, 1, 2)
        await sleep(8)  # a plain restart; all nodes are then up
        r = await rig.http(2, "get", dict(**at("p"), key="k"))
        return "error" in r, f"read of a local partition: {r}"


main(story)
