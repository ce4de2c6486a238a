// Generated from edgeward.proto by scripts/generate-wire. Do not edit.

import type { Bytes } from "../bytes.js";
import type { Reader, Writer } from "./protobuf.js";

const EMPTY: Uint8Array = new Uint8Array();

export const CAUSE = {
  unspecified: 0,
  asked: 1,
  followed: 2,
  balanced: 3,
  drained: 4,
  repaired: 5,
  elected: 6,
  relieved: 7,
} as const;

export const COMPARE = {
  equal: 0,
  not_equal: 1,
  less: 2,
  less_or_equal: 3,
  greater: 4,
  greater_or_equal: 5,
} as const;

export const EVENT = {
  change: 0,
  gap: 1,
  restored: 2,
  replaced: 3,
  state: 4,
  settings: 5,
} as const;

export const FATE = {
  unknown: 0,
  retry: 1,
  refused: 2,
} as const;

export const KIND = {
  put: 0,
  deleted: 1,
  partition_deleted: 2,
} as const;

export const REASON = {
  unspecified: 0,
  overloaded: 1,
  not_serving: 2,
  unavailable: 3,
  timed_out: 4,
  too_many_watches: 5,
  unreachable: 6,
  too_many_connections: 7,
  not_placed: 8,
  contended: 9,
  bad_token: 10,
  token_expired: 11,
  token_revoked: 12,
  forbidden: 13,
  no_such_keyspace: 20,
  no_such_partition: 21,
  no_such_site: 22,
  no_such_route: 23,
  keyspace_exists: 24,
  cannot_place: 25,
  overtaken: 26,
  pinned: 27,
  catalog_full: 28,
  unsafe_change: 29,
  no_such_group: 56,
  malformed: 30,
  bad_name: 31,
  empty_key: 32,
  key_too_large: 33,
  value_too_large: 34,
  too_many_steps: 35,
  transaction_too_large: 36,
  request_too_large: 37,
  partition_full: 38,
  not_an_integer: 39,
  overflow: 40,
  results_full: 41,
  bad_request_id: 50,
  request_id_reused: 51,
  request_id_from_future: 52,
  request_id_expired: 53,
  changes_gone: 54,
  finished: 55,
} as const;

export const STAGE = {
  unspecified: 0,
  retry: 1,
  link: 2,
  admission: 3,
  turn: 4,
  lookup: 5,
  creation: 6,
  redirect: 7,
  forward: 8,
  handoff: 9,
  election: 10,
  sync: 11,
  replication: 12,
  reply: 13,
} as const;

export const CALL_BATCH_CALLS = 1;

export interface StreamHelloOut {
  readonly token: string;
  readonly site: string;
  readonly inParts?: boolean;
}

export function writeStreamHello(to: Writer, it: StreamHelloOut): Writer {
  to.text(1, it.token);
  to.text(2, it.site);
  to.bool(3, it.inParts);
  return to;
}

export interface CallBatchOut {
  readonly calls?: readonly CallOut[];
  readonly ping?: boolean;
  readonly demand?: number;
}

export function writeCallBatch(to: Writer, it: CallBatchOut): Writer {
  for (const each of it.calls ?? []) to.message(1, () => writeCall(to, each));
  to.bool(2, it.ping);
  to.uint(3, it.demand);
  return to;
}

export interface TransferRecordOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly key: Bytes;
  readonly value: Bytes;
  readonly version?: bigint;
  readonly sourceKeyspace: string;
  readonly sourceKey: Bytes;
}

export function writeTransferRecord(to: Writer, it: TransferRecordOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.key);
  to.bytes(4, it.value);
  to.uint64(5, it.version);
  to.text(6, it.sourceKeyspace);
  to.bytes(7, it.sourceKey);
  return to;
}

export interface CallOut {
  readonly tag?: number;
  readonly timeoutMs?: number;
  readonly get?: GetRequestOut;
  readonly put?: PutRequestOut;
  readonly delete?: DeleteRequestOut;
  readonly scan?: ScanRequestOut;
  readonly transact?: TransactRequestOut;
  readonly outcome?: OutcomeRequestOut;
  readonly watch?: WatchRequestOut;
  readonly createPartition?: CreatePartitionRequestOut;
  readonly deletePartition?: DeletePartitionRequestOut;
  readonly expirePartition?: ExpirePartitionRequestOut;
  readonly locate?: LocateRequestOut;
  readonly move?: MoveRequestOut;
  readonly pin?: PinRequestOut;
  readonly count?: CountRequestOut;
  readonly issuePartition?: IssuePartitionRequestOut;
  readonly trade?: TradeRequestOut;
  readonly feed?: FeedRequestOut;
  readonly trace?: boolean;
}

