"""Edgeward's Python SDK. Its calls block, and any number of threads may share a client."""

from .client import Client, Issued, connect
from .errors import EdgewardError, TransferError
from .messages import Action, Change, Condition, Edit, FeedRecord, Item, Location, Timer, WriteResponse
from .partition import Partition, Transfer
from .steps import (
    absent,
    add,
    delete,
    delete_range,
    enqueue,
    exists,
    get,
    integer_is,
    put,
    raise_to,
    value_is,
    version_is,
)
from .streams import Feed, Snapshot, Timers, Watch

__all__ = [
    "Action",
    "Change",
    "Client",
    "Condition",
    "EdgewardError",
    "Edit",
    "Feed",
    "FeedRecord",
    "Issued",
    "Item",
    "Location",
    "Partition",
    "Snapshot",
    "Timer",
    "Timers",
    "Transfer",
    "TransferError",
    "Watch",
    "WriteResponse",
    "absent",
    "add",
    "connect",
    "delete",
    "delete_range",
    "enqueue",
    "exists",
    "get",
    "integer_is",
    "put",
    "raise_to",
    "value_is",
    "version_is",
]
