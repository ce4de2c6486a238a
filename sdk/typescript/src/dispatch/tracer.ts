// Adds the client's own stages to a node's account of a call's time.

import { STAGES, type Stages, type Trace } from "../types.js";

export class Tracer {
  readonly #startedAt: number;
  /** When each attempt was sent, by its number. */
  readonly #sentAt = new Map<number, number>();
  #lastAnswer: { node: number; at: number } | undefined;
  /** Invariant: these add up to the time from the start until the last answer. */
  #stages: Stages = {};

  constructor(now: number) {
    this.#startedAt = now;
  }

  onSent(now: number, attempt: number): void {
    this.#sentAt.set(attempt, now);
  }

  /**
   * The stages of attempts that followed each other are added up, so that one which failed still
   * shows its cause. Of attempts that overlapped, only the one that was answered last counts.
   */
  onReply(now: number, attempt: number, node: number, theirs: Stages | undefined): void {
    const sentAt = this.#sentAt.get(attempt);
    if (sentAt === undefined) return;
    const earlier =
      this.#lastAnswer && this.#lastAnswer.at <= sentAt ? this.#lastAnswer : undefined;
    if (!earlier) this.#stages = {};
    this.#lastAnswer = { node, at: now };
    this.#add("retry", sentAt - (earlier?.at ?? this.#startedAt));
    const onNodesMs = Object.values(theirs ?? {}).reduce((sum, ms) => sum + ms, 0);
    this.#add(theirs ? "link" : "unknown", now - sentAt - onNodesMs);
    for (const stage of STAGES) this.#add(stage, theirs?.[stage] ?? 0);
  }

  /** There is none unless a node has answered. */
  get trace(): Trace | undefined {
    return this.#lastAnswer && { node: this.#lastAnswer.node, stages: this.#stages };
  }

  #add(stage: keyof Stages, ms: number): void {
    if (ms > 0) this.#stages[stage] = (this.#stages[stage] ?? 0) + ms;
  }
}