export function writeCall(to: Writer, it: CallOut): Writer {
  to.uint(1, it.tag);
  to.uint32(2, it.timeoutMs);
  if ("get" in it) to.message(3, () => writeGetRequest(to, it.get!));
  if ("put" in it) to.message(4, () => writePutRequest(to, it.put!));
  if ("delete" in it) to.message(5, () => writeDeleteRequest(to, it.delete!));
  if ("scan" in it) to.message(6, () => writeScanRequest(to, it.scan!));
  if ("transact" in it) to.message(7, () => writeTransactRequest(to, it.transact!));
  if ("outcome" in it) to.message(8, () => writeOutcomeRequest(to, it.outcome!));
  if ("watch" in it) to.message(9, () => writeWatchRequest(to, it.watch!));
  if ("createPartition" in it) to.message(10, () => writeCreatePartitionRequest(to, it.createPartition!));
  if ("deletePartition" in it) to.message(11, () => writeDeletePartitionRequest(to, it.deletePartition!));
  if ("expirePartition" in it) to.message(12, () => writeExpirePartitionRequest(to, it.expirePartition!));
  if ("locate" in it) to.message(13, () => writeLocateRequest(to, it.locate!));
  if ("move" in it) to.message(14, () => writeMoveRequest(to, it.move!));
  if ("pin" in it) to.message(15, () => writePinRequest(to, it.pin!));
  if ("count" in it) to.message(20, () => writeCountRequest(to, it.count!));
  if ("issuePartition" in it) to.message(17, () => writeIssuePartitionRequest(to, it.issuePartition!));
  if ("trade" in it) to.message(21, () => writeTradeRequest(to, it.trade!));
  if ("feed" in it) to.message(22, () => writeFeedRequest(to, it.feed!));
  to.bool(16, it.trace);
  return to;
}

export interface GetRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly key: Bytes;
  readonly maxAgeMs?: number;
  readonly atLeast?: bigint;
}

export function writeGetRequest(to: Writer, it: GetRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.key);
  to.uint32(4, it.maxAgeMs);
  to.uint64(5, it.atLeast);
  return to;
}

export interface PutRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly requestId: Bytes;
  readonly key: Bytes;
  readonly value: Bytes;
  readonly ttlMs?: number;
}

export function writePutRequest(to: Writer, it: PutRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.requestId);
  to.bytes(4, it.key);
  to.bytes(5, it.value);
  to.uint(6, it.ttlMs);
  return to;
}

export interface DeleteRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly requestId: Bytes;
  readonly key: Bytes;
}

export function writeDeleteRequest(to: Writer, it: DeleteRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.requestId);
  to.bytes(4, it.key);
  return to;
}

export interface ScanRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly start: Bytes;
  readonly end?: Bytes;
  readonly prefix: Bytes;
  readonly limit?: number;
  readonly reverse?: boolean;
  readonly maxAgeMs?: number;
  readonly atLeast?: bigint;
}

export function writeScanRequest(to: Writer, it: ScanRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.start);
  to.optionalBytes(4, it.end);
  to.bytes(5, it.prefix);
  to.uint32(6, it.limit);
  to.bool(7, it.reverse);
  to.uint32(8, it.maxAgeMs);
  to.uint64(9, it.atLeast);
  return to;
}

export interface TransactRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly requestId: Bytes;
  readonly conditions?: readonly ConditionOut[];
  readonly actions?: readonly ActionOut[];
}

export function writeTransactRequest(to: Writer, it: TransactRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.requestId);
  for (const each of it.conditions ?? []) to.message(4, () => writeCondition(to, each));
  for (const each of it.actions ?? []) to.message(5, () => writeAction(to, each));
  return to;
}

export interface OutcomeRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly requestId: Bytes;
}

export function writeOutcomeRequest(to: Writer, it: OutcomeRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.requestId);
  return to;
}

export interface WatchRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly prefix: Bytes;
  readonly after?: bigint;
  readonly credit?: number;
}

export function writeWatchRequest(to: Writer, it: WatchRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.prefix);
  to.uint64(4, it.after);
  to.uint32(5, it.credit);
  return to;
}

export interface CreatePartitionRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly site: string;
}

