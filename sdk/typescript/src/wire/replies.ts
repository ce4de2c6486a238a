// Decodes what a node sends. The numbers are those of the fields in edgeward.proto.

import { FATES, type Failure, REASONS, type Reason } from "../errors.js";
import type { ActionResult } from "../transaction.js";
import { Item, STAGES } from "../types.js";
import type { Applied, Change, Edit, Location, Lookup, Page, Stages } from "../types.js";
import type { Update, Versioned, Written } from "../types.js";
import { Reader, Writer } from "./protobuf.js";

const MAX_BATCH_BYTES = 16 << 20;
const EMPTY: Uint8Array = new Uint8Array();
const REASON_NAMES = new Map<number, Reason>(
  Object.entries(REASONS).map(([name, number]) => [number, name as Reason]),
);

/** What a node says of itself in every batch. */
export interface Advice {
  callLimit: number;
  maxWaitMs: number;
  minTimeMs: number;
  avoid: boolean;
  slow: boolean;
}

export interface ReplyBatch {
  readonly replies: Reply[];
  readonly advice: Advice;
  catalogVersion: number;
  pong: boolean;
  /** A batch is on its way to the node, slowly. */
  receiving?: boolean;
  /** The message is not a batch, but a piece of one. */
  part?: { bytes: Uint8Array; isLast: boolean };
  /** Why the stream is ending. */
  error?: Failure;
}

/** The members of `Reply.response`, other than `error`. */
export interface Responses {
  get: Lookup;
  write: Written;
  scan: Page;
  count: Versioned & { count: number };
  outcome: Pick<Versioned, "leader"> & { written?: Written; rejected?: Failure };
  watch: Pick<Versioned, "leader"> & Update;
  location: Location;
  issued: Applied & { name: string; endsAt: Date };
}

export type Response = Responses[keyof Responses];

export interface Reply {
  tag: number;
  response?: Response;
  error?: Failure;
  stages?: Stages;
}

/** Reads one socket's messages, and joins the batches that come in parts. */
export class BatchReader {
  #parts: Writer | undefined;

