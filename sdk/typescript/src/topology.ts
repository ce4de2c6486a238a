// The cluster's zones, sites and nodes, and how a client learns them.

import { EdgewardError, type Failure, aborted, retryable } from "./errors.js";
import { type Platform, sleep } from "./platform.js";

/** How long one node has to answer before the next is asked too. */
const STAGGER_MS = 200;
/** A silent URL is asked again, since its name may stand for other nodes too. */
const AGAIN_MS = 2000;

export interface Topology {
  readonly cluster: string;
  /** It rises with every change to the topology, the keyspaces or the signing keys. */
  readonly catalogVersion: number;
  readonly zones: readonly Zone[];
  /** All nodes, by their numbers. */
  readonly nodes: ReadonlyMap<number, ClusterNode>;
  /** Whether this client keeps a stream to one node only, as a player does. */
  readonly oneSocket: boolean;
}

export interface Zone {
  readonly name: string;
  readonly sites: readonly string[];
  /** To each zone, in the order of {@link Topology.zones}. */
  readonly roundTripsMs: readonly number[];
}

export interface ClusterNode {
  readonly id: number;
  readonly url: string;
  readonly site: string;
  readonly zone: string;
}

/** The JSON form of cluster.proto's `Topology`, or of an error. */
interface Answer {
  error?: Partial<Failure>;
  cluster?: string;
  catalog_version?: number;
  node?: number;
  one_socket?: boolean;
  zones: {
    name: string;
    round_trips_ms?: number[];
    sites: {
      name: string;
      nodes?: { id?: number; client_address: string; public_url?: string }[];
    }[];
  }[];
}

/** @internal */
export interface Search {
  /** The nodes to ask, in order. */
  urls: readonly string[];
  token: string;
  /** A node that lacks this site asks the root, and refuses for good only if that lacks it too. */
  site?: string;
  timeoutMs: number;
  signal: AbortSignal | undefined;
  /** Chooses how to reach a node, given its `host:port` and its public URL if it has one. */
  urlOf(address: string, publicUrl: string | undefined): string;
}

/** @internal */
export interface Found {
  topology: Topology;
  /** The node that answered, where, and how long after the search began. */
  node: ClusterNode | undefined;
  url: string;
  tookMs: number;
}

/** @internal Gives the first answer. */
export async function findTopology(platform: Platform, search: Search): Promise<Found> {
  const { urls, signal, timeoutMs, site = "" } = search;
  const headers: Record<string, string> = { authorization: `Bearer ${search.token}` };
  if (/^[ -~]+$/.test(site)) headers["edgeward-site"] = site;
  const began = platform.now();
  if (platform.lookUp) await platform.lookUp(urls, signal);
  const over = new AbortController();
  let failure = retryable("unreachable", `none of these answered: ${urls.join(", ")}`);
  let found: Found | undefined;
  const stop = () => over.abort();
  const cancelTimer = platform.setTimer(timeoutMs, stop);
  signal?.addEventListener("abort", stop);
  if (signal?.aborted) stop();

  const againAt = new Map<string, number>();
  const ask = async (url: string) => {
    againAt.set(url, platform.now() + AGAIN_MS);
    try {
      const body = await platform.get(`${url}/v1/get-topology`, headers, over.signal);
      found ??= { ...parse(JSON.parse(body), search), url, tookMs: platform.now() - began };
      stop();
    } catch (error) {
      if (over.signal.aborted) return;
      const isFromNode = error instanceof EdgewardError;
      failure = isFromNode
        ? error
        : { ...retryable("unreachable", `${url}: ${error}`), cause: error };
      if (failure.fate === "refused") stop();
    }
    againAt.delete(url);
  };
  // The nodes are asked round and round, since those that are starting will soon answer.
  for (let turn = 0; !over.signal.aborted; turn++) {
    const url = urls[turn % urls.length]!;
    const pause = sleep(platform, STAGGER_MS, over.signal);
    const asked = platform.now() < (againAt.get(url) ?? 0) ? pause : ask(url);
    await (turn + 1 < urls.length ? Promise.race([asked, pause]) : pause);
  }
  cancelTimer();
  signal?.removeEventListener("abort", stop);
  if (found) return found;
  throw new EdgewardError(signal?.aborted ? aborted(signal) : failure);
}

function parse(answer: Answer, { urlOf }: Search) {
  if (answer.error) {
    const { reason = "unspecified", fate, message = "" } = answer.error;
    throw new EdgewardError({ reason, message, fate: fate === "refused" ? fate : "retry" });
  }
  const nodes = new Map<number, ClusterNode>();
  for (const zone of answer.zones) {
    for (const site of zone.sites) {
      for (const { id = 0, client_address, public_url } of site.nodes ?? []) {
        const url = urlOf(client_address, public_url || undefined);
        nodes.set(id, { id, url, site: site.name, zone: zone.name });
      }
    }
  }
  const zones = answer.zones.map(({ name, sites, round_trips_ms = [] }) => ({
    name,
    sites: sites.map((site) => site.name),
    roundTripsMs: round_trips_ms,
  }));
  const { cluster = "", catalog_version: catalogVersion = 0, node = 0 } = answer;
  const oneSocket = answer.one_socket ?? false;
  return { topology: { cluster, catalogVersion, zones, nodes, oneSocket }, node: nodes.get(node) };
}