export function writeCreatePartitionRequest(to: Writer, it: CreatePartitionRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.text(3, it.site);
  return to;
}

export interface DeletePartitionRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly requestId: Bytes;
}

export function writeDeletePartitionRequest(to: Writer, it: DeletePartitionRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.requestId);
  return to;
}

export interface ExpirePartitionRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly requestId: Bytes;
  readonly ttlMs?: number;
}

export function writeExpirePartitionRequest(to: Writer, it: ExpirePartitionRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.requestId);
  to.uint(4, it.ttlMs);
  return to;
}

export interface LocateRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
}

export function writeLocateRequest(to: Writer, it: LocateRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  return to;
}

export interface MoveRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly site: string;
  readonly moveId?: number;
}

export function writeMoveRequest(to: Writer, it: MoveRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.text(3, it.site);
  to.uint(4, it.moveId);
  return to;
}

export interface PinRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly site?: string;
  readonly moveId?: number;
}

export function writePinRequest(to: Writer, it: PinRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  if ("site" in it) to.text(3, it.site!);
  to.uint(4, it.moveId);
  return to;
}

export interface CountRequestOut {
  readonly keyspace: string;
  readonly partition: Bytes;
  readonly start: Bytes;
  readonly end?: Bytes;
  readonly prefix: Bytes;
  readonly maxAgeMs?: number;
  readonly atLeast?: bigint;
}

export function writeCountRequest(to: Writer, it: CountRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.partition);
  to.bytes(3, it.start);
  to.optionalBytes(4, it.end);
  to.bytes(5, it.prefix);
  to.uint32(6, it.maxAgeMs);
  to.uint64(7, it.atLeast);
  return to;
}

export interface IssuePartitionRequestOut {
  readonly keyspace: string;
  readonly prefix: Bytes;
  readonly requestId: Bytes;
  readonly zone: string;
  readonly lifetimeMs?: number;
  readonly actions?: readonly ActionOut[];
}

export function writeIssuePartitionRequest(to: Writer, it: IssuePartitionRequestOut): Writer {
  to.text(1, it.keyspace);
  to.bytes(2, it.prefix);
  to.bytes(3, it.requestId);
  to.text(4, it.zone);
  to.uint(5, it.lifetimeMs);
  for (const each of it.actions ?? []) to.message(6, () => writeAction(to, each));
  return to;
}

export interface TradeRequestOut {
  readonly requestId: Bytes;
  readonly parts?: readonly TransactRequestOut[];
  readonly decider?: number;
}

export function writeTradeRequest(to: Writer, it: TradeRequestOut): Writer {
  to.bytes(1, it.requestId);
  for (const each of it.parts ?? []) to.message(2, () => writeTransactRequest(to, each));
  to.uint32(3, it.decider);
  return to;
}

export interface FeedRequestOut {
  readonly keyspace: string;
  readonly group: string;
  readonly consumer?: number;
  readonly node?: number;
  readonly receipt: Bytes;
  readonly leaseMs?: number;
  readonly queue: string;
  readonly limit?: number;
}

export function writeFeedRequest(to: Writer, it: FeedRequestOut): Writer {
  to.text(1, it.keyspace);
  to.text(2, it.group);
  to.uint(3, it.consumer);
  to.uint32(4, it.node);
  to.bytes(5, it.receipt);
  to.uint32(6, it.leaseMs);
  to.text(7, it.queue);
  to.uint32(8, it.limit);
  return to;
}

export interface ConditionOut {
  readonly key: Bytes;
  readonly compare?: number;
  readonly exists?: boolean;
  readonly version?: bigint;
  readonly value?: Bytes;
  readonly integer?: bigint | number;
}

export function writeCondition(to: Writer, it: ConditionOut): Writer {
  to.bytes(1, it.key);
  to.uint(2, it.compare);
  if ("exists" in it) to.bool(3, it.exists!);
  if ("version" in it) to.uint64(4, it.version!);
  if ("value" in it) to.bytes(5, it.value!);
  if ("integer" in it) to.sint64(6, it.integer!);
  return to;
}

export interface ActionOut {
  readonly put?: ActionPutOut;
  readonly delete?: ActionDeleteOut;
  readonly add?: ActionAddOut;
  readonly get?: ActionGetOut;
  readonly max?: ActionMaxOut;
  readonly deleteRange?: ActionDeleteRangeOut;
  readonly enqueue?: ActionEnqueueOut;
}