  /** Gives nothing if the rest of the batch is still to come. */
  read(message: Uint8Array): ReplyBatch | undefined {
    const batch = readReplyBatch(message);
    if (!batch.part) return batch;
    const parts = (this.#parts ??= new Writer()).raw(batch.part.bytes);
    if (parts.length > MAX_BATCH_BYTES) throw new RangeError("a batch is too large");
    return batch.part.isLast ? readReplyBatch(parts.take()) : undefined;
  }
}

export function readReplyBatch(bytes: Uint8Array): ReplyBatch {
  const from = new Reader(bytes);
  const advice = { callLimit: 0, maxWaitMs: 0, minTimeMs: 0, avoid: false, slow: false };
  const batch: ReplyBatch = { replies: [], advice, catalogVersion: 0, pong: false };
  for (let field; (field = from.next());) {
    if (field === 1) batch.replies.push(from.message(readReply));
    else if (field === 2) batch.catalogVersion = from.uint();
    else if (field === 3) advice.avoid = from.bool();
    else if (field === 4) batch.pong = from.bool();
    else if (field === 5) advice.callLimit = from.uint();
    else if (field === 6) advice.maxWaitMs = from.uint();
    else if (field === 7) advice.slow = from.bool();
    else if (field === 8) batch.receiving = from.bool();
    else if (field === 9) advice.minTimeMs = from.uint();
    else if (field === 13) batch.part = { bytes: from.bytes(), isLast: false };
    else if (field === 14) batch.part = { bytes: from.bytes(), isLast: true };
    else if (field === 15) batch.error = from.message(readError);
  }
  return batch;
}

const RESPONSE_READERS: Record<number, (from: Reader) => Response> = {
  3: readGet,
  4: readWrite,
  5: readScan,
  6: readOutcome,
  7: readWatch,
  8: readLocation,
  9: readIssued,
  12: readCount,
};

function readReply(from: Reader): Reply {
  const reply: Reply = { tag: 0, response: undefined };
  for (let field; (field = from.next());) {
    const readResponse = RESPONSE_READERS[field];
    if (readResponse) reply.response = from.message(readResponse);
    else if (field === 1) reply.tag = from.uint();
    else if (field === 2) reply.error = from.message(readError);
    else if (field === 15) from.message(() => readSpan(from, (reply.stages ??= {})));
  }
  return reply;
}

function readSpan(from: Reader, stages: Stages): void {
  let stage: keyof Stages = "unknown";
  let micros = 0;
  for (let field; (field = from.next());) {
    if (field === 1) stage = STAGES[from.uint()] ?? "unknown";
    else if (field === 2) micros = from.uint();
  }
  stages[stage] = (stages[stage] ?? 0) + micros / 1000;
}

function readError(from: Reader): Failure {
  const error: Mutable<Failure> = { reason: "unspecified", fate: "unknown", message: "" };
  for (let field; (field = from.next());) {
    if (field === 1) error.reason = REASON_NAMES.get(from.uint()) ?? "unspecified";
    else if (field === 2) error.fate = FATES[from.uint()] ?? "unknown";
    else if (field === 3) error.message = from.text();
    else if (field === 4) error.leader = from.uint();
    else if (field === 6) error.retryAfterMs = from.uint();
  }
  return error;
}

type Mutable<Type> = { -readonly [Key in keyof Type]: Type[Key] };

/** Reads the two fields with which most responses begin, and leaves the others to `readOther`. */
function readVersioned(from: Reader, readOther: (field: number) => void): Versioned {
  let version = 0n;
  let leader: number | undefined;
  for (let field; (field = from.next());) {
    if (field === 1) version = from.uint64();
    else if (field === 2) leader = from.uint();
    else readOther(field);
  }
  return { version, leader };
}

function readItem(from: Reader): Item {
  let [key, value, version] = ["", EMPTY, 0n];
  let expiresAt: Date | undefined;
  for (let field; (field = from.next());) {
    if (field === 1) key = from.text();
    else if (field === 2) value = from.bytes();
    else if (field === 3) version = from.uint64();
    else if (field === 4) expiresAt = new Date(from.uint());
  }
  return new Item(key, value, version, expiresAt);
}

function readGet(from: Reader): Lookup {
  let item: Item | undefined;
  const { version, leader } = readVersioned(from, (field) => {
    if (field === 3) item = from.message(readItem);
  });
  return { version, leader, item };
}

function readScan(from: Reader): Page {
  const items: Item[] = [];
  let next: string | undefined;
  const { version, leader } = readVersioned(from, (field) => {
    if (field === 3) items.push(from.message(readItem));
    else if (field === 4) next = from.text();
  });
  return { version, leader, items, next };
}

function readCount(from: Reader): Responses["count"] {
  let count = 0;
  const { version, leader } = readVersioned(from, (field) => {
    if (field === 3) count = from.uint();
  });
  return { version, leader, count };
}

function readWrite(from: Reader): Written {
  const results: ActionResult[] = [];
  let failedCondition: number | undefined;
  const { version, leader } = readVersioned(from, (field) => {
    if (field === 3) failedCondition = from.uint();
    else if (field === 4) results.push(from.message(readActionResult));
  });
  return failedCondition === undefined
    ? { applied: true, version, leader, results }
    : { applied: false, version, leader, failedCondition };
}

function readActionResult(from: Reader): ActionResult {
  let result: ActionResult;
  for (let field; (field = from.next());) {
    if (field === 1) result = from.bool();
    else if (field === 2) result = from.sint64();
    else if (field === 3) result = from.message(readGot);
    else if (field === 4) result = from.message(readMax);
    else if (field === 5) result = from.message(readDeletedRange);
  }
  return result;
}

function readGot(from: Reader): Item | undefined {
  for (let field; (field = from.next());) if (field === 1) return from.message(readItem);
  return undefined;
}

function readMax(from: Reader) {
  const max = { value: 0n, raised: false };
  for (let field; (field = from.next());) {
    if (field === 1) max.value = from.sint64();
    else if (field === 2) max.raised = from.bool();
  }
  return max;
}

function readDeletedRange(from: Reader) {
  const deleted = { count: 0, more: false };
  for (let field; (field = from.next());) {
    if (field === 1) deleted.count = from.uint();
    else if (field === 2) deleted.more = from.bool();
  }
  return deleted;
}

function readOutcome(from: Reader): Responses["outcome"] {
  let written: Written | undefined;
  let rejected: Failure | undefined;
  const { leader } = readVersioned(from, (field) => {
    if (field === 3) written = from.message(readWrite);
    else if (field === 4) rejected = from.message(readError);
  });
  return { leader, written, rejected };
}

function readWatch(from: Reader): Responses["watch"] {
  const changes: Change[] = [];
  const { version, leader } = readVersioned(from, (field) => {
    if (field === 3) changes.push(from.message(readChange));
  });
  return { through: version, leader, changes };
}

function readChange(from: Reader): Change {
  const edits: ReturnType<typeof readEdit>[] = [];
  let version = 0n;
  for (let field; (field = from.next());) {
    if (field === 1) version = from.uint64();
    else if (field === 2) edits.push(from.message(readEdit));
  }
  return { version, edits: edits.map((editAt) => editAt(version)) };
}

/** An edit does not repeat the version of its change, which its item needs. */
function readEdit(from: Reader): (version: bigint) => Edit {
  let [kind, key, value, expired] = [0, "", EMPTY, false];
  let expiresAt: Date | undefined;
  for (let field; (field = from.next());) {
    if (field === 1) kind = from.uint();
    else if (field === 2) key = from.text();
    else if (field === 3) value = from.bytes();
    else if (field === 4) expired = from.bool();
    else if (field === 5) expiresAt = new Date(from.uint());
  }
  if (kind === 1) return () => ({ kind: "deleted", key, expired });
  if (kind === 2) return () => ({ kind: "partition_deleted", expired });
  if (kind !== 0) throw new RangeError(`an edit is of the unknown kind ${kind}`);
  return (version) => ({ kind: "put", key, item: new Item(key, value, version, expiresAt) });
}

function readLocation(from: Reader): Location {
  let [site, zone, bytes] = ["", "", 0];
  let pinned: string | undefined;
  const { version, leader = 0 } = readVersioned(from, (field) => {
    if (field === 3) site = from.text();
    else if (field === 4) zone = from.text();
    else if (field === 5) bytes = from.uint();
    else if (field === 10) pinned = from.text();
  });
  return { version, leader, site, zone, bytes, pinned };
}

function readIssued(from: Reader): Responses["issued"] {
  let [name, endsAtMs] = ["", 0];
  let written: Written | undefined;
  for (let field; (field = from.next());) {
    if (field === 1) name = from.text();
    else if (field === 2) endsAtMs = from.uint();
    else if (field === 3) written = from.message(readWrite);
  }
  if (!written?.applied) throw new RangeError("a new partition comes without its first write");
  return { ...written, name, endsAt: new Date(endsAtMs) };
}
