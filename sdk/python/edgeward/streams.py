"""The changes of one partition, those of a whole keyspace, and a queue's timers.

Python runs signals' handlers just after a call, which would lose its result, but not after an unpacking or an assignment.
So whatever takes a change or a timer for good is one of those two.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass

from . import _native
from .messages import Change, FeedRecord, Timer, WatchResponse


@dataclass(slots=True)
class Snapshot:
    """The keys with a prefix, as they were at one version."""

    version: int
    items: dict[bytes, bytes]
    age_ms: int = 0

    def apply(self, change: Change) -> None:
        """Brings it up to date with the next change from its watch."""
        for edit in change.edits:
            if edit.kind == "put":
                self.items[edit.key] = edit.value
            elif edit.kind == "deleted":
                self.items.pop(edit.key, None)
            else:
                self.items.clear()
        self.version = change.version


class Watch:
    """Every change to the keys with a prefix: in order, once, with transactions whole.

    It waits out every passing failure. After the reason "changes_gone", call `restart`.
    """

    def __init__(self, native: _native.Watch, snapshot: Callable[[], Snapshot]) -> None:
        self._native, self._snapshot = native, snapshot

    def next(self, *, timeout: float | None = None) -> WatchResponse:
        """The next changes, or a progress mark with none. A `TimeoutError` or an interruption loses nothing."""
        [response] = map(self._native.next, [timeout])
        return response

    def restart(self) -> Snapshot:
        """Takes a snapshot of the watched keys, and goes on from there."""
        snapshot = self._snapshot()
        self._native.after = snapshot.version
        return snapshot

    def __iter__(self) -> Iterator[Change]:
        """The changes one by one. Another loop, or `next`, goes on where this one has stopped."""
        return self._native


class Feed:
    """One consumer. Its group gets every change at least once, in order within each partition."""

    def __init__(self, native: _native.Feed) -> None:
        self._native = native
        self._last: tuple[int, list[FeedRecord]] = (0, [])

    def next(self, *, timeout: float | None = None) -> list[FeedRecord]:
        """The next batch. The last one comes again, unless `ack` was called. A `TimeoutError` loses nothing."""
        self._last = last = self._native.next(timeout)
        return last[1]

    def ack(self, batch: list[FeedRecord]) -> None:
        """Says that the last batch has been dealt with. An earlier one comes again, so give each thread its own feed."""
        number, last = self._last
        if batch is last:
            self._native.ack(number)

    def close(self) -> None:
        """Waits a moment for the nodes to hear what was acknowledged, and gives the rest back to the group."""
        self._native.close()

    def __iter__(self) -> Iterator[FeedRecord]:
        """Acknowledges each batch once the loop's body has finished with its last record."""
        while True:
            batch = self.next()
            yield from batch
            self.ack(batch)

    def __enter__(self) -> Feed:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Timers:
    """One worker. It gets each due timer, and again after its lease, until `Partition.acknowledge` has removed it."""

    def __init__(self, native: _native.Timers) -> None:
        self._native = native

    def next(self, *, timeout: float | None = None) -> list[Timer]:
        """The next batch. A `TimeoutError` or an interruption loses nothing."""
        [batch] = map(self._native.next, [timeout])
        return batch

    def close(self) -> None:
        """Gives back the timers that `next` has yet to return."""
        self._native.close()

    def __iter__(self) -> Iterator[Timer]:
        return self._native

    def __enter__(self) -> Timers:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
