// Turns the API's arguments into the messages that a client sends.

import type { Bytes } from "../bytes.js";
import { EdgewardError, refused } from "../errors.js";
import { randomNumber } from "../request-id.js";
import type { Action, Condition } from "../transaction.js";
import type { Freshness, Range } from "../types.js";
import * as wire from "./messages.js";
import { type Writer, encode } from "./protobuf.js";

/** A node ends the whole stream over a batch that is beyond these, so none must be sent. */
const MAX_REQUEST_BYTES = (8 << 20) - 128;
const MAX_STEPS = (1 << 16) - 64;

const COMPARISONS = {
  "==": wire.COMPARE.equal,
  "!=": wire.COMPARE.not_equal,
  "<": wire.COMPARE.less,
  "<=": wire.COMPARE.less_or_equal,
  ">": wire.COMPARE.greater,
  ">=": wire.COMPARE.greater_or_equal,
};

/** Every request begins with these two fields. */
export interface Address {
  readonly keyspace: string;
  readonly name: string;
}

/** One member of `Call.request`, which is encoded once for all the call's attempts. */
export type Request = Uint8Array;

function request(call: wire.CallOut): Request {
  const bytes = encode((to) => wire.writeCall(to, call));
  if (bytes.length > MAX_REQUEST_BYTES) {
    throw new EdgewardError(refused("request_too_large", `${bytes.length} bytes are too many`));
  }
  return bytes;
}

export const get = ({ keyspace, name }: Address, key: Bytes, fresh: Freshness = {}) =>
  request({ get: { keyspace, partition: name, key, ...freshness(fresh) } });

export const scan = (
  { keyspace, name }: Address,
  range: Range & Freshness,
  limit?: number,
  reverse?: boolean,
) =>
  request({
    scan: { keyspace, partition: name, limit, reverse, ...bounds(range), ...freshness(range) },
  });

export const count = ({ keyspace, name }: Address, range: Range & Freshness) =>
  request({ count: { keyspace, partition: name, ...bounds(range), ...freshness(range) } });

function freshness({ maxAgeMs, atLeast }: Freshness): Freshness {
  if (maxAgeMs !== undefined && !(maxAgeMs >= 0)) throw new RangeError("maxAgeMs is 0 or more");
  return { maxAgeMs: maxAgeMs && Math.min(Math.floor(maxAgeMs), 2 ** 32 - 1), atLeast };
}

export const outcome = ({ keyspace, name }: Address, requestId: string) =>
  request({ outcome: { keyspace, partition: name, requestId } });

export const watch = (
  { keyspace, name }: Address,
  prefix: Bytes = "",
  after?: bigint,
  credit?: number,
) => request({ watch: { keyspace, partition: name, prefix, after, credit } });

export const feed = (poll: wire.FeedRequestOut) => request({ feed: poll });

export const put = (
  { keyspace, name }: Address,
  requestId: string,
  key: Bytes,
  value: Bytes,
  ttlMs?: number,
) => request({ put: { keyspace, partition: name, requestId, key, value, ttlMs: millis(ttlMs) } });

export const remove = ({ keyspace, name }: Address, requestId: string, key: Bytes) =>
  request({ delete: { keyspace, partition: name, requestId, key } });

export function transact(
  { keyspace, name }: Address,
  requestId: string,
  when: readonly Condition[],
  steps: readonly Action[],
): Request {
  checkSteps(when.length + steps.length);
  const [conditions, actions] = [when.map(condition), steps.map(action)];
  return request({ transact: { keyspace, partition: name, requestId, conditions, actions } });
}

export function trade(
  requestId: string,
  all: readonly { in: Address; when?: readonly Condition[]; do?: readonly Action[] }[],
  chosen?: Address,
): Request {
  const parts = all.map((part) => ({
    keyspace: part.in.keyspace,
    partition: part.in.name,
    requestId: "",
    conditions: (part.when ?? []).map(condition),
    actions: (part.do ?? []).map(action),
  }));
  checkSteps(parts.reduce((sum, it) => sum + 1 + it.conditions.length + it.actions.length, 0));
  if (!chosen) return request({ trade: { requestId, parts } });
  const at = all.findIndex(
    (it) => it.in.keyspace === chosen.keyspace && it.in.name === chosen.name,
  );
  // A node refuses a number that no part has.
  return request({ trade: { requestId, parts, decider: at < 0 ? all.length : at } });
}

