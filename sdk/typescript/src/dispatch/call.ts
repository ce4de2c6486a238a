// One call, from its start to its one result, and what its attempts allow it to claim.

import { EdgewardError, type Failure, retryable } from "../errors.js";
import type { Trace } from "../types.js";
import type { Reply, Response } from "../wire/replies.js";
import type { Attempt, Request } from "../wire/requests.js";
import type { Need } from "./budget.js";
import { Tracer } from "./tracer.js";

/** A read or write that has had no answer for this long is hedged. It doubles with each attempt. */
const PATIENCE_MS = 1000;
/** A node is asked to give up a third of the remaining time early, up to this. */
const MAX_MARGIN_MS = 2000;
/** No attempt begins in the last tenth of a call's time, or in this much of it if that is less. */
const MAX_CUTOFF_MS = 500;
/** A node needs longer to say that a call of this size is arriving than a stream does to stall. */
const LARGE_BYTES = 4 << 10;
const FIRST_BACKOFF_MS = 4;
const MAX_BACKOFF_MS = 250;
/** The pause of a patient call that has been told to wait long halves from this. */
const TURN_MS = 64;
/** A tag is a call's serial number times this, plus the attempt's number. */
const TAGS_PER_CALL = 256;

/** A placement is never hedged: a second copy of a move could overtake somebody's later one. */
export type Kind = "read" | "write" | "watch" | "placement";

/** A partition, as far as choosing a node for it goes. */
export interface Route {
  readonly keyspace: string;
  readonly name: string;
  readonly hash: number;
}

export function routeOf(keyspace: string, partition: string): Route {
  const name = `${keyspace}/${partition}`;
  // This is FNV-1a.
  let hash = 0x811c9dc5;
  for (let at = 0; at < name.length; at++) hash = Math.imul(hash ^ name.charCodeAt(at), 0x1000193);
  return { keyspace, name, hash: hash >>> 2 };
}

export interface Operation {
  readonly kind: Kind;
  readonly route: Route;
  readonly request: Request;
  /** A write's, which is in its request too. */
  readonly requestId: string | undefined;
  readonly timeoutMs: number;
  /** Whether it is part of a watch or a snapshot, and so waits out a slow link and a token's rate. */
  readonly isPatient: boolean;
  readonly onTrace: ((trace: Trace) => void) | undefined;
  /** Takes the replies that come before the last. */
  onPush?(response: Response): void;
  resolve(response: Response): void;
  reject(error: EdgewardError): void;
}

/**
 * What a call waits for: any usable node, credit on one node's stream, that node's answer to its
 * latest attempt, or the time of its next attempt.
 */
export type Place = "parked" | "held" | "sent" | "resting" | "ended";

export const noRoom = (node: number) =>
  retryable("overloaded", `n${node} had no room for the call in time`);

export const serialOfTag = (tag: number) => Math.floor(tag / TAGS_PER_CALL);

export class Call {
  readonly serial: number;
  readonly kind: Kind;
  readonly route: Route;

  place: Place = "resting";
  /** The node at which it is held, or to which it is sent. */
  node = -1;
  /** Since when it has been parked or held. */
  waitingSince: number;
  /** The node to pass over next time, if there is another. */
  leaving: number | undefined;
  /** Its keyspace and the way to its leader, as of when it last chose a node. */
  destination = "";

  readonly #operation: Operation;
  readonly #tracer: Tracer | undefined;
  /** Whether the budget has paid for a retry. A hedge is none. */
  wasRetried = false;
  /** Whether a node has answered any attempt, and when the last began. */
  #wasAnswered = false;
  #sentAt = 0;
  #deadline: number;
  #attempts = 0;
  /** The attempts that are not known to have come to nothing. */
  #inDoubt = 0;
  #lastError: Failure | undefined;

  constructor(now: number, serial: number, operation: Operation) {
    this.serial = serial;
    this.kind = operation.kind;
    this.route = operation.route;
    this.#deadline = now + operation.timeoutMs;
    this.waitingSince = now;
    this.#operation = operation;
    this.#tracer = operation.onTrace && this.kind !== "watch" ? new Tracer(now) : undefined;
  }

  get deadline(): number {
    return this.#deadline;
  }

  /** No attempt begins from then on, since it would mostly turn a clean failure into a doubt. */
  get cutoff(): number {
    return this.#deadline - Math.min(MAX_CUTOFF_MS, this.#operation.timeoutMs / 10);
  }

  /** On a slow link a stream also stalls as a large call or reply sets out, so copies are limited. */
  get mayHedgeStall(): boolean {
    return this.#attempts <= 1 && this.#operation.request.length < LARGE_BYTES;
  }

  get wasUnavailable(): boolean {
    return this.#lastError?.reason === "unavailable";
  }

  get hasError(): boolean {
    return this.#lastError !== undefined;
  }

