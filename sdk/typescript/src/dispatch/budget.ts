// The one budget that every retry and hedge is paid from.

const FULL = 2000;
const PER_SUCCESS = 0.2;
const PER_MS = 0.1;

/** How many tokens each kind of extra attempt must leave for those that are needed more. */
const RESERVES = { firstRetry: 0, laterRetry: 1000, overdueHedge: 1000, stallHedge: 1800 };

export type Need = keyof typeof RESERVES;

/** Allows extra attempts in proportion to successes, so that they cannot feed on themselves. */
export class Budget {
  #tokens = FULL;
  #refilledAt: number;

  constructor(now: number) {
    this.#refilledAt = now;
  }

  /** A retry that succeeds gives its token back, so that a backlog drains soon after an outage. */
  onSuccess(wasRetried: boolean): void {
    this.#tokens = Math.min(this.#tokens + PER_SUCCESS + Number(wasRetried), FULL);
  }

  onTick(now: number): void {
    this.#tokens = Math.min(this.#tokens + (now - this.#refilledAt) * PER_MS, FULL);
    this.#refilledAt = now;
  }

  /** Takes a token if it may. */
  spend(need: Need): boolean {
    const isAllowed = this.#tokens >= RESERVES[need] + 1;
    if (isAllowed) this.#tokens--;
    return isAllowed;
  }
}
