// One open stream: what its node has granted, the calls held back for it, and the attempts on it.

import type { Socket } from "../platform.js";
import { Writer } from "../wire/protobuf.js";
import type { Advice } from "../wire/replies.js";
import { writeCall, writeDemand, writePing } from "../wire/requests.js";
import type { Call } from "./call.js";
import { Destinations } from "./destinations.js";
import { type Heard, type Keepalive, type Stake, Suspicion } from "./keepalive.js";
import { FairQueue, type Timers } from "./queues.js";

/** A batch is ended near this size, so that the node can start on it while the rest arrives. */
const BATCH_BYTES = 64 << 10;
/** `send` never blocks, so with this much unsent, further calls wait as they do for credit. */
const FULL_BYTES = 256 << 10;
/** The least time between two searches for calls that have been held for too long. */
const SHED_GAP_MS = 20;
/** A player doubts no node that has served a call within this time. */
const UNSERVED_MS = 1000;
/** For how long it then looks for another. */
const DOUBT_MS = 3000;
/** For how long after a reply more may be on their way. */
const DELIVERING_MS = 2000;

const NO_ADVICE: Advice = {
  callLimit: 0,
  destinationLimit: 0,
  maxWaitMs: 0,
  minTimeMs: 0,
  avoid: false,
  slow: false,
  cutOff: false,
};

/** How good a choice a node is, the best first. One that is cut off is used only for want of any other. */
export const Standing = { Good: 0, Slow: 1, CutOff: 2, Avoided: 3, Unreachable: 4 } as const;
export type Standing = (typeof Standing)[keyof typeof Standing];

export class Stream {
  readonly node: number;
  readonly keepalive: Keepalive;
  readonly #socket: Socket;
  readonly #timers: Timers<Call>;
  readonly #batch = new Writer();
  readonly #held = new Destinations();
  /** The held calls that have too little time left for a starved node. They go first once it is well. */
  readonly #deferred = new FairQueue<Call>((call) => call.route.name);
  /** The calls whose latest attempt is here, and how many of them are watches. */
  readonly #awaited = new Set<Call>();
  #watches = 0;
  #advice = NO_ADVICE;
  #sent = 0;
  #demand = 0;
  #shedAt = -Infinity;
  #servedAt = -Infinity;
  #doubtedUntil: number | undefined;

  constructor(node: number, socket: Socket, keepalive: Keepalive, timers: Timers<Call>) {
    this.node = node;
    this.keepalive = keepalive;
    this.#socket = socket;
    this.#timers = timers;
  }