export function writeAction(to: Writer, it: ActionOut): Writer {
  if ("put" in it) to.message(1, () => writeActionPut(to, it.put!));
  if ("delete" in it) to.message(2, () => writeActionDelete(to, it.delete!));
  if ("add" in it) to.message(3, () => writeActionAdd(to, it.add!));
  if ("get" in it) to.message(4, () => writeActionGet(to, it.get!));
  if ("max" in it) to.message(5, () => writeActionMax(to, it.max!));
  if ("deleteRange" in it) to.message(6, () => writeActionDeleteRange(to, it.deleteRange!));
  if ("enqueue" in it) to.message(7, () => writeActionEnqueue(to, it.enqueue!));
  return to;
}

export interface ActionPutOut {
  readonly key: Bytes;
  readonly value: Bytes;
  readonly ttlMs?: number;
}

export function writeActionPut(to: Writer, it: ActionPutOut): Writer {
  to.bytes(1, it.key);
  to.bytes(2, it.value);
  to.uint(3, it.ttlMs);
  return to;
}

export interface ActionDeleteOut {
  readonly key: Bytes;
}

export function writeActionDelete(to: Writer, it: ActionDeleteOut): Writer {
  to.bytes(1, it.key);
  return to;
}

export interface ActionAddOut {
  readonly key: Bytes;
  readonly delta: bigint | number;
}

export function writeActionAdd(to: Writer, it: ActionAddOut): Writer {
  to.bytes(1, it.key);
  to.sint64(2, it.delta);
  return to;
}

export interface ActionGetOut {
  readonly key: Bytes;
}

export function writeActionGet(to: Writer, it: ActionGetOut): Writer {
  to.bytes(1, it.key);
  return to;
}

export interface ActionMaxOut {
  readonly key: Bytes;
  readonly value: bigint | number;
}

export function writeActionMax(to: Writer, it: ActionMaxOut): Writer {
  to.bytes(1, it.key);
  to.sint64(2, it.value);
  return to;
}

export interface ActionDeleteRangeOut {
  readonly start: Bytes;
  readonly end?: Bytes;
  readonly prefix: Bytes;
  readonly limit?: number;
}

export function writeActionDeleteRange(to: Writer, it: ActionDeleteRangeOut): Writer {
  to.bytes(1, it.start);
  to.optionalBytes(2, it.end);
  to.bytes(3, it.prefix);
  to.uint32(4, it.limit);
  return to;
}

export interface ActionEnqueueOut {
  readonly queue: string;
  readonly payload: Bytes;
  readonly delayMs?: number;
}

export function writeActionEnqueue(to: Writer, it: ActionEnqueueOut): Writer {
  to.text(1, it.queue);
  to.bytes(2, it.payload);
  to.uint(3, it.delayMs);
  return to;
}

export interface ReplyBatch {
  replies: Reply[];
  catalogVersion: number;
  avoid: boolean;
  pong: boolean;
  callLimit: number;
  maxWaitMs: number;
  slow: boolean;
  receiving: boolean;
  minTimeMs: number;
  destinationLimit: number;
  down: number[];
  cutOff: boolean;
  part: Uint8Array;
  lastPart: Uint8Array;
  error: Error | undefined;
}

export function readReplyBatch(from: Reader): ReplyBatch {
  const it: ReplyBatch = { replies: [], catalogVersion: 0, avoid: false, pong: false, callLimit: 0, maxWaitMs: 0, slow: false, receiving: false, minTimeMs: 0, destinationLimit: 0, down: [], cutOff: false, part: EMPTY, lastPart: EMPTY, error: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.replies.push(from.message(readReply));
    else if (field === 2) it.catalogVersion = from.uint();
    else if (field === 3) it.avoid = from.bool();
    else if (field === 4) it.pong = from.bool();
    else if (field === 5) it.callLimit = from.uint();
    else if (field === 6) it.maxWaitMs = from.uint();
    else if (field === 7) it.slow = from.bool();
    else if (field === 8) it.receiving = from.bool();
    else if (field === 9) it.minTimeMs = from.uint();
    else if (field === 10) it.destinationLimit = from.uint();
    else if (field === 11) from.packed(() => it.down.push(from.uint()));
    else if (field === 16) it.cutOff = from.bool();
    else if (field === 13) it.part = from.bytes();
    else if (field === 14) it.lastPart = from.bytes();
    else if (field === 15) it.error = from.message(readError);
  }
  return it;
}

