// Everything that can be done to one partition.

import { type Bytes, toText } from "./bytes.js";
import { type Kind, type Route, routeOf } from "./dispatch/call.js";
import { EdgewardError, failWrite } from "./errors.js";
import type { Options, Session } from "./session.js";
import { type Action, type Condition, type Integer, type ResultsOf, add } from "./transaction.js";
import * as transfers from "./transfer.js";
import type {
  Applied,
  CallOptions,
  Change,
  Freshness,
  Item,
  Location,
  Lookup,
  Page,
  Rejected,
} from "./types.js";
import type { Range, ReadOptions, Update, Versioned, WriteOptions, Written } from "./types.js";
import * as watches from "./watch.js";
import type { Responses } from "./wire/replies.js";
import * as requests from "./wire/requests.js";

export interface ScanOptions extends Range, ReadOptions {
  /** Goes from the highest key down. */
  reverse?: boolean;
  /** The most keys to give. The default is all of them for `scan`, and 100 for `page`. */
  limit?: number;
}

/** The most keys that `scan` asks for at once. */
const PAGE_KEYS = 1000;

/** An ordered map of keys to versioned values. It is linearizable, wherever it is led. */
export class Partition {
  readonly keyspace: string;
  readonly name: string;
  readonly #session: Session;
  readonly #route: Route;

  /** @internal */
  constructor(session: Session, keyspace: string, name: string) {
    this.keyspace = keyspace;
    this.name = name;
    this.#session = session;
    this.#route = routeOf(keyspace, name);
  }

  toString(): string {
    return this.#route.name;
  }

  /** Reads one key. A partition that does not exist reads as empty. */
  async get(key: Bytes, options?: ReadOptions): Promise<Item | undefined> {
    return (await this.lookUp(key, options)).item;
  }

  /** Like {@link get}, but also gives the version of the partition that was read. */
  async lookUp(key: Bytes, options?: ReadOptions): Promise<Lookup> {
    return this.#call<"get">("read", requests.get(this, key, options), options);
  }

  /** Reads a range, a page at a time. Writes may come between pages: {@link snapshot} allows none. */
  scan(options: ScanOptions = {}): AsyncGenerator<Item, void> {
    return this.#scan(copied(options));
  }

