"""No fault. CASE=issue: a rejected `issue` leaves no result, so its ID applies with other actions (CONTROL=1: 559070fa).
CASE=names: delete_partition and expire_partition with an ID from the future leave names for good (CONTROL=1: a put)."""

import os

from common import add, at, put, sleep
from rig import BINARY, CONTROL, RELEASED, Rig, main, new_id, reason

CASE = os.environ.get("CASE", "issue")


async def story():
    async with Rig([[1, 1, 1]], binary=RELEASED if CONTROL and CASE == "issue" else BINARY) as rig:
        a = await rig.socket(0)
        if CASE == "issue":
            b = dict(keyspace="local", zone="z0", lifetime_ms=60000, request_id=new_id())
            bad = [put("a"), add("a")]
            rs = [reason(await a.final("issue_partition", **b, actions=x)) or "applied" for x in (bad, [put("z")], bad)]
            return rs[1] == "applied", str(rs)
        await rig.keyspace("s", "--result-ttl", "2s")
        for k, b in [("put", dict(key="k", value="v"))] if CONTROL else [("delete_partition", {}), ("expire_partition", dict(ttl_ms=1000))]:
            assert reason(await a.call(k, **at(k, "s"), **b, request_id=new_id(-200000))) == "request_id_from_future"
        await sleep(20)
        out = (await rig.cli("ls", "s"))[1]
        return "_partition" in out or "put" in out, f"ls: {out!r}"


main(story)
