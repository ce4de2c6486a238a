// What the page knows of the cluster: the topology, with the latest reports hung on it.

import { sum } from "./numbers.js";

export const HISTORY_MS = 120_000;
const MOVES_KEPT = 60;

/**
 * The histograms of writes. Other keyspaces count with the one whose writes cross as many zones:
 * none, or some. Visitors are clients outside the leader's zone, in any keyspace.
 */
export const LATENCIES = [
  { field: "near_writes", title: "local", colour: "near" },
  { field: "far_writes", title: "regional", colour: "far" },
  { field: "visitor_writes", title: "visitors", colour: "muted" },
];

export class Cluster {
  /** One reading for each overview, oldest first. */
  history = [];
  /** Newest first. */
  moves = [];
  /** Only the demo has players, and knows which nodes it has killed. */
  players = [];
  killed = new Set();
  overview = null;
  #seenMoves = new Set();

  setTopology({ cluster, catalog_version, zones: listed }) {
    const zones = withNodes(listed);
    Object.assign(this, { name: cluster, catalog_version, zones });
    for (const zone of zones) {
      for (const site of zone.sites) {
        site.zone = zone;
        for (const node of site.nodes) node.site = site;
      }
      zone.nodes = zone.sites.flatMap((site) => site.nodes);
    }
    this.sites = new Map(zones.flatMap((zone) => zone.sites).map((site) => [site.name, site]));
    this.nodes = new Map(zones.flatMap((zone) => zone.nodes).map((node) => [node.id, node]));
    this.all = { nodes: [...this.nodes.values()] };
  }

  /** Returns the moves that have happened since the overview before. */
  setOverview(overview) {
    const isFirst = !this.overview;
    this.overview = overview;
    const columns = Object.entries(overview.nodes);
    const report = (row) => Object.fromEntries(columns.map(([name, cells]) => [name, cells[row]]));
    const reports = new Map(overview.nodes.id.map((id, row) => [id, report(row)]));
    for (const node of this.all.nodes) node.report = reports.get(node.id);
    this.#record(overview);

    const seen = this.#seenMoves;
    const fresh = overview.moves.filter((move) => !seen.has(JSON.stringify(move)));
    this.moves = [...fresh, ...this.moves].sort((a, b) => b.record.unix_ms - a.record.unix_ms);
    this.moves = this.moves.slice(0, MOVES_KEPT);
    this.#seenMoves = new Set([...overview.moves, ...this.moves].map((it) => JSON.stringify(it)));
    // When recent moves leave an overview with their node, old ones take their place.
    return isFirst ? [] : fresh.filter((move) => overview.unix_ms - move.record.unix_ms < 5000);
  }

  /** `up`, `ailing` or `down`, which are also the names of colours. */
  health(node) {
    if (!node?.report || this.killed.has(node.id)) return "down";
    return node.report.ready && !node.draining ? "up" : "ailing";
  }

  /** These three take a site, a zone, or `all`. */
  down(place) {
    return place.nodes.filter((node) => this.health(node) === "down");
  }

  isDark(place) {
    return place.nodes.every((node) => this.health(node) === "down");
  }

  total(place, field) {
    return sum(place.nodes, (node) => node.report?.[field] ?? 0);
  }

  siteName(id) {
    return this.nodes.get(id)?.site.name ?? `n${id}`;
  }

  #record(overview) {
    const at = Date.now();
    this.history = this.history.filter((reading) => at - reading.at < HISTORY_MS);
    this.history.push({
      at,
      writes: this.total(this.all, "writes_per_s"),
      down: this.down(this.all).length,
      ...Object.fromEntries(LATENCIES.map(({ field }) => [field, quantiles(overview[field])])),
    });
  }
}

/** Sites and zones stay in the topology after their last node was removed, and would look dark. */
function withNodes(zones) {
  for (const zone of zones) zone.sites = zone.sites.filter((site) => site.nodes.length > 0);
  const isKept = (_, index) => zones[index].sites.length > 0;
  for (const zone of zones) zone.round_trips_ms = zone.round_trips_ms.filter(isKept);
  return zones.filter(isKept);
}

/** The colour of a keyspace's partitions. Only the two ready-made ones have their own. */
export function tint(keyspace) {
  return keyspace === "local" ? "near" : keyspace === "regional" ? "far" : "text";
}

export function quantiles(buckets) {
  const total = sum(buckets, (count) => count);
  const quantile = (share) => {
    let rest = total * share;
    const index = buckets.findIndex((count) => (rest -= count) <= 0);
    return 0.1 * 2 ** ((index + 1 + rest / buckets[index]) / 4);
  };
  return total ? { p50: quantile(0.5), p99: quantile(0.99) } : null;
}
