// Why a call failed, and what its caller may conclude.

import { REASON } from "./wire/messages.js";

/** A node's reason, or one of the SDK's two: the call's signal was aborted, or the client closed. */
export type Reason = keyof typeof REASON | "aborted" | "closed";

/**
 * What became of a call that failed, over all its attempts.
 *
 * - `"refused"`: it was not applied, and trying again will not help.
 * - `"retry"`: it was not applied and never will be. Trying again may work.
 * - `"unknown"`: it applies once or never. Repeat it only with {@link EdgewardError.requestId}.
 */
export type Fate = "unknown" | "retry" | "refused";

/** An error as plain data. Most are retried, and a stack trace for each would be costly. */
export interface Failure {
  readonly reason: Reason;
  readonly fate: Fate;
  readonly message: string;
  readonly requestId?: string;
  readonly birthZone?: string;
  readonly retryAfterMs?: number;
  readonly leader?: number;
  readonly cause?: unknown;
}

/** What every call rejects with. The SDK has already made the retries that its time allowed. */
export class EdgewardError extends Error {
  override readonly name = "EdgewardError";
  readonly reason: Reason;
  readonly fate: Fate;
  /** For a write whose fate is `"unknown"`: the ID to repeat it with, or to ask `outcome` about. */
  readonly requestId: string | undefined;
  /** For such a call to `issue`: the zone to repeat it with. */
  readonly birthZone: string | undefined;
  /** If the node said so: another attempt is of no use until this much time has passed. */
  readonly retryAfterMs: number | undefined;

  constructor({ reason, fate, message, requestId, birthZone, retryAfterMs, cause }: Failure) {
    super(message, cause === undefined ? undefined : { cause });
    this.reason = reason;
    this.fate = fate;
    this.requestId = requestId;
    this.birthZone = birthZone;
    this.retryAfterMs = retryAfterMs;
  }
}

/** @internal */
export const retryable = (reason: Reason, message: string): Failure => ({
  reason,
  fate: "retry",
  message,
});

/** @internal */
export const refused = (reason: Reason, message: string): Failure => ({
  reason,
  fate: "refused",
  message,
});

/** @internal */
export const aborted = (signal: AbortSignal): Failure => ({
  ...retryable("aborted", "the call was aborted"),
  cause: signal.reason,
});

/**
 * @internal Rethrows a write's error. If its request ID was `given` by the caller, an earlier call may
 * have applied.
 */
export function failWrite(error: unknown, given: string | undefined, birthZone?: string): never {
  if (!(error instanceof EdgewardError)) throw error;
  const { reason, fate, retryAfterMs, cause } = error;
  let { message, requestId } = error;
  if (fate !== "unknown") {
    if (!given || holdsForEveryAttempt(reason)) throw error;
    message += "; an earlier call with this request ID may have applied";
    requestId = given;
  }
  const failure = { reason, message, requestId, birthZone, retryAfterMs, cause };
  throw new EdgewardError({ ...failure, fate: "unknown" });
}

/** These are the ID's remembered result, or faults of the request itself. */
function holdsForEveryAttempt(reason: Reason): boolean {
  const number = REASON[reason as keyof typeof REASON];
  return number >= REASON.unsafe_change && number <= REASON.request_id_reused;
}

/** @internal */
export const hasReason = (error: unknown, reason: Reason): boolean =>
  error instanceof EdgewardError && error.reason === reason;