export interface TransferRecord {
  keyspace: string;
  partition: string;
  key: string;
  value: Uint8Array;
  version: bigint;
  sourceKeyspace: string;
  sourceKey: string;
}

export function readTransferRecord(from: Reader): TransferRecord {
  const it: TransferRecord = { keyspace: "", partition: "", key: "", value: EMPTY, version: 0n, sourceKeyspace: "", sourceKey: "" };
  for (let field; (field = from.next());) {
    if (field === 1) it.keyspace = from.text();
    else if (field === 2) it.partition = from.text();
    else if (field === 3) it.key = from.text();
    else if (field === 4) it.value = from.bytes();
    else if (field === 5) it.version = from.uint64();
    else if (field === 6) it.sourceKeyspace = from.text();
    else if (field === 7) it.sourceKey = from.text();
  }
  return it;
}

export interface Reply {
  tag: number;
  error: Error | undefined;
  get: GetResponse | undefined;
  write: WriteResponse | undefined;
  scan: ScanResponse | undefined;
  outcome: OutcomeResponse | undefined;
  watch: WatchResponse | undefined;
  location: Location | undefined;
  count: CountResponse | undefined;
  issued: IssuePartitionResponse | undefined;
  feed: FeedResponse | undefined;
  trace: Span[];
  successor: number | undefined;
  more: boolean;
}

export function readReply(from: Reader): Reply {
  const it: Reply = { tag: 0, error: undefined, get: undefined, write: undefined, scan: undefined, outcome: undefined, watch: undefined, location: undefined, count: undefined, issued: undefined, feed: undefined, trace: [], successor: undefined, more: false };
  for (let field; (field = from.next());) {
    if (field === 1) it.tag = from.uint();
    else if (field === 2) it.error = from.message(readError);
    else if (field === 3) it.get = from.message(readGetResponse);
    else if (field === 4) it.write = from.message(readWriteResponse);
    else if (field === 5) it.scan = from.message(readScanResponse);
    else if (field === 6) it.outcome = from.message(readOutcomeResponse);
    else if (field === 7) it.watch = from.message(readWatchResponse);
    else if (field === 8) it.location = from.message(readLocation);
    else if (field === 12) it.count = from.message(readCountResponse);
    else if (field === 9) it.issued = from.message(readIssuePartitionResponse);
    else if (field === 13) it.feed = from.message(readFeedResponse);
    else if (field === 15) it.trace.push(from.message(readSpan));
    else if (field === 14) it.successor = from.uint();
    else if (field === 16) it.more = from.bool();
  }
  return it;
}

export interface Error {
  reason: number;
  fate: number;
  message: string;
  leader: number | undefined;
  requestId: string;
  retryAfterMs: number;
}

export function readError(from: Reader): Error {
  const it: Error = { reason: 0, fate: 0, message: "", leader: undefined, requestId: "", retryAfterMs: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.reason = from.uint();
    else if (field === 2) it.fate = from.uint();
    else if (field === 3) it.message = from.text();
    else if (field === 4) it.leader = from.uint();
    else if (field === 5) it.requestId = from.text();
    else if (field === 6) it.retryAfterMs = from.uint();
  }
  return it;
}

export interface GetResponse {
  version: bigint;
  leader: number | undefined;
  item: Item | undefined;
  ageMs: number | undefined;
}

export function readGetResponse(from: Reader): GetResponse {
  const it: GetResponse = { version: 0n, leader: undefined, item: undefined, ageMs: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.item = from.message(readItem);
    else if (field === 4) it.ageMs = from.uint();
  }
  return it;
}

export interface WriteResponse {
  version: bigint;
  leader: number | undefined;
  applied: boolean;
  failedCondition: number | undefined;
  results: ActionResult[];
}

export function readWriteResponse(from: Reader): WriteResponse {
  const it: WriteResponse = { version: 0n, leader: undefined, applied: false, failedCondition: undefined, results: [] };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 5) it.applied = from.bool();
    else if (field === 3) it.failedCondition = from.uint();
    else if (field === 4) it.results.push(from.message(readActionResult));
  }
  return it;
}

export interface ScanResponse {
  version: bigint;
  leader: number | undefined;
  items: Item[];
  next: string | undefined;
  ageMs: number | undefined;
}

export function readScanResponse(from: Reader): ScanResponse {
  const it: ScanResponse = { version: 0n, leader: undefined, items: [], next: undefined, ageMs: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.items.push(from.message(readItem));
    else if (field === 4) it.next = from.text();
    else if (field === 5) it.ageMs = from.uint();
  }
  return it;
}

