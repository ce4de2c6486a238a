"""A visitor's three writes draw `local` partitions to its zone, which then goes dark. Their players never left z0.

CONTROL=1: the visitor writes only twice.
"""

import time

from rig import CONTROL, Rig, at, new_id, reason, run
from steps import Verdict, each

NAMES = [f"local/area-{n}" for n in range(6)]


def test() -> Verdict:
    with Rig() as rig:
        home, away = rig.zones[0][0], rig.zones[1][0]

        def failures(node: int, method: str, ms: int = 5000) -> list[str | None]:
            def call(name: str) -> str | None:
                write = dict(value="1", request_id=new_id()) if method == "put" else {}
                return reason(rig.call(node, method, at(name, key="k", **write), ms))

            return list(each(call, NAMES).values())

        def play(writes: int, gap_s: float) -> None:
            for _ in range(writes):
                assert not any(failures(home, "put"))
                for _ in range(5):
                    assert not any(failures(home, "get"))
                    time.sleep(gap_s / 5)

        play(20, 0.3)
        for number in range(3):
            assert CONTROL and number == 1 or not any(failures(away, "put"))
            time.sleep(0.8)
        play(8, 2)
        rig.cut(*rig.zones[1])
        time.sleep(3)
        rounds = [failures(home, method, 3000) for method in ("put", "get", "put", "get")]
        down = sum(all(column) for column in zip(*rounds))
        return down > 0, f"{down} of {len(NAMES)} partitions of z0's players failed every call while z1 was dark"


run(test)
