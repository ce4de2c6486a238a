// Turns the messages that a node sends into the API's results.

import type { Failure } from "../errors.js";
import type { ActionResult } from "../transaction.js";
import { Item, STAGES } from "../types.js";
import type { Applied, Change, Edit, Location, Lookup, Page, Stages } from "../types.js";
import type { Aged, FeedRecord, Update, Versioned, Written } from "../types.js";
import * as wire from "./messages.js";
import { Reader, Writer } from "./protobuf.js";

const MAX_BATCH_BYTES = 16 << 20;

function namesOf<Name extends string>(numbers: Record<Name, number>): Map<number, Name> {
  return new Map(Object.entries<number>(numbers).map(([name, number]) => [number, name as Name]));
}

const REASON_NAMES = namesOf(wire.REASON);
const FATE_NAMES = namesOf(wire.FATE);

/** What a node says of itself in every batch. */
export interface Advice {
  callLimit: number;
  destinationLimit: number;
  maxWaitMs: number;
  minTimeMs: number;
  avoid: boolean;
  slow: boolean;
  cutOff: boolean;
}

export interface ReplyBatch {
  readonly replies: Reply[];
  readonly advice: Advice;
  catalogVersion: number;
  pong: boolean;
  /** A batch is on its way to the node, slowly. */
  receiving?: boolean;
  /** The nodes that it has just found down. */
  down?: number[];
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
  feed: Pick<Versioned, "leader"> & {
    records: FeedRecord[];
    timers: wire.Timer[];
    receipt: Uint8Array;
  };
  location: Location;
  issued: Applied & { name: string; endsAt: Date };
}

export type Response = Responses[keyof Responses];

export interface Reply {
  tag: number;
  response?: Response;
  error?: Failure;
  stages?: Stages;
  successor?: number;
  /** The call goes on. */
  more?: boolean;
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
  const it = wire.readReplyBatch(new Reader(bytes));
  const { callLimit, destinationLimit, maxWaitMs, minTimeMs, avoid, slow, cutOff } = it;
  const { catalogVersion, pong, receiving, down } = it;
  const advice = { callLimit, destinationLimit, maxWaitMs, minTimeMs, avoid, slow, cutOff };
  const batch: ReplyBatch = {
    replies: it.replies.map(reply),
    advice,
    catalogVersion,
    pong,
    receiving,
    down,
  };
  if (it.part.length > 0) batch.part = { bytes: it.part, isLast: false };
  if (it.lastPart.length > 0) batch.part = { bytes: it.lastPart, isLast: true };
  if (it.error) batch.error = failure(it.error);
  return batch;
}

function reply(it: wire.Reply): Reply {
  const reply: Reply = { tag: it.tag, response: response(it) };
  if (it.successor !== undefined) reply.successor = it.successor;
  if (it.more) reply.more = true;
  if (it.error) reply.error = failure(it.error);
  for (const span of it.trace) {
    const [stages, stage] = [(reply.stages ??= {}), STAGES[span.stage] ?? "unknown"];
    stages[stage] = (stages[stage] ?? 0) + span.micros / 1000;
  }
  return reply;
}

function response(it: wire.Reply): Response | undefined {
  if (it.write) return written(it.write);
  if (it.get) {
    const { version, leader, item: found } = it.get;
    return { version, leader, item: found && item(found), ...age(it.get) };
  }
  if (it.scan) {
    const { version, leader, items, next } = it.scan;
    return { version, leader, items: items.map(item), next, ...age(it.scan) };
  }
  if (it.watch) return { ...it.watch, changes: it.watch.changes.map(change) };
  if (it.feed) return { ...it.feed, records: it.feed.records.map(record) };
  if (it.outcome) {
    const { leader, written: write, rejected } = it.outcome;
    return { leader, written: write && written(write), rejected: rejected && failure(rejected) };
  }
  if (it.location) {
    const { version, leader, site, zone, bytes, pinned } = it.location;
    return { version, leader, site, zone, bytes, pinned };
  }
  return it.issued ? issued(it.issued) : it.count;
}