export interface OutcomeResponse {
  version: bigint;
  leader: number | undefined;
  written: WriteResponse | undefined;
  rejected: Error | undefined;
}

export function readOutcomeResponse(from: Reader): OutcomeResponse {
  const it: OutcomeResponse = { version: 0n, leader: undefined, written: undefined, rejected: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.written = from.message(readWriteResponse);
    else if (field === 4) it.rejected = from.message(readError);
  }
  return it;
}

export interface WatchResponse {
  through: bigint;
  leader: number | undefined;
  changes: Change[];
}

export function readWatchResponse(from: Reader): WatchResponse {
  const it: WatchResponse = { through: 0n, leader: undefined, changes: [] };
  for (let field; (field = from.next());) {
    if (field === 1) it.through = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.changes.push(from.message(readChange));
  }
  return it;
}

export interface Location {
  version: bigint;
  leader: number;
  site: string;
  zone: string;
  bytes: number;
  ballot: Ballot | undefined;
  liveIntents: Intent[];
  electionZones: string[];
  whole: boolean;
  pinned: string | undefined;
  moves: MoveRecord[];
  resultBytes: number;
}

export function readLocation(from: Reader): Location {
  const it: Location = { version: 0n, leader: 0, site: "", zone: "", bytes: 0, ballot: undefined, liveIntents: [], electionZones: [], whole: false, pinned: undefined, moves: [], resultBytes: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.site = from.text();
    else if (field === 4) it.zone = from.text();
    else if (field === 5) it.bytes = from.uint();
    else if (field === 6) it.ballot = from.message(readBallot);
    else if (field === 7) it.liveIntents.push(from.message(readIntent));
    else if (field === 8) it.electionZones.push(from.text());
    else if (field === 9) it.whole = from.bool();
    else if (field === 10) it.pinned = from.text();
    else if (field === 11) it.moves.push(from.message(readMoveRecord));
    else if (field === 12) it.resultBytes = from.uint();
  }
  return it;
}

export interface CountResponse {
  version: bigint;
  leader: number | undefined;
  count: number;
  ageMs: number | undefined;
}

export function readCountResponse(from: Reader): CountResponse {
  const it: CountResponse = { version: 0n, leader: undefined, count: 0, ageMs: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.count = from.uint();
    else if (field === 4) it.ageMs = from.uint();
  }
  return it;
}

export interface IssuePartitionResponse {
  partition: string;
  endsAtMs: number;
  write: WriteResponse | undefined;
}

export function readIssuePartitionResponse(from: Reader): IssuePartitionResponse {
  const it: IssuePartitionResponse = { partition: "", endsAtMs: 0, write: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.partition = from.text();
    else if (field === 2) it.endsAtMs = from.uint();
    else if (field === 3) it.write = from.message(readWriteResponse);
  }
  return it;
}

export interface FeedResponse {
  records: FeedRecord[];
  leader: number | undefined;
  receipt: Uint8Array;
  waitingPartitions: number | undefined;
  keptBytes: number;
  lagMs: number;
  waitingEditions: number[];
  covers: number[];
  timers: Timer[];
}

export function readFeedResponse(from: Reader): FeedResponse {
  const it: FeedResponse = { records: [], leader: undefined, receipt: EMPTY, waitingPartitions: undefined, keptBytes: 0, lagMs: 0, waitingEditions: [], covers: [], timers: [] };
  for (let field; (field = from.next());) {
    if (field === 1) it.records.push(from.message(readFeedRecord));
    else if (field === 2) it.leader = from.uint();
    else if (field === 3) it.receipt = from.bytes();
    else if (field === 4) it.waitingPartitions = from.uint();
    else if (field === 5) it.keptBytes = from.uint();
    else if (field === 6) it.lagMs = from.uint();
    else if (field === 7) from.packed(() => it.waitingEditions.push(from.uint()));
    else if (field === 8) from.packed(() => it.covers.push(from.uint()));
    else if (field === 9) it.timers.push(from.message(readTimer));
  }
  return it;
}

export interface Span {
  stage: number;
  micros: number;
}

export function readSpan(from: Reader): Span {
  const it: Span = { stage: 0, micros: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.stage = from.uint();
    else if (field === 2) it.micros = from.uint();
  }
  return it;
}

export interface Item {
  key: string;
  value: Uint8Array;
  version: bigint;
  expiresAtMs: number | undefined;
}

