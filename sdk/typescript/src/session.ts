// What a client and its partitions share: the dispatcher, and a topology that is kept fresh.

import { parseAddresses } from "./address.js";
import { type Detour, findDetour } from "./detour.js";
import type { Kind, Operation, Route } from "./dispatch/call.js";
import { Dispatcher } from "./dispatch/dispatcher.js";
import { EdgewardError, aborted, retryable } from "./errors.js";
import { type Platform, jitter, sleep } from "./platform.js";
import { newRequestId } from "./request-id.js";
import { type Search, type Topology, findTopology } from "./topology.js";
import type { CallOptions } from "./types.js";
import type { Responses } from "./wire/replies.js";
import type { Request } from "./wire/requests.js";

const DEFAULT_TIMEOUT_MS = 5000;
const DEFAULT_MAX_CALLS = 200_000;
/** How long `connect` waits for the zone's streams, so that first calls go the shortest way. */
const WARM_UP_MS = 250;
const TOPOLOGY_CHECK_MS = 500;
/** With no node in reach, the seeds are asked once in this many checks where the nodes have gone. */
const CHECKS_PER_SEARCH = 10;
/** And the nodes that cannot serve are dialled afresh once in this many. */
const CHECKS_PER_REDIAL = 3;

export interface ConnectOptions {
  /** Any nodes of the cluster, each as a URL or as `host[:port]`, which stands for HTTPS. */
  addresses: readonly string[];
  token: string;
  /**
   * Where this client is. Partitions are created near their clients, and follow them. The default is
   * the site of whichever node answers first.
   */
  site?: string;
  /** How long a call may take, retries included, unless it says otherwise. The default is 5,000. */
  timeoutMs?: number;
  /** A call fails as `"overloaded"` while this many are under way. The default is 200,000. */
  maxCalls?: number;
  /**
   * The time that request IDs carry, in milliseconds since 1970. The default is `Date.now`. Writes fail
   * if it is a minute ahead or two behind, so on a player's device give your server's time.
   */
  now?: () => number;
  /** Ends the attempt to connect. It has no effect on the client afterwards. */
  signal?: AbortSignal;
}

/** @internal */
export type Options = CallOptions & {
  isPatient?: boolean;
  onPush?(update: Responses["watch"]): void;
};

/** @internal */
export class Session {
  readonly dispatcher: Dispatcher;
  readonly timeoutMs: number;
  readonly #platform: Platform;
  readonly #search: Search;
  readonly #detour: Detour;
  readonly #now: () => number;
  readonly #closing = new AbortController();
  /** One listener serves all the calls of a signal, since Node warns of a leak beyond ten. */
  readonly #aborts = new WeakMap<AbortSignal, Set<() => void>>();
  #topology: Topology;
  /** One that was asked for and that the topology lacks. The next check names it to the nodes. */
  #unheardSite: string | undefined;

  static async open(platform: Platform, options: ConnectOptions, urlOf: Search["urlOf"]) {
    const { addresses, signal, timeoutMs = DEFAULT_TIMEOUT_MS } = options;
    const token = options.token.trim();
    const search = { urls: parseAddresses(addresses), token, timeoutMs, signal, urlOf };
    let found = await findTopology(platform, search);
    const site = options.site ?? found.node?.site ?? "";
    if (site && !found.topology.zones.some((zone) => zone.sites.includes(site))) {
      found = await findTopology(platform, { ...search, site });
    }
    const detour = await findDetour(platform, search, found, site);
    const topology = detour.follow(found);
    const session = new Session(platform, search, detour, topology, { ...options, token, site });
    const until = platform.now() + WARM_UP_MS;
    while (!session.dispatcher.isSettled && platform.now() < until) await sleep(platform, 1);
    return session;
  }

  private constructor(
    platform: Platform,
    search: Search,
    detour: Detour,
    topology: Topology,
    {
      token,
      site,
      maxCalls = DEFAULT_MAX_CALLS,
      now = Date.now,
    }: ConnectOptions & { site: string },
  ) {
    this.dispatcher = new Dispatcher(platform, topology, { token, site }, maxCalls);
    this.timeoutMs = search.timeoutMs;
    this.#platform = platform;
    this.#search = { ...search, signal: this.#closing.signal };
    this.#detour = detour;
    this.#now = now;
    this.#topology = topology;
    void this.#followTopology();
  }

  get topology(): Topology {
    return this.#topology;
  }

