// Takes a queue's due timers, as one of its workers.

import { toText } from "./bytes.js";
import { type FeedOptions, feed } from "./feed.js";
import { Partition } from "./partition.js";
import type { Session } from "./session.js";
import { type Action, exists, remove } from "./transaction.js";

export interface TimerOptions extends FeedOptions {
  /** The most timers that it takes from each node at once. 64 by default. */
  limit?: number;
}

/** One that `enqueue` has set, and that is due. */
export interface Timer {
  readonly partition: Partition;
  readonly key: string;
  readonly payload: Uint8Array;
  /** The payload, read as UTF-8. */
  readonly text: string;
  readonly due: Date;
  /** Counts from one, and again after a move or an election. */
  readonly attempt: number;
  /**
   * Removes it and does the actions in its partition, if it is still there, so that they happen once.
   * It gives whether they did. In a trade, use `exists(key)` and `remove(key)`.
   */
  acknowledge(actions?: readonly Action[]): Promise<boolean>;
}

/** @internal */
export async function* timers(
  session: Session,
  keyspace: string,
  queue: string,
  options: TimerOptions,
): AsyncGenerator<Timer, void> {
  const source = { group: "", queue, limit: options.limit };
  for await (const batch of feed(session, keyspace, source, options)) {
    batch.ack();
    for (const { partition: name, key, payload, dueMs, attempt } of batch.timers) {
      const partition = new Partition(session, keyspace, name);
      const acknowledge = async (actions: readonly Action[] = []) =>
        (await partition.transact([remove(key), ...actions], { when: [exists(key)] })).applied;
      const [text, due] = [toText(payload), new Date(dueMs)];
      yield { partition, key, payload, text, due, attempt, acknowledge };
    }
  }
}
