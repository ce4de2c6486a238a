// The client's one timer, and what it makes of a tick that comes late.

import type { Platform } from "../platform.js";

/** Ticks are frequent while calls are under way, so that nothing needs a timer of its own. */
const BUSY_MS = 2;
const IDLE_MS = 50;
/** A tick later than this means that the client itself was held up. Browsers round 2 ms up to 4. */
const LATENESS_MS = 3;
/** A client that was held up waits as long again, up to this, before its calls' timers run. */
const MAX_TIMER_DELAY_MS = 250;

/** The client itself was not running for the last `ownPauseMs`, as in a long task or a hidden tab. */
type OnTick = (now: number, ownPauseMs: number, mayRunTimers: boolean) => void;

export class Ticker {
  readonly #platform: Platform;
  readonly #onTick: OnTick;
  #cancel: (() => void) | undefined;
  #dueAt = 0;
  #holders = 0;
  /** Until when the timers that are due have been put off. That is done only once. */
  #delayedUntil: number | undefined;

  constructor(platform: Platform, onTick: OnTick) {
    this.#platform = platform;
    this.#onTick = onTick;
    this.#plan(platform.now(), BUSY_MS);
  }

  get isStopped(): boolean {
    return !this.#cancel;
  }

  /** Keeps the ticks frequent until the matching `release`. */
  hold(now: number): void {
    this.#holders++;
    if (this.#dueAt > now + BUSY_MS) this.#plan(now, BUSY_MS);
  }

  release(): void {
    this.#holders--;
  }

  stop(): void {
    this.#cancel?.();
    this.#cancel = undefined;
  }

  #plan(now: number, ms: number): void {
    this.#cancel?.();
    this.#dueAt = now + ms;
    this.#cancel = this.#platform.setTimer(ms, this.#tick);
  }

  readonly #tick = (): void => {
    const now = this.#platform.now();
    const ownPauseMs = Math.max(0, now - this.#dueAt - LATENESS_MS);
    // After a pause, answers may be waiting unread through no fault of any node.
    this.#delayedUntil ??= now + Math.min(ownPauseMs, MAX_TIMER_DELAY_MS);
    const mayRunTimers = now >= this.#delayedUntil;
    if (mayRunTimers) this.#delayedUntil = undefined;
    this.#plan(now, this.#holders > 0 ? BUSY_MS : IDLE_MS);
    this.#onTick(now, ownPauseMs, mayRunTimers);
  };
}