  newRequestId(): string {
    return newRequestId(this.#now());
  }

  setSite(site: string): void {
    const { identity } = this.dispatcher;
    if (site === identity.site) return;
    // Only the root could say that there is no such site, and this call does not wait.
    if (!this.#topology.zones.some((zone) => zone.sites.includes(site))) {
      this.#unheardSite = site;
      const message = `this client has not heard of a site named "${site}": if it is new, try again`;
      throw new EdgewardError(retryable("no_such_site", message));
    }
    this.dispatcher.setIdentity({ ...identity, site }, this.#topology);
  }

  /** `Name` says which member of `Reply.response` answers this request. */
  call<Name extends keyof Responses>(
    kind: Kind,
    route: Route,
    request: Request,
    {
      signal,
      timeoutMs = this.timeoutMs,
      onTrace,
      onPush,
      isPatient = kind === "watch",
    }: Options = {},
    requestId?: string,
  ): Promise<Responses[Name]> {
    return new Promise((resolve, reject) => {
      if (!(timeoutMs > 0 && timeoutMs < Infinity)) throw new RangeError("timeoutMs is not a time");
      if (signal?.aborted) throw new EdgewardError(aborted(signal));
      const operation = {
        kind,
        route,
        request,
        requestId,
        timeoutMs,
        isPatient,
        onTrace,
        onPush,
        resolve,
        reject,
      };
      if (signal) this.#startAbortable(operation as Operation, signal);
      else this.dispatcher.start(operation as Operation);
    });
  }

  /** Waits between half and all of `ms`, or until the signal is aborted. */
  pause(ms: number, signal: AbortSignal | undefined): Promise<void> {
    return sleep(this.#platform, jitter(this.#platform, ms), signal);
  }

  close(): void {
    this.#closing.abort();
    this.dispatcher.close();
  }

  #startAbortable(operation: Operation, signal: AbortSignal): void {
    const aborts = this.#aborts.get(signal) ?? this.#listenTo(signal);
    const abort = () => this.dispatcher.abandon(call, aborted(signal));
    aborts.add(abort);
    const call = this.dispatcher.start({
      ...operation,
      resolve(response) {
        aborts.delete(abort);
        operation.resolve(response);
      },
      reject(error) {
        aborts.delete(abort);
        operation.reject(error);
      },
    });
  }

  #listenTo(signal: AbortSignal): Set<() => void> {
    const aborts = new Set<() => void>();
    signal.addEventListener("abort", () => aborts.forEach((abort) => abort()), { once: true });
    this.#aborts.set(signal, aborts);
    return aborts;
  }

  async #followTopology(): Promise<void> {
    const { signal } = this.#closing;
    const wereListed = new Set<string>();
    for (let checksAlone = 0; !signal.aborted;) {
      await sleep(this.#platform, TOPOLOGY_CHECK_MS, signal);
      const { newestCatalog, nearestNode, identity } = this.dispatcher;
      checksAlone = nearestNode === undefined ? checksAlone + 1 : 0;
      const isStuck = checksAlone % CHECKS_PER_REDIAL === CHECKS_PER_REDIAL - 1;
      if (isStuck) this.dispatcher.redialAvoided(this.#detour.url !== undefined);
      const isLost = checksAlone % CHECKS_PER_SEARCH === CHECKS_PER_SEARCH - 1;
      const site = this.#unheardSite;
      this.#unheardSite = undefined;
      if (newestCatalog.version <= this.#topology.catalogVersion && !isLost && !site) continue;
      const near = [newestCatalog.node, nearestNode ?? -1].map((id) =>
        this.#topology.nodes.get(id),
      );
      // A removed node's certificate is still valid, so its address is no longer a seed.
      const listed = new Set([...this.#topology.nodes.values()].map((node) => node.url));
      listed.forEach((url) => wereListed.add(url));
      this.#detour.seeds.forEach((url) => wereListed.delete(url));
      const seeds = this.#search.urls.filter((url) => listed.has(url) || !wereListed.has(url));
      const urls = [...near.flatMap((node) => node?.url ?? []), ...(seeds.length ? seeds : listed)];
      try {
        const search = { ...this.#search, urls, token: identity.token, site };
        const found = await findTopology(this.#platform, search);
        const lead = found.topology.catalogVersion - this.#topology.catalogVersion;
        const isNewWay = found.url !== this.#detour.url && this.#detour.seeds.includes(found.url);
        if (signal.aborted || (lead <= 0 && !isNewWay)) continue;
        const newest = lead > 0 ? found : { ...found, topology: this.#topology };
        const topology = this.#detour.follow(newest);
        this.dispatcher.setTopology(topology);
        this.#topology = topology;
      } catch (error) {
        // The old routes serve until a later check succeeds.
        if (!(error instanceof EdgewardError)) throw error;
      }
    }
  }
}
