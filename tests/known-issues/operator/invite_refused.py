"""A zone has five named hosts, three of them at one site, and a keyspace with f_d = 2. A sixth is invited to that site.

With CONTROL=1 there is no such keyspace.
"""

import time

from rig import CONTROL, Rig, main


def case():
    with Rig([[3, 1, 1]], hosts={n: f"h{n}" for n in range(6)}, directory_partitions=8) as rig:
        while rig.cli("cluster", "topology")[1].count("host =") < 5:
            time.sleep(1)
        if not CONTROL:
            rig.do("keyspace", "create", "five", "--f-d", 2, lines=1)
        is_in = rig.join(5, "z0-s0")
        assert is_in or "could not keep its promise" in rig.log(5)
        return not is_in, "the new node was " + ("admitted" if is_in else "refused for 40 s")


main(case)
