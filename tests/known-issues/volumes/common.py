import asyncio


def at(name, ks="local"):
    return {"keyspace": ks, "partition": name}


def put(key, value="v", **more):
    return {"put": dict(key=key, value=value, **more)}


def get(key):
    return {"get": {"key": key}}


def add(key, delta=1):
    return {"add": {"key": key, "delta": delta}}


def delete(key):
    return {"delete": {"key": key}}


def part(name, *actions, ks="local", **more):
    return {**at(name, ks), "actions": list(actions), **more}


sleep = asyncio.sleep


async def changes(link, place, after):
    """Every change after that version, as (version, [(kind, key)])."""
    top, all = (await link.must("count", **place))["version"], []
    while after < top:
        reply = await link.must("watch", **place, after=after)
        all += [(c["version"], [(e["kind"], e["key"]) for e in c["edits"]]) for c in reply["changes"]]
        after = reply["through"]
    return all
