// Keeps copies of a changing set of partitions.

import { type Bytes, toText } from "./bytes.js";
import type { EdgewardError } from "./errors.js";
import type { Snapshot } from "./watch.js";

/** The latest copy of one partition, or why it was refused. It has then left the set. */
export type Mirrored =
  | { readonly partition: string; readonly snapshot: Snapshot; readonly error?: undefined }
  | { readonly partition: string; readonly snapshot?: undefined; readonly error: EdgewardError };

type Mirror = AsyncGenerator<Snapshot, void>;

interface Member {
  readonly leaving: AbortController;
  readonly mirror: Mirror;
}

/**
 * Gives a partition's copy when it has come, and again whenever it has changed. One loop at a time
 * may read it. The end of that loop closes it.
 */
export class Mirrors implements AsyncIterable<Mirrored> {
  readonly #open: (name: string, signal: AbortSignal) => Mirror;
  readonly #members = new Map<string, Member>();
  /** At most one for each member, the oldest first. */
  readonly #news = new Map<string, Mirrored>();
  #wake = () => {};
  #isClosed = false;

  /** @internal */
  constructor(open: (name: string, signal: AbortSignal) => Mirror) {
    this.#open = open;
  }

  /** Replaces the set. A partition that stays in it is not read again. */
  set(partitions: Iterable<Bytes>): void {
    const wanted = new Set(this.#isClosed ? [] : Array.from(partitions, (name) => toText(name)));
    for (const [name, { leaving }] of this.#members) {
      if (wanted.has(name)) continue;
      this.#members.delete(name);
      this.#news.delete(name);
      leaving.abort();
    }
    for (const name of wanted) {
      if (this.#members.has(name)) continue;
      const leaving = new AbortController();
      const member = { leaving, mirror: this.#open(name, leaving.signal) };
      this.#members.set(name, member);
      void this.#ask(name, member);
    }
  }

  /** Empties the set for good, and ends the loop. */
  close(): void {
    this.#isClosed = true;
    this.set([]);
    this.#wake();
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Mirrored, void> {
    try {
      while (!this.#isClosed) {
        const [news] = this.#news.values();
        if (!news) {
          await new Promise<void>((resolve) => (this.#wake = resolve));
          continue;
        }
        this.#news.delete(news.partition);
        if (news.error) this.#members.delete(news.partition);
        else void this.#ask(news.partition, this.#members.get(news.partition)!);
        yield news;
      }
    } finally {
      this.close();
    }
  }

  async #ask(partition: string, { mirror, leaving }: Member): Promise<void> {
    const news = await mirror.next().then(
      ({ value }) => ({ partition, snapshot: value as Snapshot }),
      (error: EdgewardError) => ({ partition, error }),
    );
    if (leaving.signal.aborted) return;
    this.#news.set(partition, news);
    this.#wake();
  }
}
