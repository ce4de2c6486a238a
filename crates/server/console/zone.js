// A zone's page: its sites and their nodes, and in the demo the buttons that kill and revive them.

import { isDemo } from "./api.js";
import { h } from "./dom.js";
import { busyRows } from "./home.js";
import { brief, count, plural } from "./numbers.js";
import { nodePage } from "./pages.js";

export function zonePanel(cluster, zone) {
  const isHere = (busy) => cluster.nodes.get(busy.leader)?.site.zone === zone;
  const busiest = busyRows(cluster, cluster.overview.busiest.filter(isHere));
  const trips = cluster.zones.map((other, index) => [other, zone.round_trips_ms[index]]);
  const nearest = trips
    .filter(([other]) => other !== zone)
    .sort((a, b) => a[1] - b[1])
    .slice(0, 3);
  const up = zone.nodes.length - cluster.down(zone).length;
  return [
    h(
      "section",
      h("a.back", { href: "#/" }, "← Whole cluster"),
      h("div.row", h("h1.grow", zone.name), buttons(cluster, "zone", zone.name, zone.nodes)),
      h("p", `${up} of ${plural(zone.nodes.length, "node")} up`),
      h("p.muted", nearest.map(([other, ms]) => `${ms} ms to ${other.name}`).join(" · ")),
    ),
    h(
      "section",
      zone.sites.map((site) => siteCard(cluster, site)),
    ),
    busiest.length > 0 && h("section", h("h2", "Busy here"), h("ol", busiest)),
  ];
}

function siteCard(cluster, site) {
  const row = (node) =>
    h(
      "li.row",
      h(`i.${cluster.health(node)}`),
      h("a", { href: nodePage(node.id) }, `n${node.id}`),
      h("a.grow.muted", { href: nodePage(node.id) }, describe(cluster, node)),
      buttons(cluster, "node", node.id, [node]),
    );
  return h(
    "div.card",
    h("div.row", h("b.grow", site.name), buttons(cluster, "site", site.name, site.nodes)),
    h("ul", site.nodes.map(row)),
  );
}

function describe(cluster, node) {
  if (cluster.killed.has(node.id)) return "killed";
  if (!node.report) return "unreachable";
  const { ready, leading, writes_per_s } = node.report;
  if (!ready) return "not serving: starting, stopping or stalled";
  return `${node.draining ? "draining, " : ""}leads ${count(leading)}, ${brief(writes_per_s)} writes/s`;
}

/** Nothing outside the demo: a node has no route that they could call. */
export function buttons(cluster, extent, name, nodes) {
  if (!isDemo()) return [];
  const killed = nodes.filter((node) => cluster.killed.has(node.id)).length;
  const button = (act, title) => {
    const path = `/demo/${act}/${extent}/${encodeURIComponent(name)}`;
    const attributes = { "data-post": path, "aria-label": `${title} ${extent} ${name}` };
    return h(`button.${act}`, attributes, act === "kill" ? `${title} ${extent}` : title);
  };
  return [
    killed < nodes.length && button("kill", "Kill"),
    killed > 0 && button("revive", "Revive"),
  ];
}