  async *#scan(options: ScanOptions): AsyncGenerator<Item, void> {
    let { limit: left = Infinity, start, end, atLeast } = options;
    while (left > 0) {
      const limit = Math.min(left, PAGE_KEYS);
      const { items, next, version, ageMs } = await this.page({
        ...options,
        start,
        end,
        limit,
        atLeast,
      });
      // No page from nearby is older than the one before.
      if (ageMs !== undefined) atLeast = version;
      yield* items;
      if (next === undefined) return;
      left -= items.length;
      if (options.reverse) end = next;
      else start = next;
    }
  }

  /** Reads one page of a range. A page may be short and still not be the last. */
  async page(options: ScanOptions = {}): Promise<Page> {
    const request = requests.scan(this, options, options.limit, options.reverse);
    return this.#call<"scan">("read", request, options);
  }

  /** Counts the keys of a range, at about the cost of two gets however many there are. */
  async count(options: Range & ReadOptions = {}): Promise<number> {
    return (await this.#call<"count">("read", requests.count(this, options), options)).count;
  }

  /** Sets one key. With `ttlMs`, the key is removed that long after the write. */
  async put(
    key: Bytes,
    value: Bytes,
    options?: WriteOptions & { ttlMs?: number },
  ): Promise<Versioned> {
    return this.#write(options, (id) => requests.put(this, id, key, value, options?.ttlMs));
  }

  /** Removes one key, and gives whether it was there. */
  async delete(key: Bytes, options?: WriteOptions): Promise<boolean> {
    const written = await this.#write(options, (id) => requests.remove(this, id, key));
    return written.applied && written.results[0] === true;
  }

  /** Adds to an integer that is kept as decimal text, and gives the sum. */
  async add(key: Bytes, delta: Integer, options?: WriteOptions): Promise<bigint> {
    return (await this.transact([add(key, delta)], options)).results[0];
  }

  /**
   * Does the actions in order, all or none, if every condition in `when` holds. A condition that does
   * not hold is no error: look at `applied`.
   */
  transact<const Actions extends readonly Action[]>(
    actions: Actions,
    options?: WriteOptions & { when?: undefined },
  ): Promise<Applied<ResultsOf<Actions>>>;
  transact<const Actions extends readonly Action[]>(
    actions: Actions,
    options: WriteOptions & { when?: readonly Condition[] },
  ): Promise<Written<ResultsOf<Actions>>>;
  async transact(
    actions: readonly Action[],
    options?: WriteOptions & { when?: readonly Condition[] },
  ) {
    return this.#write(options, (id) => requests.transact(this, id, options?.when ?? [], actions));
  }

  /**
   * Says what a write did, or why it was rejected. It gives `undefined` if the write has not been
   * applied so far. It still may be: to be sure, repeat it with its ID. An error that is thrown is the
   * lookup's own, and says nothing of the write.
   */
  async outcome(requestId: string, options?: CallOptions): Promise<Written | Rejected | undefined> {
    const request = requests.outcome(this, requestId);
    const { written, rejected } = await this.#call<"outcome">("read", request, options);
    return rejected ? { applied: false, rejection: new EdgewardError(rejected) } : written;
  }

  /** Removes every key. A partition with an issued name has then finished. */
  async destroy(options?: WriteOptions): Promise<Versioned> {
    return this.#write(options, (id) => requests.deletePartition(this, id));
  }

  /** Has the partition destroyed after this time. `null` calls that off. */
  async expireIn(ttlMs: number | null, options?: WriteOptions): Promise<Versioned> {
    return this.#write(options, (id) => requests.expirePartition(this, id, ttlMs ?? undefined));
  }

  /**
   * Gives every change in order, once, with transactions whole. It resumes by itself through moves
   * and failures. It asks for more only while it is awaited, and fails as `"changes_gone"` if its
   * caller falls too far behind. To begin with what is there already, use {@link mirror}.
   */
  watch(options?: watches.WatchOptions): AsyncGenerator<Change, void> {
    return changesOf(this.updates(options));
  }

  /** Like {@link watch}, in stretches and with progress marks. Without `after`, a mark comes first. */
  updates(options: watches.WatchOptions = {}): AsyncGenerator<Update, void> {
    return watches.updates(this.#source, copied(options));
  }

  /**
   * Reads all keys with a prefix as of one version, however many pages that takes. One of a single
   * page can come from nearby, and a watch after that may fail as `"changes_gone"`.
   */
  snapshot(options: watches.SnapshotOptions & Freshness = {}): Promise<watches.Snapshot> {
    return watches.snapshot(this.#source, copied(options));
  }

  /** Gives a snapshot at once, and a new one whenever its keys change. Only a refusal ends it. */
  mirror(
    options: watches.SnapshotOptions & Freshness = {},
  ): AsyncGenerator<watches.Snapshot, void> {
    return watches.mirror(this.#source, copied(options));
  }

  /** Creates the partition, led at a site, unless it exists. That spares its first write the wait. */
  async create(
    site = this.#session.dispatcher.identity.site,
    options?: CallOptions,
  ): Promise<Location> {
    return this.#call<"location">("placement", requests.create(this, site), options);
  }

  async locate(options?: CallOptions): Promise<Location> {
    return this.#call<"location">("read", requests.locate(this), options);
  }

  /** Moves the leader to a site. The partition goes on following its requests. */
  async moveTo(site: string, options?: CallOptions): Promise<Location> {
    return this.#call<"location">("placement", requests.move(this, site), options);
  }

  /** Moves the leader to a site, and keeps it there. */
  async pin(site: string, options?: CallOptions): Promise<Location> {
    return this.#call<"location">("placement", requests.pin(this, site), options);
  }

  async unpin(options?: CallOptions): Promise<Location> {
    return this.#call<"location">("placement", requests.unpin(this), options);
  }

  /**
   * Moves a key's value to another partition, by one trade. It arrives without its expiry.
   *
   * @throws {@link TransferError}, whose `reason` says where the item is.
   */
  transfer(key: Bytes, to: Partition, options: transfers.TransferOptions = {}): Promise<void> {
    return transfers.transfer(this, key, to, copied(options));
  }

  /** Puts an item in a parcel, if it is as it was read. Anyone can then finish the transfer. */
  beginTransfer(
    item: Item,
    to: Partition,
    options: transfers.TransferOptions = {},
  ): Promise<transfers.Transfer> {
    return transfers.begin(this, item, to, options);
  }

  /** The transfers whose parcels are in this partition. */
  unfinishedTransfers(options: CallOptions = {}): Promise<transfers.Transfer[]> {
    return transfers.unfinished(this, options);
  }

  /** Removes the unused tickets that callers left below level 4, and counts them. */
  sweepTickets(options: CallOptions = {}): Promise<number> {
    return transfers.sweep(this, options);
  }

  /** @internal Another partition of the same client. */
  sibling({ keyspace, name }: requests.Address): Partition {
    return new Partition(this.#session, keyspace, name);
  }

  /** @internal A trade whose first part is this partition's. */
  trade(parts: Parameters<typeof requests.trade>[1], options: CallOptions): Promise<Written> {
    return this.#write(options, (id) => requests.trade(id, parts));
  }

  /** @internal */
  newRequestId(): string {
    return this.#session.newRequestId();
  }

  get #source(): watches.Source {
    return {
      page: (range, limit, signal) =>
        this.#call<"scan">("read", requests.scan(this, range, limit), { signal, isPatient: true }),
      step: (prefix, after, options) =>
        this.#call<"watch">("watch", requests.watch(this, prefix, after, options.credit), options),
      pause: (ms, signal) => this.#session.pause(ms, signal),
    };
  }

  #call<Name extends keyof Responses>(kind: Kind, request: requests.Request, options?: Options) {
    return this.#session.call<Name>(kind, this.#route, request, options);
  }

  #write(options: WriteOptions | undefined, encode: (id: string) => requests.Request) {
    // With an empty ID, each attempt would get one of its own from its node, and all could apply.
    const given = options?.requestId;
    const id = given || this.#session.newRequestId();
    const call = this.#session.call<"write">("write", this.#route, encode(id), options, id);
    return given ? call.catch((error) => failWrite(error, given)) : call;
  }
}

type StepOptions = ScanOptions & watches.WatchOptions & transfers.TransferOptions;

/**
 * For a call of several steps, whose caller may change the object or its arrays meanwhile. Each option
 * is read by name, since a spread would miss a getter of its class.
 *
 * @internal
 */
export function copied(options: StepOptions): Record<keyof StepOptions, unknown> & StepOptions {
  const copy = (bytes?: Bytes) => (bytes instanceof Uint8Array ? toText(bytes) : bytes);
  const { prefix, start, end, as, reverse, limit, after, signal, timeoutMs, onTrace } = options;
  const keys = { prefix: copy(prefix), start: copy(start), end: copy(end), as: copy(as) };
  const { maxAgeMs, atLeast } = options;
  return { ...keys, maxAgeMs, atLeast, reverse, limit, after, signal, timeoutMs, onTrace };
}

async function* changesOf(updates: AsyncGenerator<Update, void>): AsyncGenerator<Change, void> {
  for await (const { changes } of updates) yield* changes;
}
