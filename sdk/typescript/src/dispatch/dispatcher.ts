// Decides where and when each call is sent, sent again, or given up, as docs/reference/sdk-behaviour.md
// specifies. test/cases.test.ts holds it to that page's table of cases.

import { type Failure, refused, retryable } from "../errors.js";
import { type Platform, jitter } from "../platform.js";
import type { Topology } from "../topology.js";
import type { Reply, ReplyBatch } from "../wire/replies.js";
import { hello } from "../wire/requests.js";
import { Budget, type Need } from "./budget.js";
import { Call, type Operation, type Route, noRoom, serialOfTag } from "./call.js";
import { Suspicion } from "./keepalive.js";
import { Links } from "./links.js";
import { Timers } from "./queues.js";
import { Standing, type Stream } from "./stream.js";
import { Ticker } from "./ticker.js";

/** The longest that a call waits before it asks the budget again. */
const BUDGET_PAUSE_MS = 100;
/** The client's link counts as slow for this long after a message was seen to cross it slowly. */
const SLOW_LINK_MS = 2000;
/** The leaders are all forgotten when there are this many, which costs each partition one hop. */
const MAX_LEADERS = 1 << 18;

const CLOSED = refused("closed", "the client is closed");

/** What a client has done since it connected. */
export interface Stats {
  /** Calls started. */
  calls: number;
  /** Attempts made because an earlier one failed, or its node was lost. */
  retries: number;
  /** Attempts made around a node that was late. */
  hedges: number;
  /** Attempts that a node refused as overload, and calls for which it had no room. */
  overloads: number;
  /** Times that a node went silent. */
  silences: number;
}

/** What a stream's hello says. */
export interface Identity {
  readonly token: string;
  readonly site: string;
}

/** Invariant: every call has a timer that is due by its deadline. */
export class Dispatcher {
  readonly stats: Stats = { calls: 0, retries: 0, hedges: 0, overloads: 0, silences: 0 };
  readonly #platform: Platform;
  readonly #maxCalls: number;
  readonly #links: Links;
  readonly #timers: Timers<Call>;
  readonly #ticker: Ticker;
  readonly #budget: Budget;
  /** By serial number. */
  readonly #calls = new Map<number, Call>();
  readonly #parked = new Set<Call>();
  /** Each has the successor above the leader's 16 bits. */
  readonly #leaders = new Map<string, number>();
  #identity: Identity;
  /** Why the last connection failed, for calls that never hear from a node. */
  #connectionError = retryable("unreachable", "no node is serving");
  #newestCatalog = { version: 0, node: -1 };
  /** All streams share the link, so until then another copy of a call would only slow it further. */
  #linkSlowUntil = -Infinity;