const UNKNOWN_AGE_MS = 2 ** 32 - 1;

const age = ({ ageMs }: { ageMs: number | undefined }): Aged =>
  ageMs === undefined ? {} : { ageMs: ageMs === UNKNOWN_AGE_MS ? Infinity : ageMs };

const failure = ({ reason, fate, message, leader, retryAfterMs }: wire.Error): Failure => ({
  reason: REASON_NAMES.get(reason) ?? "unspecified",
  fate: FATE_NAMES.get(fate) ?? "unknown",
  message,
  leader,
  retryAfterMs: retryAfterMs || undefined,
});

/** No `Date` can be later. */
const LAST_DATE_MS = 8.64e15;

function item({ key, value, version, expiresAtMs }: wire.Item): Item {
  return new Item(
    key,
    value,
    version,
    expiresAtMs === undefined ? undefined : new Date(Math.min(expiresAtMs, LAST_DATE_MS)),
  );
}

function written({ version, leader, failedCondition, results }: wire.WriteResponse): Written {
  return failedCondition === undefined
    ? { applied: true, version, leader, results: results.map(actionResult) }
    : { applied: false, version, leader, failedCondition };
}

const actionResult = (it: wire.ActionResult): ActionResult =>
  it.existed ?? it.sum ?? it.max ?? it.deletedRange ?? (it.got?.item && item(it.got.item));

const change = ({ version, edits }: wire.Change): Change => ({
  version,
  edits: edits.map((it) => edit(it, version)),
});

/** An edit does not repeat the version of its change, which its item needs. */
function edit({ kind, key, value, expired, expiresAtMs }: wire.Edit, version: bigint): Edit {
  switch (kind) {
    case wire.KIND.put:
      return { kind: "put", key, item: item({ key, value, version, expiresAtMs }) };
    case wire.KIND.deleted:
      return { kind: "deleted", key, expired };
    case wire.KIND.partition_deleted:
      return { kind: "partition_deleted", expired };
    default:
      throw new RangeError(`an edit is of the unknown kind ${kind}`);
  }
}

function record(it: wire.FeedRecord): FeedRecord {
  const { partition, edition, version, pinned } = it;
  const expiresAt = it.expiresAtMs === undefined ? undefined : new Date(it.expiresAtMs);
  const [of, time] = [{ partition, edition, version, expiresAt, pinned }, new Date(it.timeMs)];
  switch (it.event) {
    case wire.EVENT.change: {
      const edits = it.edits.map((each) => {
        const { oldValue, oldValueOmitted = false } = each;
        return { ...edit(each, version), oldValue, oldValueOmitted };
      });
      const trade = it.tradeId ? { id: it.tradeId, partners: it.partners } : undefined;
      const [subject, requestId] = [it.subject || undefined, it.requestId || undefined];
      return {
        ...of,
        event: "change",
        time,
        subject,
        requestId,
        trade,
        edits,
        wasEmpty: it.wasEmpty,
      };
    }
    case wire.EVENT.settings:
      return { ...of, event: "settings", step: it.step, time, subject: it.subject || undefined };
    case wire.EVENT.gap:
      return { ...of, event: "gap", after: it.after };
    case wire.EVENT.restored:
      return { ...of, event: "restored", time };
    case wire.EVENT.replaced:
      return { ...of, event: "replaced", time };
    case wire.EVENT.state:
      return { ...of, event: "state", start: it.start, end: it.end, items: it.items.map(item) };
    default:
      throw new RangeError(`a record is of the unknown event ${it.event}`);
  }
}

function issued({ partition, endsAtMs, write }: wire.IssuePartitionResponse): Responses["issued"] {
  const first = write && written(write);
  if (!first?.applied) throw new RangeError("a new partition comes without its first write");
  return { ...first, name: partition, endsAt: new Date(endsAtMs) };
}
