// A node's page: how it is, what it holds, how quickly it answers, and which peers it hears.

import { LATENCIES, quantiles } from "./cluster.js";
import { h } from "./dom.js";
import { busyRows, slowRow } from "./home.js";
import { count, millis, plural } from "./numbers.js";
import { nodePage, zonePage } from "./pages.js";
import { buttons } from "./zone.js";

const ROWS = 6;

/** While there is an `error`, `report` is the last that came, if any. */
export function nodePanel(cluster, { id, report, error }) {
  const node = cluster.nodes.get(id);
  if (!node) return h("div.card.bad", `There is no node n${id}.`);
  const { site } = node;
  return [
    h(
      "section",
      h("a.back", { href: zonePage(site.zone) }, `← ${site.zone.name}`),
      h("div.row", h("h1.grow", `n${id} in ${site.name}`), buttons(cluster, "node", id, [node])),
      error && h("div.card.bad", error.message, report && ". It was last seen like this."),
      report ? facts(node, report) : !error && h("p.muted", "Asking it…"),
    ),
    report && [latency(report.overview), lists(cluster, report)],
  ];
}

const fact = (title, ...value) => [h("dt", title), h("dd", value)];

function facts(node, { status, overview }) {
  const { phase, phase_detail, disk_stalled, incarnation, stats, totals, events } = status;
  const troubles = [disk_stalled && "its disk is stalled", node.draining && "draining", phase_detail];
  const state = [phase, ...troubles].filter(Boolean).join(", ");
  const { leading, writes_per_s, reads_per_s } = overview.nodes;
  const atRisk = (number) => h(number ? "span.ailing" : "span", count(number));
  return h(
    "dl.facts",
    fact("State", h(state === "serving" ? "span.up" : "span.ailing", state)),
    fact("Address", node.client_address),
    fact("Incarnation", String(incarnation)),
    stats && [
      fact("Leads", plural(leading[0], "partition")),
      fact("Holds", `${plural(stats.replicas, "replica")}, witnesses ${count(stats.witnessing)}`),
      fact("With no leader", atRisk(stats.leaderless)),
      fact("Short of a replica", atRisk(stats.short_of_replicas)),
      fact("Cache", `${(stats.cached_bytes / 2 ** 20).toFixed(1)} MiB`),
      fact("Each second", `${plural(writes_per_s[0], "write")}, ${plural(reads_per_s[0], "read")}`),
      fact("Since it started", `${plural(events.elections, "election")}, ${plural(totals.overloads, "refusal")} for overload`),
    ],
  );
}

function latency(overview) {
  const row = ({ field, title, colour }) => {
    const now = quantiles(overview[field]);
    const figures = now ? [h("b", millis(now.p50)), `, p99 ${millis(now.p99)}`] : "–";
    return fact(h(`span.${colour}`, title), figures);
  };
  return h("section", h("h2", "Write latency here"), h("dl.facts", LATENCIES.map(row)));
}

function lists(cluster, { status, overview }) {
  const peer = ({ node, up }) =>
    h("li", h("a.member", { href: nodePage(node) }, h(up ? "i.up" : "i.down"), `n${node}`));
  const section = (title, tag, rows) => rows.length > 0 && h("section", h("h2", title), h(tag, rows));
  return [
    section("Peers, as it sees them", "ul.members", status.peers.map(peer)),
    section("Busy here", "ol.feed", busyRows(cluster, overview.busiest.slice(0, ROWS))),
    section("Slow here", "ol.feed", overview.slowest.slice(0, ROWS).map(slowRow)),
  ];
}
