"""A zone is cut off while a drop waits. The keyspace is made again. That zone gives writes to it the fate `refused`.

With CONTROL=1 the new keyspace has another name.
"""

from rig import CONTROL, Rig, main


def case():
    with Rig([[1, 1, 1]] * 3, directory_partitions=8) as rig:
        rig.do("keyspace", "create", "k", "--result-ttl", "5s", lines=1)
        rig.put_surely(0, "k/p")
        drop = rig.spawn("keyspace", "drop", "k", "--confirm", "k")
        assert "yet to retire" in drop.stdout.readline()
        rig.cut(6, 7, 8)
        assert rig.finish(drop, 90)[0] == 0
        name = "other" if CONTROL else "k"
        rig.do("keyspace", "create", name, lines=1)
        rig.put_surely(0, f"{name}/p")
        rig.say("through n7:", error := rig.put(7, f"{name}/p", ms=6000).get("error", {}))
        return error.get("fate") == "refused", f"a write to the new keyspace gets {error.get('reason')}, with the fate {error.get('fate')}"


main(case)
