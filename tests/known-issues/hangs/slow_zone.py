"""Every sync in one zone takes 4 s. That zone never steps aside, so the three healthy zones fail too.

The control stalls the same disks altogether, which is the worse fault.
"""

import collections
import sys
import time

from rig import CONTROL, Rig, each, run, words


def main():
    with Rig([[1, 1, 1]] * 4) as rig:
        healthy = [n for n in rig.site if n not in rig.zones[0]]
        each(lambda n: rig.surely(lambda: rig.put(n, f"regional/p{n}")), healthy)
        fault = {"disk_stalled": True} if CONTROL else {"disk_delay_us": int((sys.argv[1:] or [4000])[0]) * 1000}
        rig.faults(nodes={n: fault for n in rig.zones[0]})
        began, seen = time.time(), collections.Counter()

        def client(job):
            n, kind = job
            while (at := time.time() - began) < 90:
                answer = rig.put(n, f"regional/p{n}" if kind == "regional" else f"local/new-{n}-{at}", ms=5000)
                if at > 30:
                    seen[kind, "ok" if answer[0] == 200 else words(answer)] += 1
                time.sleep(0.5)

        each(client, [(n, kind) for n in healthy for kind in ("regional", "new")])
        for it in sorted(seen.items()):
            rig.say(*it)
        code, text = rig.cli("status", "--check", via=healthy[:3])
        rig.say("status --check exits with", code, text.splitlines()[-1:])
        total = {kind: sum(count for (it, _), count in seen.items() if it == kind) for kind in ("regional", "new")}
        failed = {kind: total[kind] - seen[kind, "ok"] for kind in total}
        return any(failed[it] * 4 > total[it] for it in total), (
            f"from 30 s to 90 s after the fault, the healthy zones failed {failed['regional']} of {total['regional']} "
            f"regional writes, and {failed['new']} of {total['new']} first writes of local partitions"
        )


run(main)
