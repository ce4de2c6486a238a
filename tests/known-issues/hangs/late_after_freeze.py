"""A node is thawed just before a call's timeout, and answers a quarter of that timeout later."""

import threading
import time

from rig import CONTROL, Rig, run, words


def main():
    with Rig([[1, 1, 1]] * 3, ["--no-follow"]) as rig:
        rig.surely(lambda: rig.put(3, "local/a"))
        lates = []
        for node, seconds in (0, 4), (1, 5), (6, 8):
            rig.surely(lambda: rig.put(node, "local/a"))

            # The write must have something to wait for. Here that is its zone's disks, which stall for 3 s.
            def later():
                time.sleep(seconds - 0.1)
                rig.resume(node)
                time.sleep(2.5)
                rig.faults()

            def stall():
                return rig.faults(nodes={n: {"disk_stalled": True} for n in rig.zones[1]})

            if CONTROL:
                stall()
                time.sleep(0.1)
            else:
                rig.pause(node)
                threading.Timer(seconds - 0.3, stall).start()
            (thread := threading.Thread(target=later)).start()
            began, answer = time.time(), rig.put(node, "local/a", ms=seconds * 1000)
            lates.append(round(time.time() - began - seconds, 2))
            rig.say(f"timeout {seconds} s, answered {lates[-1]} s after it:", words(answer))
            thread.join()
            assert rig.until_whole()
        return min(lates) > 0.5, f"calls with timeouts of 4, 5 and 8 s were answered {lates} s after them"


run(main)
