"""All nodes stop, and come back at other addresses, with their disks and a topology file that has those addresses.

With CONTROL=1 `cluster apply` is run before they stop.
"""

import shutil
import time

from rig import CONTROL, Rig, main


def case():
    with Rig([[1, 1, 1]], directory_partitions=8) as rig:
        rig.put_surely(0, "local/p")
        with open(f"{rig.dir}/new.toml", "w") as file:
            file.write(rig.cli("cluster", "topology")[1].replace(":150", ":160"))
        if CONTROL:
            rig.do("cluster", "apply", f"{rig.dir}/new.toml")
        time.sleep(2)
        rig.stop(0, 1, 2)
        for n in rig.site:
            shutil.copy(f"{rig.dir}/new.toml", f"{rig.dir}/n{n}/secrets/topology.toml")
            rig.ports[n] = 16000 + 2 * n
        rig.start(0, 1, 2)
        time.sleep(20)
        for n in rig.site:
            rig.show("cluster", "vouch", f"n{n}", via=[n])
        code, _ = rig.show("cluster", "apply", f"{rig.dir}/new.toml")
        rig.say(reply := rig.get(0, "local/p"))
        return "error" in reply, f"`cluster apply` exits with {code}, and a read gets {reply.get('error', {}).get('reason', 'its value')}"


main(case)
