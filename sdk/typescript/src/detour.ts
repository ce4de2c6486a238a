// What a client does if it reaches a seed, such as a forwarded port, and no node's own address.

import { EdgewardError } from "./errors.js";
import type { Platform } from "./platform.js";
import { type Found, type Search, type Topology, findTopology } from "./topology.js";

/** The nodes have this long to answer at their own addresses, beyond twice what the seed took. */
const PATIENCE_MS = 1000;
const NEAR_NODES_TRIED = 2;

/** @internal A seed stands in for a node of the client's zone, or for every node if that has none. */
export interface Detour {
  /** The seeds that were no node's own address. The one that answered last is used. */
  readonly seeds: readonly string[];
  readonly url?: string;
  /** Gives the topology to use. */
  follow(found: Found): Topology;
}

const DIRECT: Detour = { seeds: [], follow: (found) => found.topology };

/** @internal It changes nothing if the seed is a node's own address, or if one answers too. */
export async function findDetour(
  platform: Platform,
  search: Search,
  { topology, node, url, tookMs }: Found,
  site: string,
): Promise<Detour> {
  const all = [...topology.nodes.values()];
  const home = topology.zones.find((zone) => zone.sites.includes(site));
  const near = all.filter((it) => it.zone === home?.name);
  const standIn = near.find((it) => it === node) ?? near[0];
  const first = node ?? standIn;
  const seeds = search.urls.filter((seed) => all.every((it) => it.url !== seed));
  if (!home || !first || !seeds.includes(url)) return DIRECT;
  const tried = new Set([first, ...near.slice(0, NEAR_NODES_TRIED)]);
  const urls = [...tried].map((it) => it.url);
  try {
    await findTopology(platform, { ...search, urls, timeoutMs: PATIENCE_MS + 2 * tookMs });
    return DIRECT;
  } catch (error) {
    if (!(error instanceof EdgewardError) || search.signal?.aborted) throw error;
  }
  const detour = {
    seeds,
    url,
    follow(found: Found): Topology {
      if (seeds.includes(found.url)) detour.url = found.url;
      const nodes = new Map(found.topology.nodes);
      for (const it of standIn ? [standIn] : found.topology.nodes.values()) {
        nodes.set(it.id, { ...it, url: detour.url });
      }
      // Only one node can be reached, and there is no time to search for it.
      return { ...found.topology, nodes, oneSocket: false };
    },
  };
  return detour;
}
