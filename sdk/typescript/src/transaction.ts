// The parts of a transaction. They are plain objects, which these functions make.

import type { Bytes } from "./bytes.js";
import type { Item, Range } from "./types.js";

/** A signed 64-bit integer. A `number` must be a safe integer. */
export type Integer = bigint | number;

/** How what is stored, on the left, must relate to what is given. */
export type Comparison = "==" | "!=" | "<" | "<=" | ">" | ">=";

export type Condition =
  | { readonly test: "exists"; readonly key: Bytes; readonly exists: boolean }
  | Compared<"version", bigint>
  | Compared<"value", Bytes>
  | Compared<"integer", Integer>;

interface Compared<Test, Operand> {
  readonly test: Test;
  readonly key: Bytes;
  readonly is: Comparison;
  readonly operand: Operand;
}

export const exists = (key: Bytes): Condition => ({ test: "exists", key, exists: true });

export const absent = (key: Bytes): Condition => ({ test: "exists", key, exists: false });

/** Compares the version that last wrote the key, which is zero if it is absent. */
export function versionIs(key: Bytes, is: Comparison, operand: bigint): Condition {
  return { test: "version", key, is, operand };
}

/** Compares the value byte by byte. It fails if the key is absent. */
export function valueIs(key: Bytes, is: Comparison, operand: Bytes): Condition {
  return { test: "value", key, is, operand };
}

/** Compares the value as a decimal integer, which is zero if the key is absent. */
export function integerIs(key: Bytes, is: Comparison, operand: Integer): Condition {
  return { test: "integer", key, is, operand };
}

/** What each kind of action takes, and what it gives. */
interface Kinds {
  put: { takes: { key: Bytes; value: Bytes; ttlMs?: number }; gives: undefined };
  remove: { takes: { key: Bytes }; gives: boolean };
  add: { takes: { key: Bytes; delta: Integer }; gives: bigint };
  get: { takes: { key: Bytes }; gives: Item | undefined };
  max: { takes: { key: Bytes; value: Integer }; gives: { value: bigint; raised: boolean } };
  enqueue: { takes: { queue: string; payload: Bytes; delayMs: number }; gives: undefined };
  removeRange: { takes: Range & { limit?: number }; gives: { count: number; more: boolean } };
}

export type Action<Kind extends keyof Kinds = keyof Kinds> = Kind extends unknown
  ? Readonly<{ kind: Kind } & Kinds[Kind]["takes"]>
  : never;

export type ActionResult<Of extends Action = Action> = Kinds[Of["kind"]]["gives"];

/** The results of a list of actions, each with its own type. */
export type ResultsOf<Actions extends readonly Action[]> = {
  readonly [At in keyof Actions]: ActionResult<Actions[At]>;
};

/** Sets a key. With `ttlMs`, the key is removed that long after the write. */
export function put(key: Bytes, value: Bytes, options?: { ttlMs?: number }): Action<"put"> {
  return { kind: "put", key, value, ttlMs: options?.ttlMs };
}

/** Removes a key, and gives whether it was there. */
export const remove = (key: Bytes): Action<"remove"> => ({ kind: "remove", key });

/** Adds to an integer that is kept as decimal text, and gives the sum. An absent key is zero. */
export const add = (key: Bytes, delta: Integer): Action<"add"> => ({ kind: "add", key, delta });

/** Reads a key, as the actions before this one have left it. */
export const get = (key: Bytes): Action<"get"> => ({ kind: "get", key });

/** Raises an integer to `value`, unless it is as high already. An absent key is set. */
export const max = (key: Bytes, value: Integer): Action<"max"> => ({ kind: "max", key, value });

/**
 * Sets a timer in the partition. Workers get it from `client.timers` once `delayMs` have passed since
 * the time in the request's ID.
 */
export function enqueue(queue: string, payload: Bytes, delayMs: number): Action<"enqueue"> {
  return { kind: "enqueue", queue, payload, delayMs };
}

/**
 * Removes the lowest keys of a range, at most `limit` or 1,000, and gives whether more remain. A
 * transaction with a limit below 1 throws a `RangeError`. `{}` is all keys, but a range whose only
 * bounds are `undefined`, or a promise of a range, throws a `TypeError`.
 */
export function removeRange(range: Range & { limit?: number }): Action<"removeRange"> {
  // Anything else has no bounds, and would pass for all keys.
  if (typeof range !== "object" || range === null || Symbol.iterator in range) {
    throw new TypeError("expected a range, such as { prefix }");
  }
  const { prefix, start, end, limit } = range;
  const namesBound = ["prefix", "start", "end", "then"].some((name) => name in range);
  if (namesBound && [prefix, start, end].every((bound) => bound === undefined)) {
    throw new TypeError("the range's bounds are undefined: give {} to remove all keys");
  }
  return { kind: "removeRange", prefix, start, end, limit };
}
