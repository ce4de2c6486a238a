// The demo's players on the map. Each is a dot beside the site that they play at, and their
// partition is a diamond inside the site that leads it. A thread joins the two while they are apart.

import { tint } from "./cluster.js";
import { ROOMY, along, distance, polar } from "./layout.js";
import { millis } from "./numbers.js";
import { partitionPage } from "./pages.js";
import { ease } from "./paint.js";

const JOURNEY_MS = 1400;
const HANDOFF_MS = 900;
/** A player who has crossed zones keeps their label this long, to show the latency dropping. */
const LABEL_MS = 3500;
const MOST_LABELS = 4;
const GOLDEN_TURN = 0.381966;

/** A dot or a diamond. It has a seat at one site, and flies there from the one before. */
class Marker {
  constructor(durationMs, seatPlace) {
    Object.assign(this, { durationMs, seatPlace, since: -Infinity });
  }

  goTo(site, others, now) {
    if (!site || site === this.site) return;
    const taken = new Set(others.filter((it) => it.site === site).map((it) => it.seat));
    let seat = 0;
    while (taken.has(seat)) seat++;
    if (this.site) Object.assign(this, { from: this.place(now), since: now });
    Object.assign(this, { site, seat });
  }

  share(now) {
    return ease((now - this.since) / this.durationMs);
  }

  place(now) {
    const seat = this.seatPlace(this.site, this.seat);
    return this.share(now) < 1 ? along(this.from, seat, this.share(now)) : seat;
  }

  drawTrail(painter, now, colour, alpha) {
    const [share, seat] = [this.share(now), this.seatPlace(this.site, this.seat)];
    if (share < 1) painter.trail(this.from, seat, share, colour, alpha);
  }
}

/** Seats fan out from the top, and leave the bottom to the site's name. */
function beside(site, seat) {
  const [row, place] = [Math.floor(seat / 15), seat % 15];
  const turns = Math.ceil(place / 2) * (place % 2 ? 0.042 : -0.042);
  return polar(site, turns - 0.25, site.radius + 9 + 8 * row);
}

function inside(site, seat) {
  return polar(
    site,
    seat * GOLDEN_TURN,
    site.radius * Math.min(0.76, 0.21 * Math.sqrt(seat + 0.6)),
  );
}

export class Crowd {
  /** By the address of their partition's page. */
  #figures = new Map();

  constructor(cluster) {
    this.cluster = cluster;
  }

  /** Takes up the cluster's latest list of players. */
  update(now) {
    const { players, sites, nodes } = this.cluster;
    const figures = [...this.#figures.values()];
    for (const player of players.filter((player) => player.leader !== null)) {
      const page = partitionPage(player.keyspace, player.name);
      if (!this.#figures.has(page)) {
        const [dot, diamond] = [new Marker(JOURNEY_MS, beside), new Marker(HANDOFF_MS, inside)];
        figures.push({ page, dot, diamond, labelUntil: 0 });
        this.#figures.set(page, figures.at(-1));
      }
      const figure = Object.assign(this.#figures.get(page), { player });
      figure.dot.goTo(
        sites.get(player.site),
        figures.map((it) => it.dot),
        now,
      );
      figure.diamond.goTo(
        nodes.get(player.leader).site,
        figures.map((it) => it.diamond),
        now,
      );
      if (figure.dot.site.zone !== figure.diamond.site.zone) figure.labelUntil = now + LABEL_MS;
    }
  }

  owns({ keyspace, partition }) {
    return this.#figures.has(partitionPage(keyspace, partition));
  }

  pageAt(point) {
    const now = performance.now();
    const isHit = (marker) => distance(marker.place(now), point) < 6;
    return [...this.#figures.values()].find((it) => isHit(it.dot) || isHit(it.diamond))?.page;
  }

  /** If `page` is a partition's, everybody else steps back. */
  draw(painter, now, page) {
    const figures = [...this.#figures.values()];
    for (const figure of figures) {
      drawFigure(painter, figure, now, !page || page === figure.page ? 1 : 0.18);
    }
    const isNews = (it) => now < it.labelUntil && !it.player.is_waiting;
    const labelled = figures.filter((it) => (page ? page === it.page : isNews(it)));
    // One for each site, or they would cover each other.
    const bySite = new Map(labelled.map((figure) => [figure.dot.site, figure]));
    for (const figure of [...bySite.values()].slice(0, MOST_LABELS))
      drawLabel(painter, figure, now);
  }
}

function drawFigure(painter, { player, dot, diamond }, now, alpha) {
  const [fill, here, there] = [tint(player.keyspace), dot.place(now), diamond.place(now)];
  const isFlying = diamond.share(now) < 1;
  if (dot.site !== diamond.site || isFlying) {
    const stroke = player.is_waiting ? "down" : fill;
    painter.arc(there, here, {
      stroke,
      alpha: alpha * (player.is_waiting ? 0.3 : 0.6),
      dash: [3, 3],
    });
  }
  diamond.drawTrail(painter, now, fill, alpha);
  const look = player.is_waiting ? { stroke: fill, alpha, width: 1.2 } : { fill, alpha };
  painter.circle(here, dot.share(now) < 1 ? 4.5 : 3.2, look);
  painter.diamond(there, isFlying ? 7 : 4.2, { ...look, glow: isFlying ? 14 : 0 });
}

function drawLabel(painter, { player, dot }, now) {
  const [here, { site }] = [dot.place(now), dot];
  if (site.zone.radius < ROOMY) return;
  const state = player.is_waiting ? "waiting" : millis(player.took_ms);
  const text = dot.share(now) < 1 ? player.name : `${player.name} · ${state}`;
  // Away from the zone's middle, where it would cover the sites' names.
  const side = site.x < site.zone.x - 1 ? -1 : 1;
  const aside = site.y < site.zone.y ? { x: 62, y: -6 } : { x: 22, y: -28 };
  const seated = { x: site.x + side * (site.radius + aside.x), y: site.y - site.radius + aside.y };
  const at = dot.share(now) < 1 ? { x: here.x, y: here.y - 20 } : seated;
  painter.line([here, at], { stroke: tint(player.keyspace), alpha: 0.7 });
  painter.tag(text, at, tint(player.keyspace));
}