export function readItem(from: Reader): Item {
  const it: Item = { key: "", value: EMPTY, version: 0n, expiresAtMs: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.key = from.text();
    else if (field === 2) it.value = from.bytes();
    else if (field === 3) it.version = from.uint64();
    else if (field === 4) it.expiresAtMs = from.uint();
  }
  return it;
}

export interface ActionResult {
  existed: boolean | undefined;
  sum: bigint | undefined;
  got: ActionResultGot | undefined;
  max: ActionResultMax | undefined;
  deletedRange: ActionResultDeletedRange | undefined;
}

export function readActionResult(from: Reader): ActionResult {
  const it: ActionResult = { existed: undefined, sum: undefined, got: undefined, max: undefined, deletedRange: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.existed = from.bool();
    else if (field === 2) it.sum = from.sint64();
    else if (field === 3) it.got = from.message(readActionResultGot);
    else if (field === 4) it.max = from.message(readActionResultMax);
    else if (field === 5) it.deletedRange = from.message(readActionResultDeletedRange);
  }
  return it;
}

export interface Change {
  version: bigint;
  edits: Edit[];
}

export function readChange(from: Reader): Change {
  const it: Change = { version: 0n, edits: [] };
  for (let field; (field = from.next());) {
    if (field === 1) it.version = from.uint64();
    else if (field === 2) it.edits.push(from.message(readEdit));
  }
  return it;
}

export interface Ballot {
  generation: number;
  round: number;
  candidate: number;
  hop: number;
}

export function readBallot(from: Reader): Ballot {
  const it: Ballot = { generation: 0, round: 0, candidate: 0, hop: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.generation = from.uint();
    else if (field === 2) it.round = from.uint();
    else if (field === 3) it.candidate = from.uint();
    else if (field === 4) it.hop = from.uint();
  }
  return it;
}

export interface Intent {
  ballot: Ballot | undefined;
  dataGroups: IntentGroup[];
  witnessGroups: IntentGroup[];
}

export function readIntent(from: Reader): Intent {
  const it: Intent = { ballot: undefined, dataGroups: [], witnessGroups: [] };
  for (let field; (field = from.next());) {
    if (field === 1) it.ballot = from.message(readBallot);
    else if (field === 2) it.dataGroups.push(from.message(readIntentGroup));
    else if (field === 3) it.witnessGroups.push(from.message(readIntentGroup));
  }
  return it;
}

export interface MoveRecord {
  unixMs: number;
  from: number;
  to: number;
  cause: number;
}

export function readMoveRecord(from: Reader): MoveRecord {
  const it: MoveRecord = { unixMs: 0, from: 0, to: 0, cause: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.unixMs = from.uint();
    else if (field === 2) it.from = from.uint();
    else if (field === 3) it.to = from.uint();
    else if (field === 4) it.cause = from.uint();
  }
  return it;
}

export interface FeedRecord {
  event: number;
  partition: string;
  edition: number;
  version: bigint;
  timeMs: number;
  subject: string;
  requestId: string;
  tradeId: string;
  partners: FeedRecordPartner[];
  edits: Edit[];
  after: bigint;
  start: string;
  end: string | undefined;
  items: Item[];
  wasEmpty: boolean;
  step: number;
  expiresAtMs: number | undefined;
  provisionalTtlMs: number | undefined;
  pinned: string | undefined;
  provisionalKeys: FeedRecordProvisional[];
  tradesSum: number | undefined;
  heldFor: number;
}

export function readFeedRecord(from: Reader): FeedRecord {
  const it: FeedRecord = { event: 0, partition: "", edition: 0, version: 0n, timeMs: 0, subject: "", requestId: "", tradeId: "", partners: [], edits: [], after: 0n, start: "", end: undefined, items: [], wasEmpty: false, step: 0, expiresAtMs: undefined, provisionalTtlMs: undefined, pinned: undefined, provisionalKeys: [], tradesSum: undefined, heldFor: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.event = from.uint();
    else if (field === 2) it.partition = from.text();
    else if (field === 3) it.edition = from.uint();
    else if (field === 4) it.version = from.uint64();
    else if (field === 5) it.timeMs = from.uint();
    else if (field === 6) it.subject = from.text();
    else if (field === 7) it.requestId = from.text();
    else if (field === 8) it.tradeId = from.text();
    else if (field === 9) it.partners.push(from.message(readFeedRecordPartner));
    else if (field === 10) it.edits.push(from.message(readEdit));
    else if (field === 11) it.after = from.uint64();
    else if (field === 12) it.start = from.text();
    else if (field === 13) it.end = from.text();
    else if (field === 14) it.items.push(from.message(readItem));
    else if (field === 15) it.wasEmpty = from.bool();
    else if (field === 16) it.step = from.uint();
    else if (field === 17) it.expiresAtMs = from.uint();
    else if (field === 18) it.provisionalTtlMs = from.uint();
    else if (field === 19) it.pinned = from.text();
    else if (field === 20) it.provisionalKeys.push(from.message(readFeedRecordProvisional));
    else if (field === 21) it.tradesSum = from.uint();
    else if (field === 22) it.heldFor = from.uint();
  }
  return it;
}

