// Encodes what a client sends. The numbers are those of the fields in edgeward.proto.

import type { Bytes } from "../bytes.js";
import { EdgewardError, refused } from "../errors.js";
import type { Action, Comparison, Condition } from "../transaction.js";
import type { Range } from "../types.js";
import { type Writer, encode } from "./protobuf.js";

/** A node ends the whole stream over a batch that is beyond these, so none must be sent. */
const MAX_REQUEST_BYTES = (8 << 20) - 128;
const MAX_STEPS = (1 << 16) - 64;

/** The `u` flag keeps this from matching half of a pair. */
const LONE_SURROGATE = /[\ud800-\udfff]/u;

const COMPARISONS: readonly Comparison[] = ["==", "!=", "<", "<=", ">", ">="];

/** Every request begins with these two fields. */
export interface Address {
  readonly keyspace: string;
  readonly name: string;
}

/** One member of `Call.request`, which is encoded once for all the call's attempts. */
export type Request = Uint8Array;

function request(field: number, { keyspace, name }: Address, rest?: (to: Writer) => void): Request {
  const bytes = encode((call) =>
    call.message(field, (to) => {
      to.bytes(1, text(keyspace)).bytes(2, name);
      rest?.(to);
    }),
  );
  if (bytes.length > MAX_REQUEST_BYTES) {
    throw new EdgewardError(refused("request_too_large", `${bytes.length} bytes are too many`));
  }
  return bytes;
}

export const get = (at: Address, key: Bytes) => request(3, at, (to) => to.bytes(3, key));

export const scan = (at: Address, range: Range, limit?: number, reverse?: boolean) =>
  request(6, at, (to) => writeRange(to, 3, range).uint(6, uint32(limit)).bool(7, reverse));

export const count = (at: Address, range: Range) =>
  request(20, at, (to) => writeRange(to, 3, range));

export const outcome = (at: Address, id: string) => request(8, at, (to) => to.bytes(3, id));

export const watch = (at: Address, prefix?: Bytes, after?: bigint) =>
  request(9, at, (to) => to.optionalBytes(3, prefix).uint64(4, after));

export const put = (at: Address, id: string, key: Bytes, value: Bytes, ttlMs?: number) =>
  request(4, at, (to) => to.bytes(3, id).bytes(4, key).bytes(5, value).uint(6, millis(ttlMs)));

export const remove = (at: Address, id: string, key: Bytes) =>
  request(5, at, (to) => to.bytes(3, id).bytes(4, key));

export function transact(
  at: Address,
  id: string,
  conditions: readonly Condition[],
  actions: readonly Action[],
): Request {
  checkSteps(conditions.length + actions.length);
  return request(7, at, (to) => {
    to.bytes(3, id);
    for (const condition of conditions) to.message(4, () => writeCondition(to, condition));
    for (const action of actions) to.message(5, () => writeAction(to, action));
  });
}

/** The name in `at` is the prefix. */
export function issue(
  at: Address,
  id: string,
  zone: string,
  lifetimeMs: number,
  actions: readonly Action[],
): Request {
  checkSteps(actions.length);
  return request(17, at, (to) => {
    to.bytes(3, id).bytes(4, text(zone)).uint(5, millis(lifetimeMs));
    for (const action of actions) to.message(6, () => writeAction(to, action));
  });
}

export const deletePartition = (at: Address, id: string) =>
  request(11, at, (to) => to.bytes(3, id));

export const expirePartition = (at: Address, id: string, ttlMs?: number) =>
  request(12, at, (to) => to.bytes(3, id).uint(4, millis(ttlMs)));

export const create = (at: Address, site: string) =>
  request(10, at, (to) => to.bytes(3, text(site)));

export const locate = (at: Address) => request(13, at);

/** It lets the partition refuse a repeated attempt that would undo a later move or pin. */
const newMoveId = () => 1 + Math.floor(Math.random() * 2 ** 52);

export const move = (at: Address, site: string) =>
  request(14, at, (to) => to.bytes(3, text(site)).uint(4, newMoveId()));

export const pin = (at: Address, site: string) =>
  request(15, at, (to) => to.bytes(3, text(site)).uint(4, newMoveId()));

export const unpin = (at: Address) => request(15, at, (to) => to.uint(4, newMoveId()));

export const hello = (token: string, site: string, inParts: boolean) =>
  encode((to) => to.bytes(1, token).bytes(2, site).bool(3, inParts));

/** One copy of a request, for one node. */
export interface Attempt {
  readonly tag: number;
  readonly timeoutMs: number;
  readonly request: Request;
  readonly isTraced: boolean;
}

/** Adds a call to a `CallBatch`. */
export function writeCall(batch: Writer, { tag, timeoutMs, request, isTraced }: Attempt): void {
  batch.message(1, (to) => {
    to.uint(1, tag).uint(2, uint32(timeoutMs)).raw(request);
    if (isTraced) to.bool(16, true);
  });
}

export const writePing = (batch: Writer) => batch.bool(2, true);

export const writeDemand = (batch: Writer, demand: number) => batch.uint(3, demand);

function writeRange(to: Writer, first: number, { start, end, prefix }: Range): Writer {
  return to
    .optionalBytes(first, start)
    .optionalBytes(first + 1, end)
    .optionalBytes(first + 2, prefix);
}

function writeCondition(to: Writer, condition: Condition): Writer {
  to.bytes(1, condition.key);
  if (condition.test === "exists") return to.bool(3, condition.exists);
  to.uint(2, COMPARISONS.indexOf(condition.is));
  switch (condition.test) {
    case "version":
      return to.uint64(4, condition.operand);
    case "value":
      return to.bytes(5, condition.operand);
    case "integer":
      return to.sint64(6, condition.operand);
  }
}

function writeAction(to: Writer, action: Action): Writer {
  switch (action.kind) {
    case "put":
      return to.message(1, () =>
        to.bytes(1, action.key).bytes(2, action.value).uint(3, millis(action.ttlMs)),
      );
    case "remove":
      return to.message(2, () => to.bytes(1, action.key));
    case "add":
      return to.message(3, () => to.bytes(1, action.key).sint64(2, action.delta));
    case "get":
      return to.message(4, () => to.bytes(1, action.key));
    case "max":
      return to.message(5, () => to.bytes(1, action.key).sint64(2, action.value));
    case "removeRange":
      return to.message(6, () => writeRange(to, 1, action).uint(4, keyLimit(action.limit)));
  }
}

/** A node ends the whole stream over a `string` field that is not UTF-8, so none must be sent. */
function text(value: string): string {
  if (typeof value !== "string") throw new TypeError(`expected a string, and got ${typeof value}`);
  if (!LONE_SURROGATE.test(value)) return value;
  throw new EdgewardError(refused("malformed", `${JSON.stringify(value)} is not valid Unicode`));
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
  if (limit === undefined || (typeof limit === "number" && limit >= 1)) return uint32(limit);
  throw new RangeError(`${limit} is not a limit: it must be at least 1`);
}

/** A node would keep only the low bits of a larger number. */
const uint32 = (value?: number) => (value === undefined ? undefined : Math.min(value, 0xffff_ffff));