  get standing(): Standing {
    if (this.#advice === NO_ADVICE || this.keepalive.suspicion >= Suspicion.Silent)
      return Standing.Unreachable;
    if (this.#advice.avoid) return Standing.Avoided;
    if (this.isCutOff) return Standing.CutOff;
    return this.#advice.slow ? Standing.Slow : Standing.Good;
  }

  /** Whether the node has said so, or a player doubts it. */
  get isCutOff(): boolean {
    return this.#advice.cutOff || this.#doubtedUntil !== undefined;
  }

  /** Whether the node is answering, and has room. */
  get isClear(): boolean {
    return !this.isStalled && this.hasRoom;
  }

  get isStalled(): boolean {
    return this.keepalive.suspicion !== Suspicion.None;
  }

  /** Whether the node has said that this client has more calls than it can serve. */
  get isInExcess(): boolean {
    return this.#advice.maxWaitMs > 0;
  }

  /** Whether a call that came now would be sent at once. */
  get hasRoom(): boolean {
    return this.#held.holdsNone && this.#maySend;
  }

  get isIdle(): boolean {
    return this.#awaited.size === 0 && !this.#holdsCalls;
  }

  get awaited(): Call[] {
    return [...this.#awaited];
  }

  get held(): Call[] {
    return this.#findHeld(() => true);
  }

  /**
   * The held calls that may choose another node. A starved node keeps those that are too late for it.
   * Its peers may share its trouble, and seem quick only because they are idle.
   */
  movable(now: number): Call[] {
    return this.held.filter((call) => this.#advice.avoid || this.#isInTimeFor(now, call));
  }

  onServed(now: number): void {
    this.#servedAt = now;
  }

  /** Whether replies are arriving. A node answers every call in time, so a late one is behind those. */
  isDelivering(now: number): boolean {
    return now - this.#servedAt < DELIVERING_MS;
  }

  /** Whether it has served nothing lately, though it is neither busy nor late. */
  isDoubtful(now: number): boolean {
    const isBusy = this.isInExcess || this.#advice.minTimeMs > 0 || !this.isClear;
    return !isBusy && !this.isCutOff && now - this.#servedAt >= UNSERVED_MS;
  }

  doubt(now: number): void {
    this.#doubtedUntil = now + DOUBT_MS;
  }

  endOldDoubt(now: number): void {
    if (now >= (this.#doubtedUntil ?? Infinity)) this.#doubtedUntil = undefined;
  }

  advise(advice: Advice): void {
    this.#advice = advice;
  }

  onHeard(now: number, heard: Heard): void {
    this.keepalive.onHeard(now, heard, this.#stake);
    this.sendHeld(now);
  }

  pingIfDue(now: number): boolean {
    const isDue = this.keepalive.takePing(now);
    if (isDue) writePing(this.#openBatch(0));
    return isDue;
  }

  noteNewCall(): void {
    this.#demand++;
  }

  /** Sends an attempt at the call, or holds it back until the node has room. */
  offer(now: number, call: Call): void {
    const isInTime = this.#isInTimeFor(now, call);
    const isClear = this.#held.isClear(call.destination, this.#limit);
    if (isClear && isInTime) return this.#send(now, call);
    call.place = "held";
    call.node = this.node;
    if (isInTime) this.#held.hold(call);
    else this.#deferred.push(call);
    this.#timers.set(call, call.cutoff);
    this.keepalive.onSent(now, 0, "calls");
  }

  /** Sends the calls that were held back, as far as there is room. */
  sendHeld(now: number): void {
    // A client that is short of CPU may hear of room before it has run the timers that end these.
    const pastCutoff: Call[] = [];
    while (this.#holdsCalls) {
      const isDue = this.#advice.minTimeMs === 0 && this.#deferred.size > 0 && this.#maySend;
      const call = isDue ? this.#deferred.shift() : this.#held.release(this.#limit);
      if (!call) break;
      if (now >= call.cutoff) pastCutoff.push(call);
      else if (this.#isInTimeFor(now, call)) this.#send(now, call);
      else this.#deferred.push(call);
    }
    for (const call of pastCutoff) this.#deferred.push(call);
  }

  /** The calls that have been held back for longer than the node advises. */
  findExcess(now: number): Call[] {
    if (!this.isInExcess || now < this.#shedAt) return [];
    this.#shedAt = now + SHED_GAP_MS;
    return this.#findHeld((call) => now - call.waitingSince > this.#advice.maxWaitMs);
  }

  /** The call is no longer held or awaited here. */
  forget(call: Call): void {
    if (call.place === "held") [this.#held, this.#deferred].forEach((it) => it.delete(call));
    if (!this.#awaited.delete(call)) return;
    this.#held.countAwaited(call.destination, -1);
    if (call.kind === "watch") this.#watches--;
  }

  /** Drops what has not been written to the socket, which is closing. */
  close(): void {
    this.#batch.clear();
  }

  get #maySend(): boolean {
    return this.#limit === Infinity;
  }

  /** A call may be sent now if fewer than this many for its destination are awaited. */
  get #limit(): number {
    if (this.standing > Standing.CutOff || this.#socket.bufferedAmount >= FULL_BYTES) return 0;
    if (this.#sent < this.#advice.callLimit) return Infinity;
    // Only calls that others have crowded out may pass the stream's limit.
    return Math.min(this.#advice.destinationLimit, (this.#awaited.size - this.#watches) / 2);
  }

  get #holdsCalls(): boolean {
    return !this.#held.holdsNone || this.#deferred.size > 0;
  }

  get #stake(): Stake {
    if (this.#awaited.size > this.#watches || this.#holdsCalls) return "calls";
    if (this.#advice.avoid || this.#advice.slow) return "recovery";
    return this.#watches > 0 ? "watches" : "nothing";
  }

  #isInTimeFor(now: number, call: Call): boolean {
    return this.#advice.minTimeMs === 0 || call.hasTimeLeft(now, this.#advice.minTimeMs);
  }

  #findHeld(test: (call: Call) => boolean): Call[] {
    return this.#deferred.leading(test).concat(this.#held.leading(test));
  }

  #send(now: number, call: Call): void {
    const attempt = call.beginAttempt(now, this.node, this.keepalive.roundTripMs);
    writeCall(this.#openBatch(attempt.request.length), attempt);
    this.#sent++;
    this.#awaited.add(call);
    this.#held.countAwaited(call.destination, 1);
    if (call.kind === "watch") this.#watches++;
    this.keepalive.onSent(now, attempt.request.length, this.#stake);
    this.#timers.set(call, call.overdueAt(now + this.keepalive.uploadMs));
  }

  /** Calls that are made together leave together, as soon as the code that made them yields. */
  #openBatch(bytesToCome: number): Writer {
    if (this.#batch.length + bytesToCome > BATCH_BYTES) this.#flush();
    if (this.#batch.length === 0) queueMicrotask(() => this.#flush());
    return this.#batch;
  }

  #flush(): void {
    if (this.#batch.length > 0) this.#socket.send(writeDemand(this.#batch, this.#demand).take());
  }
}
