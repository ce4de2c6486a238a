"""However a write that has been sent ends, it gives its result, or its fate and its ID."""

from collections.abc import Callable
from typing import Protocol, TypeVar, cast

from . import _native
from .errors import EdgewardError
from .messages import WriteResponse

_Result = TypeVar("_Result")


class _Write(Protocol):
    request_id: bytes


def write(connection: _native.Connection, request: _Write, timeout: float | None) -> WriteResponse:
    return with_fate(request, lambda: cast(WriteResponse, connection.call(request, timeout)))


def with_fate(request: _Write, send: Callable[[], _Result]) -> _Result:
    """Whatever interrupts `send`, such as Ctrl-C, gets the attributes of an `EdgewardError` whose fate is unknown."""
    try:
        return send()
    except EdgewardError:
        raise
    except BaseException as interruption:
        if request.request_id:
            vars(interruption).update(fate="unknown", request_id=request.request_id.decode())
        raise