  constructor(platform: Platform, topology: Topology, identity: Identity, maxCalls: number) {
    const now = platform.now();
    this.#platform = platform;
    this.#identity = identity;
    this.#maxCalls = maxCalls;
    this.#timers = new Timers(now);
    this.#budget = new Budget(now);
    this.#links = new Links(platform, {
      timers: this.#timers,
      hello: () => hello(this.#identity.token, this.#identity.site, !platform.hearsBytes),
      onHeard: (stream, batch) => this.#onHeard(stream, batch),
      onClosed: (stream, why) => this.#onClosed(stream, why),
    });
    this.#links.setTopology(now, topology, identity.site);
    this.#ticker = new Ticker(platform, (...tick) => this.#tick(...tick));
    this.#links.maintain(now, 0);
  }

  get identity(): Identity {
    return this.#identity;
  }

  get isSettled(): boolean {
    return this.#links.isSettled;
  }

  /** The newest catalog version that a node has spoken of, and that node. */
  get newestCatalog(): { readonly version: number; readonly node: number } {
    return this.#newestCatalog;
  }

  /** One of the nearest nodes that are serving, and not cut off. */
  get nearestNode(): number | undefined {
    if (this.#links.bestStanding > Standing.Slow) return undefined;
    return this.#links.choose(this.stats.calls, undefined, undefined)?.node;
  }

  start(operation: Operation): Call {
    const now = this.#platform.now();
    const call = new Call(now, ++this.stats.calls, operation);
    if (this.#ticker.isStopped) {
      call.fail(CLOSED);
    } else if (this.#calls.size >= this.#maxCalls) {
      call.fail(retryable("overloaded", "this client has too many calls under way"));
    } else {
      this.#calls.set(call.serial, call);
      if (call.kind !== "watch") this.#ticker.hold(now);
      this.#route(now, call)?.noteNewCall();
    }
    return call;
  }

  /** Ends a call for a reason of its caller's, unless it has ended already. */
  abandon(call: Call, why: Failure): void {
    if (call.place !== "ended") this.#remove(call).abandon(why);
  }

  noteLeader(route: Route, leader: number, successor = leader): void {
    if (this.#leaders.size >= MAX_LEADERS) this.#leaders.clear();
    this.#leaders.set(route.name, (successor << 16) | leader);
    this.#links.noteLeader(leader);
  }

  /** It throws, and changes nothing, if the topology lacks the client's site. */
  setTopology(topology: Topology): void {
    const now = this.#platform.now();
    this.#onStreamsEnded(now, this.#links.setTopology(now, topology, this.#identity.site));
  }

  /** Replaces every stream, since each is bound to its hello. It throws for an unknown site. */
  setIdentity(identity: Identity, topology: Topology): void {
    if (this.#ticker.isStopped) return;
    const now = this.#platform.now();
    const ended = this.#links.setTopology(now, topology, identity.site);
    this.#identity = identity;
    this.#onStreamsEnded(now, [...ended, ...this.#links.closeAll(now)]);
    this.#links.maintain(now, 0);
  }

  /**
   * Ends idle streams to nodes that cannot serve. Their address may lead to another next time. If a
   * seed carries the stream, that is the only way to leave a node that is cut off, too.
   */
  redialAvoided(isDetour: boolean): void {
    const why = retryable("not_serving", "every node has asked to be avoided");
    for (const stream of this.#links.streams) {
      const isUseless = stream.standing === Standing.Avoided && stream.isIdle;
      if (!isUseless && !(isDetour && stream.isCutOff)) continue;
      this.#links.close(this.#platform.now(), stream.node, why);
    }
  }

  close(): void {
    this.#ticker.stop();
    for (const call of this.#calls.values()) this.abandon(call, CLOSED);
    this.#links.closeAll(this.#platform.now());
  }

  #tick(now: number, ownPauseMs: number, mayRunTimers: boolean): void {
    this.#budget.onTick(now);
    if (mayRunTimers) for (const call of this.#timers.takeDue(now)) this.#onTimer(now, call);
    const isLenient = now < this.#linkSlowUntil || this.#links.isZoneStarved(now);
    for (const stream of this.#links.streams) this.#check(now, stream, ownPauseMs, isLenient);
    const surplus = this.#links.maintain(now, ownPauseMs);
    if (surplus.length > 0) this.#onStreamsEnded(now, surplus);
  }

  /** A lost leader's successor has elections to win, so a backlog is left to the nearest nodes. */
  #likelyLeader(call: Call): number | undefined {
    const hint = this.#leaders.get(call.route.name);
    if (hint === undefined) return undefined;
    const leader = hint & 0xffff;
    if (this.#links.wayTo(leader) === "direct") return leader;
    const standIn = this.#links.standIn(leader, hint >>> 16);
    return standIn?.hasRoom && !standIn.isStalled ? standIn.node : leader;
  }

  /** For a call that has found no leader elsewhere. A few partitions can be served only there. */
  #cutOffLeader(call: Call): Stream | undefined {
    const hint = call.wasUnavailable ? this.#leaders.get(call.route.name) : undefined;
    const leader = hint === undefined ? undefined : this.#links.stream(hint & 0xffff);
    return leader?.standing === Standing.CutOff && leader.node !== call.leaving
      ? leader
      : undefined;
  }

  #wayOf(call: Call): string {
    if (call.kind === "watch") return "watch";
    const hint = this.#leaders.get(call.route.name);
    return hint === undefined ? "unknown" : this.#links.wayTo(hint & 0xffff);
  }

  /** Gives a call to the best stream, which it returns, or parks it. */
  #route(now: number, call: Call): Stream | undefined {
    call.destination = `${this.#wayOf(call)}/${call.route.keyspace}`;
    const leader = this.#likelyLeader(call) ?? this.#links.siteLeader;
    let stream =
      this.#cutOffLeader(call) ?? this.#links.choose(call.route.hash, leader, call.leaving);
    if (!stream) {
      call.place = "parked";
      this.#parked.add(call);
      this.#timers.set(call, call.cutoff);
      return undefined;
    }
    if (stream.isStalled && stream.hasRoom) {
      stream = this.#payForHedge(now, call, stream.node, "stallHedge") ?? stream;
    }
    stream.offer(now, call);
    return stream;
  }

  /**
   * A node's standing has changed, so every call that waits to be sent chooses its node again. So do
   * those that a node which is cut off may never answer.
   */
  #chooseAgain(now: number): void {
    const hasBetter = this.#links.bestStanding <= Standing.Slow;
    const cut = this.#links.streams.filter((it) => hasBetter && it.isCutOff);
    for (const call of cut.flatMap((it) => it.awaited).filter((it) => now < it.cutoff)) {
      this.#detach(call);
      this.#retry(now, call);
    }
    const waiting = [...this.#parked, ...this.#links.streams.flatMap((it) => it.movable(now))];
    waiting.sort((a, b) => a.waitingSince - b.waitingSince);
    const timely = waiting.filter((call) => now < call.cutoff);
    for (const call of waiting) {
      if (now < call.cutoff) this.#detach(call);
      else this.#giveUp(call);
    }
    for (const call of timely) this.#route(now, call);
  }

  /** A stream other than the `late` node's that can take the call at once, if the budget allows. */
  #payForHedge(now: number, call: Call, late: number, need: Need): Stream | undefined {
    if (!call.mayHedge(now) || now < this.#linkSlowUntil) return undefined;
    const isClear = (stream: Stream) => stream.isClear;
    const stream = this.#links.choose(call.route.hash, this.#likelyLeader(call), late, isClear);
    if (!stream || stream.node === late || !this.#budget.spend(need)) return undefined;
    this.stats.hedges++;
    return stream;
  }

  /** Sends a call through another node than the one that has it. Gives whether it did. */
  #hedge(now: number, call: Call, need: Need): boolean {
    const stream = this.#payForHedge(now, call, call.node, need);
    if (!stream) return false;
    this.#detach(call);
    call.waitingSince = now;
    stream.offer(now, call);
    return true;
  }

  /** Makes the next attempt at a call that is resting, or lets it rest until the budget allows. */
  #retry(now: number, call: Call): void {
    const need = call.retryNeed;
    if (now >= call.cutoff) {
      this.#giveUp(call);
    } else if (!need || this.#budget.spend(need) || call.isForsaken(now)) {
      this.stats.retries++;
      call.wasRetried = need !== undefined;
      call.waitingSince = now;
      this.#route(now, call);
    } else {
      this.#timers.set(call, Math.min(now + jitter(this.#platform, BUDGET_PAUSE_MS), call.cutoff));
    }
  }

  /**
   * Ends a call that has no time for another attempt. If no node has said why, its earlier attempts
   * have until the deadline.
   */
  #giveUp(call: Call): void {
    if (call.place === "held") {
      this.stats.overloads++;
      this.#remove(call).fail(noRoom(call.node));
    } else if (call.place === "parked" && this.#links.bestStanding === Standing.Avoided) {
      this.#remove(call).fail(retryable("not_serving", "every node has asked to be avoided"));
    } else if (call.hasError) {
      this.#remove(call).fail(this.#connectionError);
    } else {
      this.#detach(call);
      this.#timers.set(call, call.deadline);
    }
  }

  #onTimer(now: number, call: Call): void {
    const isBehind = call.place === "sent" && this.#links.stream(call.node)?.isDelivering(now);
    if ((isBehind || now < this.#linkSlowUntil) && call.renew(now) && call.place !== "resting") {
      return this.#timers.set(call, call.place === "sent" ? call.deadline : call.cutoff);
    }
    if (call.place === "held" || call.place === "parked") return this.#giveUp(call);
    if (now >= call.deadline) {
      const silence = retryable("timed_out", `no answer came from n${call.node} in time`);
      const why = call.place === "sent" ? silence : this.#connectionError;
      this.#remove(call).fail(why);
    } else if (call.place === "resting") {
      this.#retry(now, call);
    } else if (!this.#hedge(now, call, "overdueHedge")) {
      this.#doubt(now, this.#links.stream(call.node)!);
      const again = now + jitter(this.#platform, BUDGET_PAUSE_MS);
      this.#timers.set(call, call.mayHedge(again) ? again : call.deadline);
    }
  }

  #onHeard(stream: Stream, batch: ReplyBatch | undefined): void {
    const now = this.#platform.now();
    const { standing } = stream;
    if (batch) {
      stream.advise(batch.advice);
      if (batch.catalogVersion > this.#newestCatalog.version) {
        this.#newestCatalog = { version: batch.catalogVersion, node: stream.node };
      }
      for (const node of batch.down ?? []) this.#links.stream(node)?.keepalive.onSaidDown();
      for (const reply of batch.replies) this.#onReply(now, stream, reply);
    }
    stream.onHeard(now, batch ? (batch.pong ? "pong" : "batch") : "part");
    // A node answers a ping at once, so a push that is still ahead of the pong was long on its way.
    const isLate = stream.keepalive.isPongLate(now) && batch?.replies.some((it) => it.more);
    if (batch?.receiving || isLate || stream.keepalive.isInSlowMessage(now)) {
      this.#linkSlowUntil = now + SLOW_LINK_MS;
    }
    if (stream.standing !== standing) this.#chooseAgain(now);
  }

  #onReply(now: number, stream: Stream, reply: Reply): void {
    const call = this.#calls.get(serialOfTag(reply.tag));
    if (!call) return;
    const isAwaited = call.onReply(now, stream.node, reply);
    const leader = (reply.response ?? reply.error)?.leader;
    if (leader !== undefined) this.noteLeader(call.route, leader, reply.successor);
    if (reply.response) stream.onServed(now);
    if (reply.response && reply.more) return call.push(reply.response);
    if (reply.response) {
      // Even from an earlier attempt: they all have one request ID, and so one result.
      this.#budget.onSuccess(isAwaited && call.wasRetried);
      return this.#remove(call).succeed(reply.response);
    }
    let error = reply.error ?? { reason: "unspecified", fate: "unknown", message: "no response" };
    // A node doubts it only for the sake of other attempts, and those are counted here.
    if (error.reason === "no_such_keyspace") error = { ...error, fate: "refused" };
    call.onError(error);
    if (isAwaited) this.#onError(now, call, stream, error);
  }

  /** The call's latest attempt has failed. */
  #onError(now: number, call: Call, stream: Stream, error: Failure): void {
    this.#detach(call);
    const isOverload = error.reason === "overloaded";
    const isFinal =
      error.fate === "refused" ||
      error.reason === "request_id_expired" ||
      error.reason === "request_id_from_future" ||
      (isOverload && stream.isInExcess);
    if (isOverload) {
      this.stats.overloads++;
      // Another node would only forward to the same overloaded leader.
      call.leaving = undefined;
    }
    if (error.reason === "unavailable" || error.reason === "timed_out") this.#doubt(now, stream);
    const waitMs = error.retryAfterMs ?? 0;
    call.excuse(waitMs);
    const retryAt = now + waitMs + jitter(this.#platform, call.backoffMs(waitMs));
    if (isFinal || retryAt >= call.cutoff) this.#giveUp(call);
    else this.#timers.set(call, retryAt);
  }

  /** On a slow link every call is late, through any node. */
  #doubt(now: number, stream: Stream): void {
    if (now >= this.#linkSlowUntil) this.#links.doubt(now, stream);
  }

  #check(now: number, stream: Stream, ownPauseMs: number, isLenient: boolean): void {
    stream.endOldDoubt(now);
    // The socket says nothing when it has drained.
    stream.sendHeld(now);
    const { hasRoom, keepalive, node } = stream;
    for (const call of stream.findExcess(now)) this.#giveUp(call);
    if (stream.pingIfDue(now)) return;
    const suspicion = keepalive.judge(now, ownPauseMs, isLenient);
    if (suspicion === Suspicion.Stalled) {
      // A stream with no room is late because of load, which a hedge would add to.
      const calls = hasRoom ? stream.awaited.filter((call) => call.mayHedgeStall) : [];
      for (const call of calls) this.#hedge(now, call, "stallHedge");
    } else if (suspicion !== undefined) {
      this.#connectionError = retryable("unreachable", `n${node} went silent`);
      if (suspicion === Suspicion.Dead) return this.#links.close(now, node, this.#connectionError);
      this.stats.silences++;
      this.#retryLost(now, stream.awaited);
    }
  }

  #onClosed(stream: Stream | undefined, why: Failure): void {
    // A batch that a node could not read says nothing about the calls that wait.
    if (stream && (why.reason === "malformed" || why.reason === "request_too_large")) {
      why = retryable("unreachable", why.message);
    }
    this.#connectionError = why;
    this.#onStreamsEnded(this.#platform.now(), stream ? [stream] : []);
    // No amount of waiting mends an expired token, for example.
    if (why.fate === "refused" && this.#links.bestStanding > Standing.Slow) {
      for (const call of this.#parked) this.#remove(call).fail(why);
    }
  }

  #onStreamsEnded(now: number, streams: readonly Stream[]): void {
    if (streams.length === 0) return;
    for (const call of streams.flatMap((stream) => stream.held)) {
      call.place = "parked";
      this.#parked.add(call);
    }
    this.#retryLost(
      now,
      streams.flatMap((stream) => stream.awaited),
    );
  }

  /** A node is no longer usable, and these calls' attempts there may never be answered. */
  #retryLost(now: number, lost: readonly Call[]): void {
    for (const call of lost) this.#detach(call);
    for (const call of lost) this.#retry(now, call);
    this.#chooseAgain(now);
  }

  /** Takes a call from wherever it waits. The success of an attempt that was sent still counts. */
  #detach(call: Call): void {
    if (call.place === "parked") this.#parked.delete(call);
    else if (call.place !== "resting") this.#links.stream(call.node)?.forget(call);
    if (call.place === "sent") call.leaving = call.node;
    call.place = "resting";
  }

  #remove(call: Call): Call {
    this.#detach(call);
    this.#timers.clear(call);
    this.#calls.delete(call.serial);
    if (call.kind !== "watch") this.#ticker.release();
    return call;
  }
}
