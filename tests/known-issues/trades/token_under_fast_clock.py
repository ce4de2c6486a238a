"""A zone restarts while cut off, with clocks a day ahead, and turns a good token away. CONTROL=1: its clocks are right."""

from rig import CONTROL, Rig, at, put, reason, run


def test() -> tuple[bool, str]:
    with Rig() as rig:
        rig.txn(6, "local/ada", put("gold", 1))
        token = rig.must("token", "create", "ada", "--access", "read", "--ttl", "1h", *rig.secrets).strip()
        zone, gold = rig.zones[2], at("local/ada", key="gold")
        assert "item" in rig.call(6, "get", gold, token=token)
        rig.kill(*zone)
        rig.cut(*zone)
        rig.set_rules(nodes={n: {"clock_offset_ms": 0 if CONTROL else 86_400_000} for n in zone})
        rig.start(*zone)
        for n in zone:
            rig.surely(n, "vouch", {"node": n})
        assert rig.value(6, "local/ada", "gold") == "1"
        said = reason(rig.call(6, "get", gold, token=token))
        assert said in (None, "not_serving"), said
        return said is not None, f"a good token: {said or 'served'}"


run(test)
