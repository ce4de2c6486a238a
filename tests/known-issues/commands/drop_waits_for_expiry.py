"""A partition is deleted, and is then given an expiry. Its keyspace is dropped.

CONTROL=1 sets the expiry before the deletion.
"""

from rig import CONTROL, Rig, run


def case():
    with Rig() as rig:
        # The short result time only makes the drop quick.
        rig.must("keyspace", "create", "event", "--result-ttl", "2s")
        rig.must("put", "event/lobby", "seat", "ada")
        steps = [("del", "event/lobby", "--all"), ("expire", "event/lobby", "30days")]
        for step in reversed(steps) if CONTROL else steps:
            rig.must(*step)
        for _ in range(2):
            code, text = rig.cli("keyspace", "drop", "event", "--confirm", "event", limit=45)
            rig.say(f"the drop gives {code}:", text)
            if code == 0:
                return False, "the keyspace is dropped"
        rig.say("expire --never:", rig.cli("expire", "event/lobby", "--never"))
        rig.say("del --all:", rig.cli("del", "event/lobby", "--all"))
        rig.say("keyspace create:", rig.cli("keyspace", "create", "event", "--result-ttl", "2s"))
        return True, "two runs of keyspace drop did not end in 45 s each, with results kept for 2 s"


run(case)
