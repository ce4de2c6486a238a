// A connection to a cluster.

/// <reference lib="esnext.disposable" preserve="true" />

import { type Bytes, toText } from "./bytes.js";
import { routeOf } from "./dispatch/call.js";
import type { Stats } from "./dispatch/dispatcher.js";
import { EdgewardError, failWrite, refused } from "./errors.js";
import { type FeedBatch, type FeedOptions, feed } from "./feed.js";
import { type Timer, type TimerOptions, timers } from "./timers.js";
import { Mirrors } from "./mirrors.js";
import { Partition, copied } from "./partition.js";
import type { Session } from "./session.js";
import type { Topology } from "./topology.js";
import type { Action, Condition, ResultsOf } from "./transaction.js";
import type { Applied, Freshness, WriteOptions, Written } from "./types.js";
import type { SnapshotOptions } from "./watch.js";
import * as requests from "./wire/requests.js";

/** What a trade does in one partition. */
export interface TradePart {
  in: Partition;
  when?: readonly Condition[];
  do?: readonly Action[];
}

export interface TradeOptions extends WriteOptions {
  /** The partition of the trade that decides it and keeps its outcome. A busy one serves most trades so. */
  decider?: Partition;
}

export interface IssueOptions extends WriteOptions {
  /** The partition finishes this long after the call, unless it is deleted sooner. At most 30 days. */
  lifetimeMs: number;
  /** The name begins with this, such as for tokens that cover a prefix. */
  prefix?: Bytes;
  /**
   * The {@link Client.zone} in which the call is first made, which its error also gives. A call with a
   * `requestId` needs it, since the same ID makes another partition in another zone.
   */
  birthZone?: string;
}

/** A new partition, and what its first transaction did. */
export interface Issued<Results> extends Applied<Results> {
  readonly partition: Partition;
  readonly endsAt: Date;
}

/** Make one with `connect`, and share it. It has a stream to each node of its zone, or a player one. */
export class Client {
  readonly #session: Session;

  /** @internal */
  constructor(session: Session) {
    this.#session = session;
  }

  get site(): string {
    return this.#session.dispatcher.identity.site;
  }

  /** The zone of its site. */
  get zone(): string {
    return this.topology.zones.find((zone) => zone.sites.includes(this.site))!.name;
  }

  /** The cluster as the client last heard of it. */
  get topology(): Topology {
    return this.#session.topology;
  }

  get stats(): Stats {
    return { ...this.#session.dispatcher.stats };
  }

  /** Names a partition, which costs nothing. Its first write creates it. */
  partition(keyspace: string, name: Bytes): Partition {
    return new Partition(this.#session, keyspace, toText(name));
  }

  /** Mirrors the keys with a prefix in the partitions that {@link Mirrors.set} names. */
  mirrorMany(keyspace: string, options: Omit<SnapshotOptions, "signal"> & Freshness = {}): Mirrors {
    const shared = copied(options);
    return new Mirrors((name, signal) =>
      this.partition(keyspace, name).mirror({ ...shared, signal }),
    );
  }

  /**
   * Creates a partition near this client under a name that the cluster chooses, and applies the
   * actions to it. This is for things that come and go, such as matches. Once the partition is deleted
   * or its lifetime is over, every call for it fails as `"finished"`, and the cluster keeps nothing.
   */
  async issue<const Actions extends readonly Action[]>(
    keyspace: string,
    actions: Actions,
    options: IssueOptions,
  ): Promise<Issued<ResultsOf<Actions>>> {
    const { lifetimeMs, prefix = "", requestId } = options;
    if (requestId && !options.birthZone) {
      const message = "with a requestId, give the birthZone of its first attempt";
      throw new EdgewardError(refused("malformed", message));
    }
    const birthZone = options.birthZone || this.zone;
    const id = requestId || this.newRequestId();
    const at = { keyspace, name: toText(prefix) };
    const request = requests.issue(at, id, birthZone, lifetimeMs, actions);
    const route = routeOf(keyspace, id);
    const { name, ...issued } = await this.#session
      .call<"issued">("write", route, request, options, id)
      .catch((error) => failWrite(error, requestId, birthZone));
    if (issued.leader !== undefined) {
      this.#session.dispatcher.noteLeader(routeOf(keyspace, name), issued.leader);
    }
    const results = issued.results as ResultsOf<Actions>;
    return { ...issued, results, partition: this.partition(keyspace, name) };
  }

  /**
   * Runs a transaction in each of up to 32 partitions, all or none, as if at one moment. The answer
   * counts conditions and lists results through all the parts in order, and has no version.
   */
  async trade(parts: readonly TradePart[], options?: TradeOptions): Promise<Written> {
    const given = options?.requestId;
    const id = given || this.#session.newRequestId();
    const route = routeOf(parts[0]?.in.keyspace ?? "", parts[0]?.in.name ?? "");
    const call = this.#session.call<"write">(
      "write",
      route,
      requests.trade(id, parts, options?.decider),
      options,
      id,
    );
    return given ? call.catch((error) => failWrite(error, given)) : call;
  }

  /**
   * Joins a group of consumers, which `edgeward keyspace alter` has added. The group gets every change of
   * the keyspace at least once, in order within each partition. It waits out every passing failure.
   */
  feed(
    keyspace: string,
    group: string,
    options: FeedOptions = {},
  ): AsyncGenerator<FeedBatch, void> {
    return feed(this.#session, keyspace, { group, queue: "" }, options);
  }

  /**
   * Joins the workers of a queue, which needs no setting up. It gives each timer once it is due, and again
   * after its lease, until somebody has acknowledged it. It waits out every passing failure.
   */
  timers(keyspace: string, queue: string, options: TimerOptions = {}): AsyncGenerator<Timer, void> {
    return timers(this.#session, keyspace, queue, options);
  }

  /** For a caller that records a write's ID before making it, so that it can repeat it after a crash. */
  newRequestId(): string {
    return this.#session.newRequestId();
  }

  /** Call this before the old token expires. Calls and watches carry on. */
  setToken(token: string): void {
    this.#session.dispatcher.setIdentity({ token: token.trim(), site: this.site }, this.topology);
  }

  /**
   * Call this when the player has travelled. Calls and watches carry on, and partitions follow.
   *
   * @throws `"no_such_site"` with the fate `"retry"` if the client has not heard of the site. It then
   * asks the nodes, so a new site works a moment later.
   */
  setSite(site: string): void {
    this.#session.setSite(site);
  }

  /** Fails the calls and watches under way as `"closed"`. Until then, a Node process does not exit. */
  close(): void {
    this.#session.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }
}
