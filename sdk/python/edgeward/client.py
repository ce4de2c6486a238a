"""A connection to a whole cluster."""

from __future__ import annotations

import os
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import cast

from . import _native, messages
from ._units import Bytes, to_bytes, to_ms
from ._writes import with_fate, write
from .messages import Action, WriteResponse
from .partition import Partition
from .streams import Feed, Timers


@dataclass(slots=True)
class Issued:
    """A partition whose name the cluster chose."""

    partition: Partition
    ends_at_ms: int
    written: WriteResponse


class Client:
    """Make one with `connect` in each process, and share it among threads."""

    def __init__(self, connection: _native.Connection) -> None:
        self._connection = connection

    @property
    def site(self) -> str:
        return self._connection.site()

    @property
    def zone(self) -> str:
        return self._connection.zone()

    @property
    def extra_attempts(self) -> int:
        """How many retries and hedges it has made."""
        return self._connection.extra_attempts()

    def partition(self, keyspace: str, name: Bytes) -> Partition:
        """Names a partition, which need not exist."""
        return Partition(self._connection, keyspace, name)

    def trade(
        self,
        parts: Iterable[messages.TransactRequest],
        *,
        decider: Partition | None = None,
        request_id: str = "",
        timeout: float | None = None,
    ) -> WriteResponse:
        """Runs a `Partition.part` in each of up to 32 partitions, all or none, as if at one moment.

        A busy partition serves most trades if it is their `decider`.
        """
        request = messages.TradeRequest(request_id=request_id.encode(), parts=list(parts))
        if decider is not None:
            places = [(part.keyspace, part.partition) for part in request.parts]
            if (decider.keyspace, decider.name) not in places:
                raise ValueError(f"{decider} has no part in the trade")
            request.decider = places.index((decider.keyspace, decider.name))
        return write(self._connection, request, timeout)

    def issue(
        self,
        keyspace: str,
        actions: Iterable[Action],
        *,
        lifetime: float,
        prefix: Bytes = b"",
        request_id: str = "",
        birth_zone: str = "",
        timeout: float | None = None,
    ) -> Issued:
        """Creates a partition nearby, which finishes when it is destroyed or its lifetime is over.

        A repeat needs the `request_id`, and as `birth_zone` the `zone` of the client that first made the call.
        """
        request = messages.IssuePartitionRequest(keyspace, to_bytes(prefix), request_id.encode(), birth_zone)
        request.lifetime_ms, request.actions = to_ms(lifetime), list(actions)

        def send() -> Issued:
            it = self._connection.issue(request, timeout)
            return Issued(self.partition(keyspace, it.partition), it.ends_at_ms, cast(WriteResponse, it.write))

        return with_fate(request, send)

    def feed(self, keyspace: str, group: str, *, zones: Sequence[str] = (), lease: float = 10) -> Feed:
        """Joins a group that `edgeward keyspace alter` has added. `zones` takes only what is led in those."""
        return Feed(self._connection.feed(keyspace, group, zones, lease))

    def timers(
        self, keyspace: str, queue: str, *, zones: Sequence[str] = (), lease: float = 10, limit: int = 64
    ) -> Timers:
        """Joins a queue's workers. It takes up to `limit` timers from each node at once."""
        return Timers(self._connection.timers((keyspace, queue), zones, lease, limit))

    def set_token(self, token: str) -> None:
        """Replaces the token, such as before it expires."""
        self._connection.set_token(token)

    def close(self) -> None:
        """Ends its calls, watches and feeds, which then raise `RuntimeError`. A write's is an `EdgewardError` too."""
        self._connection.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect(
    address: str | None = None,
    *,
    token: str | None = None,
    ca: str | os.PathLike[str] | None = None,
    plaintext: bool = False,
    site: str | None = None,
    observer: bool = False,
    timeout: float = 5,
    routes: Mapping[str, str] | None = None,
) -> Client:
    """Connects to a cluster.

    Args:
        address: The `host:port` of a few nodes, with commas between. By default `$EDGEWARD_ADDRESS`.
        token: By default `$EDGEWARD_TOKEN`.
        ca: The file of the cluster's CA certificate. By default `$EDGEWARD_CA`.
        plaintext: Uses no TLS, for nodes that were started with `--plaintext`.
        site: Where this client is. By default `$EDGEWARD_SITE`, or the site of the first node that answers.
        observer: Keeps its reads from drawing partitions towards it, as suits analysis.
        timeout: How many seconds a call may take, retries included, unless it says otherwise.
        routes: The address to dial in place of a node's own, such as the end of a tunnel.
    """
    settings = {
        "seeds": (address or _required("address")).split(","),
        "token": token or _required("token"),
        "ca_pem": None if plaintext else Path(ca or _required("ca")).read_bytes(),
        "site": site or _variable("site") or None,
        "observer": observer,
        "timeout": timeout,
        "routes": dict(routes or {}),
    }
    return Client(_native.Connection(settings))


def _variable(setting: str) -> str:
    """A file that was saved on Windows leaves a byte-order mark and a carriage return."""
    return os.environ.get(f"EDGEWARD_{setting.upper()}", "").strip("\ufeff \t\r\n")


def _required(setting: str) -> str:
    if value := _variable(setting):
        return value
    raise ValueError(f"give `{setting}`, or set EDGEWARD_{setting.upper()}")
