"""Why a call failed."""

from typing import Literal

from .messages import Error

TransferFailure = Literal["missing", "occupied", "not_begun", "blocked", "destination_finished", "interrupted"]


class EdgewardError(Exception):
    """A call that failed, after all its retries.

    If `fate` is "retry" or "refused", the write was not applied and never will be. If it is "unknown",
    the write applies once or never: repeat it with `request_id`.
    """

    def __init__(self, error: Error) -> None:
        super().__init__(error)
        self.reason, self.fate, self.request_id = error.reason, error.fate, error.request_id
        self.message, self.retry_after_ms = error.message, error.retry_after_ms

    def __str__(self) -> str:
        return self.message


class ClosedError(EdgewardError, RuntimeError):
    """A write or a placement that was under way when its client was closed. Its fate is "unknown"."""


class TransferError(Exception):
    """A transfer that did not finish. Its item is in exactly one partition."""

    def __init__(self, kind: TransferFailure, message: str) -> None:
        super().__init__(kind, message)
        self.kind, self.message = kind, message

    def __str__(self) -> str:
        return self.message
