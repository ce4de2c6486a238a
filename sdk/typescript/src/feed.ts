// Consumes a keyspace's feed as one of a group, or a queue's timers as one of its workers.
// It keeps one poll under way for each node.

import { routeOf } from "./dispatch/call.js";
import { EdgewardError, refused } from "./errors.js";
import { randomNumber } from "./request-id.js";
import type { Session } from "./session.js";
import type { FeedRecord } from "./types.js";
import { STEP_TIMEOUT_MS, persist } from "./watch.js";
import type * as wire from "./wire/messages.js";
import * as requests from "./wire/requests.js";

const CLOSING_MS = 2000;

export interface FeedOptions {
  /** Takes only the changes of partitions that are led in these zones. Other consumers must take the rest. */
  zones?: readonly string[];
  /** How long a batch waits to be acknowledged, before other consumers get its changes too. 10 s by default. */
  leaseMs?: number;
  /** Makes it throw, with the reason `"aborted"`. */
  signal?: AbortSignal;
}

/** Some records of a feed. Each partition's are in order. */
export interface FeedBatch {
  readonly records: readonly FeedRecord[];
  /** Says that it has been dealt with. Call it before the loop goes on or ends, or the batch comes again. */
  ack(): void;
}

type Given = { records: readonly FeedRecord[]; timers: readonly wire.Timer[] };
type Answer = Given & { node: number; receipt: Uint8Array };

/** @internal */
export async function* feed(
  session: Session,
  keyspace: string,
  source: { group: string; queue: string; limit?: number },
  { zones, leaseMs, signal: given }: FeedOptions,
): AsyncGenerator<FeedBatch & Given, void> {
  if (leaseMs !== undefined && !(leaseMs >= 1)) throw new RangeError("leaseMs is not a time");
  const closing = new AbortController();
  const signal = given ? AbortSignal.any([given, closing.signal]) : closing.signal;
  const consumer = randomNumber();
  /** The nodes that it asks, each with the receipt that it may have yet to get. */
  const receipts = new Map<number, Uint8Array | undefined>();
  const answers: (Answer | { error: unknown })[] = [];
  let wake = () => {};

  const call = (node: number, leaseMs?: number, options = {}) => {
    const poll = {
      keyspace,
      ...source,
      consumer,
      node,
      receipt: receipts.get(node) ?? "",
      leaseMs,
    };
    return session.call<"feed">(
      "watch",
      routeOf(keyspace, `~feed~${node}`),
      requests.feed(poll),
      options,
    );
  };
  const poll = (node: number) => {
    if (!session.topology.nodes.has(node)) return void receipts.delete(node);
    const step = () =>
      call(node, leaseMs && Math.ceil(leaseMs), { signal, timeoutMs: STEP_TIMEOUT_MS });
    void persist(session, signal, step)
      .then(
        (it) => answers.push({ ...it, node }),
        (error: unknown) => answers.push({ error }),
      )
      .then(() => wake());
  };

  try {
    for (let known; ;) {
      if (known !== session.topology) {
        known = session.topology;
        for (const node of nodesOf(session, zones).filter((it) => !receipts.has(it))) {
          receipts.set(node, undefined);
          poll(node);
        }
      }
      while (answers.length === 0) await new Promise<void>((resolve) => (wake = resolve));
      const answer = answers.shift()!;
      if ("error" in answer) throw answer.error;
      const { node, records, timers, receipt } = answer;
      receipts.set(node, undefined);
      const ack = () => void receipts.set(node, receipt);
      if (records.length + timers.length > 0) yield { records, timers, ack };
      poll(node);
    }
  } finally {
    closing.abort();
    // If one of these fails, its batch only comes again.
    const leave = (node: number) => call(node, 0, { timeoutMs: CLOSING_MS, isPatient: false });
    await Promise.allSettled([...receipts.keys()].map(leave));
  }
}

function nodesOf(session: Session, zones: readonly string[] = []): number[] {
  const nodes = [...session.topology.nodes.values()];
  const unknown = zones.find((zone) => !nodes.some((it) => it.zone === zone));
  if (unknown !== undefined) {
    throw new EdgewardError(refused("no_such_site", `there is no zone named "${unknown}"`));
  }
  return nodes.filter((it) => zones.length === 0 || zones.includes(it.zone)).map((it) => it.id);
}