export interface Timer {
  partition: string;
  key: string;
  payload: Uint8Array;
  dueMs: number;
  attempt: number;
}

export function readTimer(from: Reader): Timer {
  const it: Timer = { partition: "", key: "", payload: EMPTY, dueMs: 0, attempt: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.partition = from.text();
    else if (field === 2) it.key = from.text();
    else if (field === 3) it.payload = from.bytes();
    else if (field === 4) it.dueMs = from.uint();
    else if (field === 5) it.attempt = from.uint();
  }
  return it;
}

export interface ActionResultGot {
  item: Item | undefined;
}

export function readActionResultGot(from: Reader): ActionResultGot {
  const it: ActionResultGot = { item: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.item = from.message(readItem);
  }
  return it;
}

export interface ActionResultMax {
  value: bigint;
  raised: boolean;
}

export function readActionResultMax(from: Reader): ActionResultMax {
  const it: ActionResultMax = { value: 0n, raised: false };
  for (let field; (field = from.next());) {
    if (field === 1) it.value = from.sint64();
    else if (field === 2) it.raised = from.bool();
  }
  return it;
}

export interface ActionResultDeletedRange {
  count: number;
  more: boolean;
}

export function readActionResultDeletedRange(from: Reader): ActionResultDeletedRange {
  const it: ActionResultDeletedRange = { count: 0, more: false };
  for (let field; (field = from.next());) {
    if (field === 1) it.count = from.uint();
    else if (field === 2) it.more = from.bool();
  }
  return it;
}

export interface Edit {
  kind: number;
  key: string;
  value: Uint8Array;
  expired: boolean;
  expiresAtMs: number | undefined;
  oldValue: Uint8Array | undefined;
  oldValueOmitted: boolean | undefined;
  provisionalTtlMs: number | undefined;
}

export function readEdit(from: Reader): Edit {
  const it: Edit = { kind: 0, key: "", value: EMPTY, expired: false, expiresAtMs: undefined, oldValue: undefined, oldValueOmitted: undefined, provisionalTtlMs: undefined };
  for (let field; (field = from.next());) {
    if (field === 1) it.kind = from.uint();
    else if (field === 2) it.key = from.text();
    else if (field === 3) it.value = from.bytes();
    else if (field === 4) it.expired = from.bool();
    else if (field === 5) it.expiresAtMs = from.uint();
    else if (field === 6) it.oldValue = from.bytes();
    else if (field === 7) it.oldValueOmitted = from.bool();
    else if (field === 8) it.provisionalTtlMs = from.uint();
  }
  return it;
}

export interface IntentGroup {
  nodes: number[];
}

export function readIntentGroup(from: Reader): IntentGroup {
  const it: IntentGroup = { nodes: [] };
  for (let field; (field = from.next());) {
    if (field === 1) from.packed(() => it.nodes.push(from.uint()));
  }
  return it;
}

export interface FeedRecordPartner {
  keyspace: string;
  partition: string;
}

export function readFeedRecordPartner(from: Reader): FeedRecordPartner {
  const it: FeedRecordPartner = { keyspace: "", partition: "" };
  for (let field; (field = from.next());) {
    if (field === 1) it.keyspace = from.text();
    else if (field === 2) it.partition = from.text();
  }
  return it;
}

export interface FeedRecordProvisional {
  key: string;
  ttlMs: number;
}

export function readFeedRecordProvisional(from: Reader): FeedRecordProvisional {
  const it: FeedRecordProvisional = { key: "", ttlMs: 0 };
  for (let field; (field = from.next());) {
    if (field === 1) it.key = from.text();
    else if (field === 2) it.ttlMs = from.uint();
  }
  return it;
}