  /** A watch has one step under way at a time, so its retries cannot multiply, and are free. */
  get retryNeed(): Need | undefined {
    if (this.kind === "watch") return undefined;
    return this.#attempts <= 1 ? "firstRetry" : "laterRetry";
  }

  /**
   * The longest pause before its next retry, on top of the wait that a node has asked for.
   *
   * A player's calls all wait for one rate, and the first to come back takes it. So among patient
   * calls, that must be the one which has been refused most often.
   */
  backoffMs(waitMs: number): number {
    if (this.#operation.isPatient && waitMs >= MAX_BACKOFF_MS) return TURN_MS / 2 ** this.#attempts;
    return Math.min(FIRST_BACKOFF_MS * 2 ** this.#attempts, MAX_BACKOFF_MS);
  }

  /** A patient call's time begins again if it is about to run out. Gives whether it did. */
  renew(now: number): boolean {
    if (!this.#operation.isPatient || now < this.cutoff) return false;
    this.#deadline = now + this.#operation.timeoutMs;
    return true;
  }

  /** A patient call's time does not run during a wait that a node has asked for. */
  excuse(ms: number): void {
    if (this.#operation.isPatient) this.#deadline += ms;
  }

  /**
   * Whether a starved node that needs this long could answer in time. A new call always may try, and
   * so may one that has been sent before, since a node owes it an answer already.
   */
  hasTimeLeft(now: number, neededMs: number): boolean {
    if (this.#attempts > 0) return true;
    return this.#deadline - now >= Math.min(neededMs, (this.#operation.timeoutMs * 3) / 4);
  }

  /**
   * Whether it must be retried even if the budget is empty, since no node has answered it. That waits a
   * while, as a node that is only starved will answer, and free copies would starve it further.
   */
  isForsaken(now: number): boolean {
    const waitMs = Math.min(PATIENCE_MS, (this.cutoff - this.#sentAt) / 2);
    return !this.#wasAnswered && now - this.#sentAt >= waitMs;
  }

  mayHedge(at: number): boolean {
    return (this.kind === "read" || this.kind === "write") && at < this.cutoff;
  }

  /** When to hedge an attempt that has reached its node by `arrival`. */
  overdueAt(arrival: number): number {
    const at = arrival + PATIENCE_MS * 2 ** (this.#attempts - 1);
    return this.mayHedge(at) ? at : this.deadline;
  }

  beginAttempt(now: number, node: number, roundTripMs: number): Attempt {
    const { request, timeoutMs } = this.#operation;
    // If waiting took most of its time, that is why the call fails, unless a node knows better.
    if (now - this.waitingSince > timeoutMs / 2) this.#lastError ??= noRoom(node);
    this.place = "sent";
    this.node = node;
    this.#attempts++;
    this.#inDoubt++;
    this.#sentAt = now;
    this.#tracer?.onSent(now, this.#tag);
    const left = this.deadline - now;
    const margin = Math.min(MAX_MARGIN_MS, left / 3) + 2 * roundTripMs;
    const allowedMs = Math.floor(Math.max(left - margin, left / 4, 1));
    return { tag: this.#tag, timeoutMs: allowedMs, request, isTraced: this.#tracer !== undefined };
  }

  /** Any one of its attempts was answered. Gives whether that is the one it is waiting for. */
  onReply(now: number, node: number, { tag, stages }: Reply): boolean {
    this.#tracer?.onReply(now, tag, node, stages);
    return this.place === "sent" && tag === this.#tag;
  }

  onError(error: Failure): void {
    this.#wasAnswered = true;
    if (error.fate !== "unknown") this.#inDoubt--;
    this.#lastError = error;
  }

  push(response: Response): void {
    this.#operation.onPush?.(response);
  }

  succeed(response: Response): void {
    this.#end();
    this.#operation.resolve(response);
  }

  /** Fails with the last error that a node gave, or else with `otherwise`. */
  fail(otherwise: Failure): void {
    this.abandon(this.#lastError ?? otherwise);
  }

  /** Fails with this reason, and with the fate of all its attempts together. */
  abandon(failure: Failure): void {
    if (this.#inDoubt > 0 && (this.kind === "write" || this.kind === "placement")) {
      const doubt = failure.fate === "unknown" ? "" : "; an attempt may yet apply";
      const { requestId } = this.#operation;
      failure = { ...failure, fate: "unknown", message: failure.message + doubt, requestId };
    } else if (failure.fate === "unknown" && failure.reason !== "request_id_expired") {
      failure = { ...failure, fate: "retry" };
    }
    this.#end();
    this.#operation.reject(new EdgewardError(failure));
  }

  get #tag(): number {
    return this.serial * TAGS_PER_CALL + (this.#attempts % TAGS_PER_CALL);
  }

  #end(): void {
    this.place = "ended";
    const trace = this.#tracer?.trace;
    // The caller's code must not run, or throw, in the middle of the dispatcher's.
    if (trace) queueMicrotask(() => this.#operation.onTrace?.(trace));
  }
}
