# Generated from edgeward.proto by scripts/generate-wire. Do not edit.
"""The API's messages. edgeward.proto says what each field means."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

Compare = Literal[
    "equal",
    "not_equal",
    "less",
    "less_or_equal",
    "greater",
    "greater_or_equal",
]
Fate = Literal[
    "unknown",
    "retry",
    "refused",
]
Reason = Literal[
    "unspecified",
    "overloaded",
    "not_serving",
    "unavailable",
    "timed_out",
    "too_many_watches",
    "unreachable",
    "too_many_connections",
    "not_placed",
    "contended",
    "bad_token",
    "token_expired",
    "token_revoked",
    "forbidden",
    "no_such_keyspace",
    "no_such_partition",
    "no_such_site",
    "no_such_route",
    "keyspace_exists",
    "cannot_place",
    "overtaken",
    "pinned",
    "catalog_full",
    "unsafe_change",
    "no_such_group",
    "malformed",
    "bad_name",
    "empty_key",
    "key_too_large",
    "value_too_large",
    "too_many_steps",
    "transaction_too_large",
    "request_too_large",
    "partition_full",
    "not_an_integer",
    "overflow",
    "results_full",
    "bad_request_id",
    "request_id_reused",
    "request_id_from_future",
    "request_id_expired",
    "changes_gone",
    "finished",
]
EditKind = Literal[
    "put",
    "deleted",
    "partition_deleted",
]
FeedRecordEvent = Literal[
    "change",
    "gap",
    "restored",
    "replaced",
    "state",
    "settings",
]
MoveRecordCause = Literal[
    "unspecified",
    "asked",
    "followed",
    "balanced",
    "drained",
    "repaired",
    "elected",
    "relieved",
]
SpanStage = Literal[
    "unspecified",
    "retry",
    "link",
    "admission",
    "turn",
    "lookup",
    "creation",
    "redirect",
    "forward",
    "handoff",
    "election",
    "sync",
    "replication",
    "reply",
]


@dataclass(slots=True)
class Item:
    key: bytes = b""
    value: bytes = b""
    version: int = 0
    expires_at_ms: int | None = None


@dataclass(slots=True)
class GetRequest:
    keyspace: str = ""
    partition: bytes = b""
    key: bytes = b""
    max_age_ms: int | None = None
    at_least: int | None = None


@dataclass(slots=True)
class GetResponse:
    version: int = 0
    leader: int | None = None
    item: Item | None = None
    age_ms: int | None = None


@dataclass(slots=True)
class ScanRequest:
    keyspace: str = ""
    partition: bytes = b""
    start: bytes = b""
    end: bytes | None = None
    prefix: bytes = b""
    limit: int = 0
    reverse: bool = False
    max_age_ms: int | None = None
    at_least: int | None = None


@dataclass(slots=True)
class ScanResponse:
    version: int = 0
    leader: int | None = None
    items: Sequence[Item] = ()
    next: bytes | None = None
    age_ms: int | None = None


@dataclass(slots=True)
class CountRequest:
    keyspace: str = ""
    partition: bytes = b""
    start: bytes = b""
    end: bytes | None = None
    prefix: bytes = b""
    max_age_ms: int | None = None
    at_least: int | None = None


@dataclass(slots=True)
class CountResponse:
    version: int = 0
    leader: int | None = None
    count: int = 0
    age_ms: int | None = None


@dataclass(slots=True)
class OutcomeRequest:
    keyspace: str = ""
    partition: bytes = b""
    request_id: bytes = b""


@dataclass(slots=True)
class OutcomeResponse:
    version: int = 0
    leader: int | None = None
    written: WriteResponse | None = None
    rejected: Error | None = None


@dataclass(slots=True)
class PutRequest:
    keyspace: str = ""
    partition: bytes = b""
    request_id: bytes = b""
    key: bytes = b""
    value: bytes = b""
    ttl_ms: int | None = None


@dataclass(slots=True)
class DeleteRequest:
    keyspace: str = ""
    partition: bytes = b""
    request_id: bytes = b""
    key: bytes = b""


@dataclass(slots=True)
class TransactRequest:
    keyspace: str = ""
    partition: bytes = b""
    request_id: bytes = b""
    conditions: Sequence[Condition] = ()
    actions: Sequence[Action] = ()


@dataclass(slots=True)
class TradeRequest:
    request_id: bytes = b""
    parts: Sequence[TransactRequest] = ()
    decider: int | None = None


@dataclass(slots=True)
class Condition:
    key: bytes = b""
    compare: Compare = "equal"
    exists: bool | None = None
    version: int | None = None
    value: bytes | None = None
    integer: int | None = None


@dataclass(slots=True)
class Action:
    put: ActionPut | None = None
    delete: ActionDelete | None = None
    add: ActionAdd | None = None
    get: ActionGet | None = None
    max: ActionMax | None = None
    delete_range: ActionDeleteRange | None = None
    enqueue: ActionEnqueue | None = None


@dataclass(slots=True)
class IssuePartitionRequest:
    keyspace: str = ""
    prefix: bytes = b""
    request_id: bytes = b""
    zone: str = ""
    lifetime_ms: int = 0
    actions: Sequence[Action] = ()


@dataclass(slots=True)
class IssuePartitionResponse:
    partition: bytes = b""
    ends_at_ms: int = 0
    write: WriteResponse | None = None


@dataclass(slots=True)
class DeletePartitionRequest:
    keyspace: str = ""
    partition: bytes = b""
    request_id: bytes = b""


@dataclass(slots=True)
class ExpirePartitionRequest:
    keyspace: str = ""
    partition: bytes = b""
    request_id: bytes = b""
    ttl_ms: int | None = None


@dataclass(slots=True)
class WriteResponse:
    version: int = 0
    leader: int | None = None
    failed_condition: int | None = None
    results: Sequence[ActionResult] = ()
    applied: bool = False


@dataclass(slots=True)
class ActionResult:
    existed: bool | None = None
    sum: int | None = None
    got: ActionResultGot | None = None
    max: ActionResultMax | None = None
    deleted_range: ActionResultDeletedRange | None = None


@dataclass(slots=True)
class WatchRequest:
    keyspace: str = ""
    partition: bytes = b""
    prefix: bytes = b""
    after: int | None = None
    credit: int = 0


@dataclass(slots=True)
class WatchResponse:
    through: int = 0
    leader: int | None = None
    changes: Sequence[Change] = ()


@dataclass(slots=True)
class Change:
    version: int = 0
    edits: Sequence[Edit] = ()


@dataclass(slots=True)
class Edit:
    kind: EditKind = "put"
    key: bytes = b""
    value: bytes = b""
    expired: bool = False
    expires_at_ms: int | None = None
    old_value: bytes | None = None
    old_value_omitted: bool | None = None
    provisional_ttl_ms: int | None = None


@dataclass(slots=True)
class FeedRequest:
    keyspace: str = ""
    group: str = ""
    consumer: int = 0
    node: int = 0
    receipt: bytes = b""
    lease_ms: int | None = None
    queue: str = ""
    limit: int = 0


@dataclass(slots=True)
class Timer:
    partition: bytes = b""
    key: bytes = b""
    payload: bytes = b""
    due_ms: int = 0
    attempt: int = 0


@dataclass(slots=True)
class FeedResponse:
    records: Sequence[FeedRecord] = ()
    leader: int | None = None
    receipt: bytes = b""
    waiting_partitions: int | None = None
    kept_bytes: int = 0
    lag_ms: int = 0
    waiting_editions: Sequence[int] = ()
    covers: Sequence[int] = ()
    timers: Sequence[Timer] = ()


@dataclass(slots=True)
class FeedRecord:
    event: FeedRecordEvent = "change"
    partition: bytes = b""
    edition: int = 0
    version: int = 0
    time_ms: int = 0
    subject: str = ""
    request_id: str = ""
    trade_id: str = ""
    partners: Sequence[FeedRecordPartner] = ()
    edits: Sequence[Edit] = ()
    after: int = 0
    start: bytes = b""
    end: bytes | None = None
    items: Sequence[Item] = ()
    was_empty: bool = False
    step: int = 0
    expires_at_ms: int | None = None
    provisional_ttl_ms: int | None = None
    pinned: str | None = None
    provisional_keys: Sequence[FeedRecordProvisional] = ()
    trades_sum: int | None = None
    held_for: int = 0


@dataclass(slots=True)
class CreatePartitionsRequest:
    keyspace: str = ""
    partitions: Sequence[bytes] = ()
    site: str = ""


@dataclass(slots=True)
class CreatePartitionsResponse:
    creations: Sequence[CreatePartitionsResponseCreation] = ()


@dataclass(slots=True)
class CreatePartitionRequest:
    keyspace: str = ""
    partition: bytes = b""
    site: str = ""


@dataclass(slots=True)
class LocateRequest:
    keyspace: str = ""
    partition: bytes = b""


@dataclass(slots=True)
class MoveRequest:
    keyspace: str = ""
    partition: bytes = b""
    site: str = ""
    move_id: int = 0


@dataclass(slots=True)
class PinRequest:
    keyspace: str = ""
    partition: bytes = b""
    site: str | None = None
    move_id: int = 0


@dataclass(slots=True)
class Location:
    version: int = 0
    leader: int = 0
    site: str = ""
    zone: str = ""
    bytes: int = 0
    ballot: Ballot | None = None
    live_intents: Sequence[Intent] = ()
    election_zones: Sequence[str] = ()
    whole: bool = False
    pinned: str | None = None
    moves: Sequence[MoveRecord] = ()
    result_bytes: int = 0


@dataclass(slots=True)
class Ballot:
    generation: int = 0
    round: int = 0
    candidate: int = 0
    hop: int = 0


@dataclass(slots=True)
class Intent:
    ballot: Ballot | None = None
    data_groups: Sequence[IntentGroup] = ()
    witness_groups: Sequence[IntentGroup] = ()


@dataclass(slots=True)
class MoveRecord:
    unix_ms: int = 0
    from_: int = 0
    to: int = 0
    cause: MoveRecordCause = "unspecified"


@dataclass(slots=True)
class StreamHello:
    token: str = ""
    site: str = ""
    in_parts: bool = False


@dataclass(slots=True)
class CallBatch:
    calls: Sequence[Call] = ()
    ping: bool = False
    demand: int = 0


@dataclass(slots=True)
class Call:
    tag: int = 0
    timeout_ms: int = 0
    get: GetRequest | None = None
    put: PutRequest | None = None
    delete: DeleteRequest | None = None
    scan: ScanRequest | None = None
    transact: TransactRequest | None = None
    outcome: OutcomeRequest | None = None
    watch: WatchRequest | None = None
    create_partition: CreatePartitionRequest | None = None
    delete_partition: DeletePartitionRequest | None = None
    expire_partition: ExpirePartitionRequest | None = None
    locate: LocateRequest | None = None
    move: MoveRequest | None = None
    pin: PinRequest | None = None
    trace: bool = False
    issue_partition: IssuePartitionRequest | None = None
    count: CountRequest | None = None
    trade: TradeRequest | None = None
    feed: FeedRequest | None = None


@dataclass(slots=True)
class ReplyBatch:
    replies: Sequence[Reply] = ()
    catalog_version: int = 0
    avoid: bool = False
    pong: bool = False
    call_limit: int = 0
    max_wait_ms: int = 0
    slow: bool = False
    receiving: bool = False
    min_time_ms: int = 0
    destination_limit: int = 0
    down: Sequence[int] = ()
    part: bytes = b""
    last_part: bytes = b""
    error: Error | None = None
    cut_off: bool = False


@dataclass(slots=True)
class Reply:
    tag: int = 0
    error: Error | None = None
    get: GetResponse | None = None
    write: WriteResponse | None = None
    scan: ScanResponse | None = None
    outcome: OutcomeResponse | None = None
    watch: WatchResponse | None = None
    location: Location | None = None
    issued: IssuePartitionResponse | None = None
    count: CountResponse | None = None
    feed: FeedResponse | None = None
    successor: int | None = None
    trace: Sequence[Span] = ()
    more: bool = False


@dataclass(slots=True)
class Span:
    stage: SpanStage = "unspecified"
    micros: int = 0


@dataclass(slots=True)
class TransferRecord:
    keyspace: str = ""
    partition: bytes = b""
    key: bytes = b""
    value: bytes = b""
    version: int = 0
    source_keyspace: str = ""
    source_key: bytes = b""


@dataclass(slots=True)
class Error:
    reason: Reason = "unspecified"
    fate: Fate = "unknown"
    message: str = ""
    leader: int | None = None
    request_id: str = ""
    retry_after_ms: int = 0


@dataclass(slots=True)
class ActionPut:
    key: bytes = b""
    value: bytes = b""
    ttl_ms: int | None = None


@dataclass(slots=True)
class ActionDelete:
    key: bytes = b""


@dataclass(slots=True)
class ActionAdd:
    key: bytes = b""
    delta: int = 0


@dataclass(slots=True)
class ActionGet:
    key: bytes = b""


@dataclass(slots=True)
class ActionMax:
    key: bytes = b""
    value: int = 0


@dataclass(slots=True)
class ActionDeleteRange:
    start: bytes = b""
    end: bytes | None = None
    prefix: bytes = b""
    limit: int = 0


@dataclass(slots=True)
class ActionEnqueue:
    queue: str = ""
    payload: bytes = b""
    delay_ms: int = 0


@dataclass(slots=True)
class ActionResultGot:
    item: Item | None = None


@dataclass(slots=True)
class ActionResultMax:
    value: int = 0
    raised: bool = False


@dataclass(slots=True)
class ActionResultDeletedRange:
    count: int = 0
    more: bool = False


@dataclass(slots=True)
class FeedRecordProvisional:
    key: bytes = b""
    ttl_ms: int = 0


@dataclass(slots=True)
class FeedRecordPartner:
    keyspace: str = ""
    partition: bytes = b""


@dataclass(slots=True)
class CreatePartitionsResponseCreation:
    partition: bytes = b""
    leader: int | None = None
    error: Error | None = None


@dataclass(slots=True)
class IntentGroup:
    nodes: Sequence[int] = ()
