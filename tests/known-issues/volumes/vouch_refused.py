"""A sound node reboots while its peers are out of reach. `cluster vouch` no longer ends its wait. CONTROL=1 runs 559070fa."""

from common import at, sleep
from rig import BINARY, CONTROL, RELEASED, Rig, main


async def story():
    async with Rig([[1, 1, 1]], binary=RELEASED if CONTROL else BINARY) as rig:
        await rig.keyspace("solo", "--f-d", "0")
        a = await rig.socket(0)
        await a.must("put", **at("p", "solo"), key="k", value="v")
        await sleep(2)
        rig.kill(0, 1, 2, reboot=True)
        rig.start(0)
        await sleep(6)
        rig.say((await rig.cli("status", via=[0]))[1])
        code, out = await rig.cli("cluster", "vouch", "n0", via=[0])
        rig.say(code, out)
        await sleep(4)
        r = await rig.http(0, "get", dict(**at("p", "solo"), key="k"))
        return code != 0 and "error" in r, f"vouch exited {code}; read: {r}"


main(story)
