"""The changes of one partition, those of a whole keyspace, and a queue's timers."""

from __future__ import annotations

import threading
from collections.abc import Iterator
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

    def __init__(self, native: _native.Watch) -> None:
        self._native = native

    def next(self, *, timeout: float | None = None) -> WatchResponse:
        """The next changes, or a progress mark with none. A `TimeoutError` loses nothing."""
        return self._native.next(timeout)

    def restart(self) -> Snapshot:
        """Takes a snapshot of the watched keys, and goes on from there."""
        return Snapshot(*self._native.restart())

    def __iter__(self) -> Iterator[Change]:
        while True:
            yield from self.next().changes


class Feed:
    """One consumer. Its group gets every change at least once, in order within each partition."""

    def __init__(self, native: _native.Feed) -> None:
        self._native, self._turn = native, threading.Lock()
        self._last: list[FeedRecord] | None = None

    def next(self, *, timeout: float | None = None) -> list[FeedRecord]:
        """The next batch. The last one comes again, unless `ack` was called. A `TimeoutError` loses nothing."""
        with self._turn:
            self._last = None
            self._last = self._native.next(timeout)
            return self._last

    def ack(self, batch: list[FeedRecord]) -> None:
        """Says that the last batch has been dealt with. An earlier one comes again, so give each thread its own feed."""
        with self._turn:
            if batch is self._last:
                self._native.ack()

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
        """The next batch. A `TimeoutError` loses nothing."""
        return self._native.next(timeout)

    def close(self) -> None:
        """Gives back the timers that `next` has yet to return."""
        self._native.close()

    def __iter__(self) -> Iterator[Timer]:
        while True:
            yield from self.next()

    def __enter__(self) -> Timers:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
