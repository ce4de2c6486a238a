"""small_ones.py NAME: each function below is one case. Its text says what CONTROL=1 leaves out."""

import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Rig, Watch, new_id, now_ms, reason, verdict


def put(key, value="-", **more):
    return {"put": dict(key=key, value=str(value), **more)}


def fill(rig, where, keys, **more):
    for at in range(0, len(keys), 250):
        rig.surely(0, "transact", actions=[put(key, **more) for key in keys[at : at + 250]], **where)


def issue(rig, node=0, **more):
    usual = dict(keyspace="local", zone="z0", lifetime_ms=3_600_000, request_id=new_id(), actions=[put("round", 1)])
    return rig.call(node, "issue-partition", **{**usual, **more})


def keyspace(rig, name, *flags):
    assert rig.cli("keyspace", "create", name, *flags)[0] == 0


def repeated_delete():
    """`del --prefix` is repeated under its request ID. Control: the range has 900 keys, and not 1,500."""
    with Rig(1) as rig:
        where = dict(keyspace="local", partition="season")
        fill(rig, where, [f"rank/{i:06}/old" for i in range(900 if CONTROL else 1500)])
        command = ["del", "local/season", "--prefix", "rank/", "--request-id", new_id()]
        rig.say(first := rig.cli(*command))
        assert first[0] == 0
        fill(rig, where, [f"rank/{i:06}/new" for i in range(40)])
        rig.say(again := rig.cli(*command))
        left = rig.surely(0, "count", **where).get("count", 0)
    return left != 40, f"{left} of 40 later keys are left after the repeat, which exited with {again[0]}"


def mixed_scan():
    """`edgeward scan` of a leaderboard on which one player goes up and down. Control: it has 900 players, and not 3,000."""
    with Rig(1) as rig:
        where, players, on = dict(keyspace="local", partition="season"), 900 if CONTROL else 3000, True
        places = ["rank/000000/ada", "rank/999999/ada"]
        fill(rig, where, [f"rank/{i:06}/p{i}" for i in range(1, players)] + places[:1])

        def play():
            while on:
                rig.surely(0, "transact", actions=[{"delete": {"key": places[0]}}, put(places[1])], **where)
                places.reverse()

        (thread := threading.Thread(target=play, daemon=True)).start()
        scans = [json.loads(rig.cli("scan", "local/season", "--limit", "5000", "--json")[1]) for _ in range(40)]
        on = False
        thread.join()
    wrong = [(it["version"], len(it["items"])) for it in scans if len(it["items"]) != players]
    return bool(wrong), f"{len(wrong)} of 40 scans name one version, and have Ada twice or not at all {wrong[:3]}"


def pin_after_delete():
    """A place is deleted, created again and pinned. Control: it is not deleted first."""
    with Rig(2) as rig:
        keyspace(rig, "quick", "--result-ttl=5s")
        where = dict(keyspace="quick", partition="place")
        if not CONTROL:
            fill(rig, where, ["lantern"])
            rig.surely(0, "delete-partition", **where)
        made = rig.surely(0, "create-partitions", keyspace="quick", partitions=["place"], site="z1-s0")
        assert "error" not in made["creations"][0]
        assert rig.surely(0, "pin", site="z1-s0", **where)["pinned"] == "z1-s0"
        time.sleep(10)
        rig.say(rig.cli("where", "quick/place")[1].splitlines()[0])
        fill(rig, where, ["lantern"])
        found = rig.surely(0, "locate", **where)
    return found.get("pinned") != "z1-s0", f"pinned to z1-s0, it is now at {found['site']} with the pin {found.get('pinned')}"


def watch_misses_end():
    """A watch resumes on a match that has retired. Control: it resumes before the retirement."""
    with Rig(1) as rig:
        keyspace(rig, "quick", "--result-ttl=5s")
        where = dict(keyspace="quick", partition=issue(rig, keyspace="quick")["partition"])
        fill(rig, where, ["winner"])
        rig.surely(0, "delete-partition", **where)
        time.sleep(0 if CONTROL else 10)
        watch = Watch(rig, 1, after=1, **where)
        why = reason(watch.wait(reason))
    return why == "finished" and not watch.changes(), f"a watch after version 1 of 3 got {len(watch.changes())} changes, and then {why}"


def finished_moves():
    """A finished match is pinned elsewhere. Control: it is not."""
    with Rig(2) as rig:
        where = dict(keyspace="local", partition=issue(rig)["partition"])
        rig.surely(0, "delete-partition", request_id=(id := new_id()), **where)
        if not CONTROL:
            error = rig.call(0, "pin", site="z1-s0", **where)["error"]
            assert (error["reason"], error["fate"]) == ("finished", "refused"), error
        leader = rig.surely(0, "outcome", request_id=id, **where)["leader"]
    return leader in rig.zones[1], f"the finished match of z0 is led by n{leader} at {rig.site[leader]}"


def provisional_lock():
    """A lock of 5 s is set with no agreed time, in a zone whose clocks are an hour fast. Control: its clocks are right."""
    with Rig() as rig:
        where = dict(keyspace="local", partition="locks")
        fill(rig, where, ["other"])
        time.sleep(3)
        rig.cut(0, 1, 2)
        rig.clocks([0, 1, 2], 0 if CONTROL else 3_600_000)
        rig.kill(0, 1, 2)
        rig.start(0, 1, 2)
        time.sleep(5)
        rig.say(rig.cli("cluster", "vouch", "n0", "n1", "n2", via=[0, 1, 2]))
        fill(rig, where, ["lock"], ttl_ms=5000)
        rig.clocks()
        rig.cut()
        assert rig.until_whole()
        time.sleep(45)
        taken = rig.surely(0, "transact", conditions=[{"key": "lock", "exists": False}], actions=[put("other")], **where)["applied"]
        item = rig.surely(0, "get", key="lock", **where).get("item")
    left = f"has {(item['expires_at_ms'] - now_ms()) // 1000} s to go" if item else "is gone"
    return not taken, f"45 s after the links and clocks were mended, the lock of 5 s {left}"


def lock_behind_board():
    """A lock falls due just after 600,000 scores of its partition. Control: 6,000 scores."""
    with Rig() as rig:
        where, scores = dict(keyspace="regional", partition="daily"), 6000 if CONTROL else 600_000
        fill(rig, where, ["day"])
        midnight = now_ms() + 45_000
        with ThreadPoolExecutor(16) as pool:
            list(
                pool.map(
                    lambda at: fill(rig, where, [f"best/{i:06}" for i in range(at, at + 250)], ttl_ms=midnight - now_ms()),
                    range(0, scores, 250),
                )
            )
        fill(rig, where, ["lock"], ttl_ms=midnight + 1000 - now_ms())
        due = rig.surely(0, "get", key="lock", **where)["item"]["expires_at_ms"]
        while not rig.surely(0, "transact", conditions=[{"key": "lock", "exists": False}], actions=[put("lock")], **where)["applied"]:
            if now_ms() > due + 150_000:
                break
            time.sleep(1)
        late = (now_ms() - due) // 1000
    return late > 60, f"the lock could not be taken until {late} s after its time"


verdict(globals()[sys.argv[1]])
