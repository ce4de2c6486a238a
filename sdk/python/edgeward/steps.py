"""The conditions and actions of a transaction."""

from typing import Literal

from . import messages
from ._units import Bytes, to_bound, to_bytes, to_ms, to_ttl
from .messages import Action, Compare, Condition

Relation = Literal["==", "!=", "<", "<=", ">", ">="]
_RELATIONS: dict[Relation, Compare] = {
    "==": "equal",
    "!=": "not_equal",
    "<": "less",
    "<=": "less_or_equal",
    ">": "greater",
    ">=": "greater_or_equal",
}


def _compare(relation: Relation) -> Compare:
    if relation not in _RELATIONS:
        raise ValueError(f"{relation!r} is none of {' '.join(_RELATIONS)}")
    return _RELATIONS[relation]


def exists(key: Bytes) -> Condition:
    return Condition(to_bytes(key), exists=True)


def absent(key: Bytes) -> Condition:
    return Condition(to_bytes(key), exists=False)


def version_is(key: Bytes, relation: Relation, version: int) -> Condition:
    """Compares the version that last wrote the key, which is zero if it is absent."""
    return Condition(to_bytes(key), _compare(relation), version=version)


def value_is(key: Bytes, relation: Relation, value: Bytes) -> Condition:
    """Compares the value, byte by byte. It fails if the key is absent."""
    return Condition(to_bytes(key), _compare(relation), value=to_bytes(value))


def integer_is(key: Bytes, relation: Relation, integer: int) -> Condition:
    """Compares the value as decimal text, which is zero if the key is absent."""
    return Condition(to_bytes(key), _compare(relation), integer=integer)


def put(key: Bytes, value: Bytes, *, ttl: float | None = None) -> Action:
    return Action(put=messages.ActionPut(to_bytes(key), to_bytes(value), to_ttl(ttl)))


def delete(key: Bytes) -> Action:
    """Its result's `existed` says whether the key was there."""
    return Action(delete=messages.ActionDelete(to_bytes(key)))


def add(key: Bytes, delta: int) -> Action:
    """Adds to an integer, kept as decimal text. An absent key counts as zero. Its result has the `sum`."""
    return Action(add=messages.ActionAdd(to_bytes(key), delta))


def raise_to(key: Bytes, value: int) -> Action:
    """The API's `max`: it sets the key, unless that holds as much or more."""
    return Action(max=messages.ActionMax(to_bytes(key), value))


def get(key: Bytes) -> Action:
    """Its result's `got` has the item."""
    return Action(get=messages.ActionGet(to_bytes(key)))


def delete_range(prefix: Bytes, *, start: Bytes = b"", end: Bytes | None = None, limit: int = 0) -> Action:
    """Removes the lowest keys of a range, 1,000 at most. Its result's `deleted_range` says whether more remain."""
    return Action(delete_range=messages.ActionDeleteRange(to_bytes(start), to_bound(end), to_bytes(prefix), limit))


def enqueue(queue: str, payload: Bytes, *, delay: float) -> Action:
    """Sets a timer. Workers get it once `delay` seconds have passed since the time in the request's ID."""
    return Action(enqueue=messages.ActionEnqueue(queue, to_bytes(payload), to_ms(delay)))
