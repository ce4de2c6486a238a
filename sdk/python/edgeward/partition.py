"""The calls on one partition. Times are in seconds, and a `timeout` includes all retries."""

from collections.abc import Iterable, Iterator
from typing import TypedDict, cast

from . import _native, messages, steps
from ._units import Bytes, to_age, to_bound, to_bytes, to_ttl
from ._writes import write
from .messages import Action, Condition, Item, Location, WriteResponse
from .streams import Snapshot, Watch

Transfer = _native.Transfer


class _Place(TypedDict):
    keyspace: str
    partition: bytes


class Partition:
    """An ordered map of keys to versioned values. The first write creates it near the client.

    A read with `max_age` or `at_least` may be answered from nearby. A write gets a fresh request ID, unless
    it is given the one of a call whose fate was unknown.
    """

    def __init__(self, connection: _native.Connection, keyspace: str, name: Bytes) -> None:
        self.keyspace, self.name, self._connection = keyspace, to_bytes(name), connection
        self._at, self._pair = _Place(keyspace=keyspace, partition=self.name), (keyspace, self.name)

    def __repr__(self) -> str:
        return f"Partition({self.keyspace!r}, {self.name!r})"

    def get(
        self, key: Bytes, *, max_age: float | None = None, at_least: int | None = None, timeout: float | None = None
    ) -> Item | None:
        return self.read(key, max_age=max_age, at_least=at_least, timeout=timeout).item

    def read(
        self, key: Bytes, *, max_age: float | None = None, at_least: int | None = None, timeout: float | None = None
    ) -> messages.GetResponse:
        """Like `get`, with the partition's version and the answer's age."""
        request = messages.GetRequest(**self._at, key=to_bytes(key), max_age_ms=to_age(max_age), at_least=at_least)
        return cast(messages.GetResponse, self._connection.call(request, timeout))

    def scan(
        self,
        prefix: Bytes = b"",
        *,
        start: Bytes = b"",
        end: Bytes | None = None,
        limit: int = 100,
        reverse: bool = False,
        max_age: float | None = None,
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> messages.ScanResponse:
        """One page. Its `next` is the `start` of the next page, or in reverse the `end`."""
        request = messages.ScanRequest(**self._at, prefix=to_bytes(prefix), start=to_bytes(start), end=to_bound(end))
        request.limit, request.reverse, request.max_age_ms, request.at_least = limit, reverse, to_age(max_age), at_least
        return cast(messages.ScanResponse, self._connection.call(request, timeout))

    def items(self, prefix: Bytes = b"", *, start: Bytes = b"", end: Bytes | None = None) -> Iterator[Item]:
        """Every item of a range, page by page. Use `snapshot` if they must all be of one version."""
        following: Bytes | None = start
        while following is not None:
            page = self.scan(prefix, start=following, end=end, limit=1000)
            yield from page.items
            following = page.next

    def count(
        self,
        prefix: Bytes = b"",
        *,
        start: Bytes = b"",
        end: Bytes | None = None,
        max_age: float | None = None,
        at_least: int | None = None,
        timeout: float | None = None,
    ) -> messages.CountResponse:
        request = messages.CountRequest(**self._at, prefix=to_bytes(prefix), start=to_bytes(start), end=to_bound(end))
        request.max_age_ms, request.at_least = to_age(max_age), at_least
        return cast(messages.CountResponse, self._connection.call(request, timeout))

    def snapshot(self, prefix: Bytes = b"", *, max_age: float | None = None, at_least: int | None = None) -> Snapshot:
        """All the keys with a prefix as of one version, however many pages that takes."""
        (version, items), age_ms = self._connection.snapshot((self._pair, to_bytes(prefix)), max_age, at_least)
        return Snapshot(version, items, age_ms)

    def watch(self, prefix: Bytes = b"", *, after: int | None = None) -> Watch:
        """The changes after a version, such as a snapshot's, or else from when it is first read."""
        return Watch(self._connection.watch(self._pair, to_bytes(prefix), after), lambda: self.snapshot(prefix))

    def outcome(self, request_id: str, *, timeout: float | None = None) -> messages.OutcomeResponse:
        """What became of a write. If it is neither `written` nor `rejected`, it may yet be applied."""
        request = messages.OutcomeRequest(**self._at, request_id=request_id.encode())
        return cast(messages.OutcomeResponse, self._connection.call(request, timeout))

    def put(
        self, key: Bytes, value: Bytes, *, ttl: float | None = None, request_id: str = "", timeout: float | None = None
    ) -> WriteResponse:
        request = messages.PutRequest(**self._at, key=to_bytes(key), value=to_bytes(value), ttl_ms=to_ttl(ttl))
        request.request_id = request_id.encode()
        return write(self._connection, request, timeout)

    def delete(self, key: Bytes, *, request_id: str = "", timeout: float | None = None) -> WriteResponse:
        request = messages.DeleteRequest(**self._at, request_id=request_id.encode(), key=to_bytes(key))
        return write(self._connection, request, timeout)

    def acknowledge(self, key: Bytes, actions: Iterable[Action] = (), *, timeout: float | None = None) -> bool:
        """Removes the timer with this key and does the actions, if it is still there. Gives whether it was."""
        return self.transact([steps.delete(key), *actions], when=[steps.exists(key)], timeout=timeout).applied

    def transact(
        self,
        actions: Iterable[Action],
        *,
        when: Iterable[Condition] = (),
        request_id: str = "",
        timeout: float | None = None,
    ) -> WriteResponse:
        """If every condition holds, does the actions, all or none. Otherwise `applied` is false."""
        request = self.part(actions, when=when)
        request.request_id = request_id.encode()
        return write(self._connection, request, timeout)

    def part(self, actions: Iterable[Action], *, when: Iterable[Condition] = ()) -> messages.TransactRequest:
        """This partition's part of a `Client.trade`. It sends nothing."""
        return messages.TransactRequest(**self._at, conditions=list(when), actions=list(actions))

    def destroy(self, *, request_id: str = "", timeout: float | None = None) -> WriteResponse:
        """Removes every key."""
        request = messages.DeletePartitionRequest(**self._at, request_id=request_id.encode())
        return write(self._connection, request, timeout)

    def expire(self, ttl: float | None, *, request_id: str = "", timeout: float | None = None) -> WriteResponse:
        """Destroys the partition after `ttl`. `None` cancels that."""
        request = messages.ExpirePartitionRequest(**self._at, request_id=request_id.encode(), ttl_ms=to_ttl(ttl))
        return write(self._connection, request, timeout)

    def create(self, site: str, *, timeout: float | None = None) -> Location:
        """Creates the partition, led at `site`, unless it exists."""
        return cast(Location, self._connection.call(messages.CreatePartitionRequest(**self._at, site=site), timeout))

    def locate(self, *, timeout: float | None = None) -> Location:
        return cast(Location, self._connection.call(messages.LocateRequest(**self._at), timeout))

    def move(self, site: str, *, timeout: float | None = None) -> Location:
        return cast(Location, self._connection.call(messages.MoveRequest(**self._at, site=site), timeout))

    def pin(self, site: str | None, *, timeout: float | None = None) -> Location:
        """Moves the leader to `site`, and keeps it there. `None` lets it follow its requests again."""
        return cast(Location, self._connection.call(messages.PinRequest(**self._at, site=site), timeout))

    def transfer(self, key: Bytes, to: "Partition", new_key: Bytes, *, timeout: float | None = None) -> None:
        """Moves one item, by a trade. After a `TimeoutError` it is in one of the two partitions."""
        self._connection.transfer((self._pair, to_bytes(key)), (to._pair, to_bytes(new_key)), timeout)

    def begin_transfer(self, item: Item, to: "Partition", new_key: Bytes, *, timeout: float | None = None) -> Transfer:
        """Puts an item in a parcel, if it is unchanged since it was read. `Transfer.finish` delivers it."""
        return self._connection.begin_transfer(self._pair, item, (to._pair, to_bytes(new_key)), timeout)

    def unfinished_transfers(self, *, timeout: float | None = None) -> list[Transfer]:
        return self._connection.unfinished_transfers(self._pair, timeout)

    def sweep_tickets(self, *, timeout: float | None = None) -> int:
        """Removes and counts the tickets that crashed transfers left below level 4."""
        return self._connection.sweep_tickets(self._pair, timeout)