export function issue(
  { keyspace, name: prefix }: Address,
  requestId: string,
  zone: string,
  lifetime: number,
  steps: readonly Action[],
): Request {
  checkSteps(steps.length);
  const [lifetimeMs, actions] = [millis(lifetime), steps.map(action)];
  return request({ issuePartition: { keyspace, prefix, requestId, zone, lifetimeMs, actions } });
}

export const deletePartition = ({ keyspace, name }: Address, requestId: string) =>
  request({ deletePartition: { keyspace, partition: name, requestId } });

export const expirePartition = ({ keyspace, name }: Address, requestId: string, ttlMs?: number) =>
  request({ expirePartition: { keyspace, partition: name, requestId, ttlMs: millis(ttlMs) } });

export const create = ({ keyspace, name }: Address, site: string) =>
  request({ createPartition: { keyspace, partition: name, site } });

export const locate = ({ keyspace, name }: Address) =>
  request({ locate: { keyspace, partition: name } });

/** It lets the partition refuse a repeated attempt that would undo a later move or pin. */
const newMoveId = randomNumber;

export const move = ({ keyspace, name }: Address, site: string) =>
  request({ move: { keyspace, partition: name, site, moveId: newMoveId() } });

export const pin = ({ keyspace, name }: Address, site: string) =>
  request({ pin: { keyspace, partition: name, site, moveId: newMoveId() } });

export const unpin = ({ keyspace, name }: Address) =>
  request({ pin: { keyspace, partition: name, moveId: newMoveId() } });

export const hello = (token: string, site: string, inParts: boolean) =>
  encode((to) => wire.writeStreamHello(to, { token, site, inParts }));

/** One copy of a request, for one node. */
export interface Attempt {
  readonly tag: number;
  readonly timeoutMs: number;
  readonly request: Request;
  readonly isTraced: boolean;
}

/** Adds a call to a `CallBatch`. */
export function writeCall(batch: Writer, { tag, timeoutMs, request, isTraced }: Attempt): void {
  batch.message(wire.CALL_BATCH_CALLS, (to) =>
    wire.writeCall(to, { tag, timeoutMs, trace: isTraced || undefined }).raw(request),
  );
}

export const writePing = (batch: Writer) => wire.writeCallBatch(batch, { ping: true });

export const writeDemand = (batch: Writer, demand: number) =>
  wire.writeCallBatch(batch, { demand });

const bounds = ({ start = "", end, prefix = "" }: Range) => ({ start, end, prefix });

function condition(it: Condition): wire.ConditionOut {
  const { key } = it;
  if (it.test === "exists") return { key, exists: it.exists };
  const compare = COMPARISONS[it.is];
  if (compare === undefined) throw new RangeError(`${it.is} is not a comparison`);
  switch (it.test) {
    case "version":
      return { key, compare, version: it.operand };
    case "value":
      return { key, compare, value: it.operand };
    case "integer":
      return { key, compare, integer: it.operand };
  }
}

function action(it: Action): wire.ActionOut {
  switch (it.kind) {
    case "put":
      return { put: { key: it.key, value: it.value, ttlMs: millis(it.ttlMs) } };
    case "remove":
      return { delete: it };
    case "add":
      return { add: it };
    case "get":
      return { get: it };
    case "max":
      return { max: it };
    case "enqueue":
      return { enqueue: { ...it, delayMs: millis(it.delayMs) } };
    case "removeRange":
      return { deleteRange: { limit: keyLimit(it.limit), ...bounds(it) } };
  }
}

function checkSteps(steps: number): void {
  if (steps <= MAX_STEPS) return;
  throw new EdgewardError(refused("too_many_steps", `${steps} steps are too many`));
}

/** Arithmetic would turn `null` into zero, and a time to live of zero removes its key at once. */
function millis(ms: number | undefined): number | undefined {
  if (ms === undefined) return undefined;
  if (typeof ms !== "number" || ms < 0) throw new RangeError(`${ms} is not a time in milliseconds`);
  return Math.ceil(ms);
}

/** A node would take zero for no limit at all. */
function keyLimit(limit: number | undefined): number | undefined {
  if (limit === undefined || (typeof limit === "number" && limit >= 1)) return limit;
  throw new RangeError(`${limit} is not a limit: it must be at least 1`);
}
