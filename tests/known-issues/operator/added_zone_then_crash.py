"""`cluster apply` adds a second zone. Before its nodes are admitted, two old nodes' processes are killed and started.

With CONTROL=1 they are killed and started before the `apply`.
"""

import time

from rig import CONTROL, Rig, each, main, tally


def crash(rig):
    time.sleep(2)
    rig.kill(1, 2)
    rig.start(1, 2)
    time.sleep(10)


def case():
    with Rig([[1, 1, 1]], directory_partitions=8) as rig:
        names = [f"local/p{i}" for i in range(20)]
        each(lambda it: rig.put_surely(0, it), names)
        text = rig.cli("cluster", "topology")[1] + '\n[[zones]]\nname = "z1"\nround_trip_ms = { z0 = 40 }\n'
        for n in (3, 4, 5):
            text += (
                f'[[zones.sites]]\nname = "z1-s{n}"\nnodes = [{{ id = {n}, added = true, peer_address = '
                f'"{rig.host}:{rig.port(n) + 1}", client_address = "{rig.host}:{rig.port(n)}" }}]\n'
            )
        with open(f"{rig.dir}/new.toml", "w") as file:
            file.write(text)
        if CONTROL:
            crash(rig)
        rig.do("cluster", "apply", f"{rig.dir}/new.toml")
        if not CONTROL:
            crash(rig)
        admitted = 0
        for n in (3, 4, 5):
            try:
                admitted += rig.join(n, f"z1-s{n}", "--replace", n)
            except AssertionError as refusal:
                rig.say(f"invite for n{n}:", refusal)
        rig.say(after := tally(each(lambda it: rig.put(0, it), names)))
        rig.show("status", "--check", lines=5)
        refusing = len(names) - after.get("ok", 0)
        return refusing > 0, f"{refusing} of {len(names)} partitions refuse, and {admitted} of 3 new nodes could be admitted"


main(case)
