"""Python's text and seconds, as the API's bytes and milliseconds."""

import math

Bytes = str | bytes


def to_bytes(given: Bytes) -> bytes:
    if isinstance(given, str):
        return given.encode()
    if isinstance(given, bytes):
        return given
    raise TypeError(f"a name, key or value is str or bytes, not {type(given).__name__}")


def to_bound(given: Bytes | None) -> bytes | None:
    return None if given is None else to_bytes(given)


def to_ms(seconds: float) -> int:
    if not 0 <= seconds < math.inf:
        raise ValueError(f"{seconds} is not a time in seconds")
    return math.ceil(round(seconds * 1000, 6))


def to_ttl(seconds: float | None) -> int | None:
    return None if seconds is None else to_ms(seconds)


def to_age(seconds: float | None) -> int | None:
    """It rounds down, since an answer must be no older than was asked."""
    return None if seconds is None else min(to_ms(seconds), int(round(seconds * 1000, 6)), 2**32 - 1)
