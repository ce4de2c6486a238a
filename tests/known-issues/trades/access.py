"""Tokens and keyspaces that reach further, or less far, than they should. The argument names the case."""

import json
import pathlib
import re
import shutil
import sys
import time

from rig import CONTROL, Rig, add, at, get, new_id, part, put, run
from steps import Verdict, must, until


def create_token(rig: Rig, *flags: str) -> tuple[str, str]:
    """Returns the token and its ID."""
    said = must(rig, "token", "create", "ada", *flags, *rig.secrets)
    return max(said.split(), key=len), re.findall(r"[Tt]oken (\S+)", said)[0]


def revoked_while_cut_off() -> Verdict:
    """CONTROL=1: the zone is not cut off."""
    with Rig(flags=["--no-follow"]) as rig:
        token, token_id = create_token(rig, "--access", "write")
        rig.txn(6, "local/ada", put("gold", 1))
        assert rig.until_whole()
        if not CONTROL:
            rig.cut(*rig.zones[2])
        time.sleep(1)
        must(rig, "token", "revoke", token_id)
        time.sleep(10)
        reply = rig.call(6, "put", at("local/ada", key="gold", value="2"), token=token)
        return "error" not in reply, f"10 s after the revocation, a write gives {reply}"


def removed_while_cut_off() -> Verdict:
    """A client starts with the address of a node that has not heard of its removal. CONTROL=1: it has heard."""
    with Rig(zones=1, size=4) as rig:
        if not CONTROL:
            rig.kill(3)
        must(rig, "cluster", "drain", "n3")
        must(rig, "cluster", "remove", "n3")
        if not CONTROL:
            rig.cut(3)
            rig.start(3)
        time.sleep(5)
        code, said = rig.cli("keyspace", "list", "--address", f"{rig.host}:15003")
        return code == 0, f"through the removed node, `keyspace list` gives {said!r}"


def player_writes_a_parcel() -> Verdict:
    """CONTROL=1: its rule is `edit`, and not `write`."""
    with Rig(zones=1) as rig:
        token, _ = create_token(rig, "--access", "edit" if CONTROL else "write", "--keyspace", "local", "--partition", "ada")
        rig.txn(0, "local/ada", put("gold", 1))
        reply = rig.call(0, "put", at("local/ada", key="~transfer/out/1", value="rare"), token=token)
        return "error" not in reply, f"its put gives {reply}"


def result_abroad() -> Verdict:
    """A trade reads a value that is confined to z2, and writes in z0. CONTROL=1: it reads another key."""
    with Rig(flags=["--no-follow"]) as rig:
        must(rig, "keyspace", "create", "vault", "--zones", "z2")
        secret = new_id()
        rig.txn(6, "vault/ada", put("secret", secret))
        rig.txn(0, "local/bob", put("gold", 0))
        parts = [part("local/bob", add("gold", 1)), part("vault/ada", get("other" if CONTROL else "secret"))]
        rig.surely(0, "trade", dict(request_id=new_id(), parts=parts))
        rig.kill(*rig.nodes)
        files = {n: pathlib.Path(f"{rig.dir}/n{n}/data").rglob("*") for n in rig.nodes}
        holders = {n for n in rig.nodes if any(it.is_file() and secret.encode() in it.read_bytes() for it in files[n])}
        assert holders & set(rig.zones[2]), "the value cannot be seen even where it belongs"
        return bool(holders - set(rig.zones[2])), f"the value is on the disks of {sorted(holders)}"


def reader_in_a_trade() -> Verdict:
    """A player tests a key of a partition that it may only read. CONTROL=1: the trade tests a key of the player's own."""
    with Rig(zones=1) as rig:
        for name in ("local/ada", "local/shop"):
            rig.txn(0, name, put("open", "yes"))
        rule = json.dumps({"access": "read", "keyspaces": ["local"], "partitions": ["shop"], "key_prefixes": [""]})
        token, _ = create_token(rig, "--access", "write", "--keyspace", "local", "--partition", "ada", "--rule", rule)
        assert "item" in rig.call(0, "get", at("local/shop", key="open"), token=token)
        condition = f"local/{'ada' if CONTROL else 'shop'}: exists open"
        code, said = rig.cli("trade", "--if", condition, "local/ada: add gold 1", "--token", token)
        assert code == 0 or "token" in said, said
        return code != 0, repr(said)


run(globals()[sys.argv[1]])
