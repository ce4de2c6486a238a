// The map. It has three layers, each redrawn only when it must be: the land when the window
// changes, the cluster with each overview, and whatever is moving in every frame.

import { tint } from "./cluster.js";
import { $, h, update } from "./dom.js";
import { ROOMY, along, arrange, distance } from "./layout.js";
import { brief, plural } from "./numbers.js";
import { zonePage } from "./pages.js";
import { Painter, ease } from "./paint.js";
import { Crowd } from "./players.js";
import { buttons } from "./zone.js";

const FLIGHT_MS = 1300;
/** More than these at once would be a blur, and the figure at the top counts them all. */
const MOST_FLIGHTS = 48;
const isCalm = matchMedia("(prefers-reduced-motion: reduce)");

export class ClusterMap {
  #painter = new Painter($("#map canvas"));
  #land = new Painter(document.createElement("canvas"));
  #still = new Painter(document.createElement("canvas"));
  #flights = [];
  #isDirty = false;
  /** The page's partition or zone, if it has one. */
  #focus = {};

  constructor(cluster, landMask) {
    Object.assign(this, { cluster, landMask, crowd: new Crowd(cluster) });
    const { canvas } = this.#painter;
    new ResizeObserver(() => this.arrange()).observe(canvas);
    canvas.onpointermove = (event) => {
      canvas.style.cursor = this.#pageAt(event) ? "pointer" : "";
    };
    canvas.onclick = (event) => (location.hash = this.#pageAt(event) ?? "#/");
    const frame = (now) => {
      requestAnimationFrame(frame);
      this.#drawFrame(now);
    };
    requestAnimationFrame(frame);
  }

  /** Call it when the topology has changed. */
  arrange() {
    const { zones } = this.cluster;
    this.#painter.clear();
    const { width, height } = this.#painter;
    if (!zones || !width || !height) return;
    this.#land.clear(width, height);
    drawLand(this.#land, arrange(zones, width, height), this.landMask);
    const label = (zone) => {
      const element = h("div");
      element.style.left = `${zone.x}px`;
      element.style.top = `${zone.y - zone.radius - (zone.radius < ROOMY ? 1 : 8)}px`;
      return element;
    };
    $("#labels").replaceChildren(...zones.map(label));
    $("#labels").classList.toggle("dense", zones[0].radius < ROOMY);
    this.show(this.#focus);
  }

  show(focus) {
    const [{ cluster }, painter] = [this, this.#still];
    this.#focus = focus;
    if (!cluster.overview || !this.#land.width) return;
    painter.clear(this.#land.width, this.#land.height);
    painter.copy(this.#land);
    if (cluster.zones.length <= 4) drawRoundTrips(painter, cluster.zones);
    const loads = [...cluster.sites.values()].map((site) => cluster.total(site, "writes_per_s"));
    cluster.zones.forEach((zone, index) => {
      drawZone(painter, cluster, zone, zone === focus.zone, Math.max(1, ...loads));
      const link = h(cluster.isDark(zone) ? "a.down" : "a", { href: zonePage(zone) }, zone.name);
      update($("#labels").children[index], link, buttons(cluster, "zone", zone.name, zone.nodes));
    });
    if (focus.location) drawQuorum(painter, cluster, focus.location, tint(focus.keyspace));
    this.#isDirty = true;
  }

  /** Spreads the moves over the time until the next overview. */
  launch(moves, periodMs) {
    const strangers = moves.filter((move) => !this.crowd.owns(move));
    for (const { keyspace, record } of strangers.slice(0, MOST_FLIGHTS - this.#flights.length)) {
      const [from, to] = [record.from, record.to].map((id) => this.cluster.nodes.get(id)?.site);
      const start = performance.now() + Math.random() * periodMs;
      if (from && to) this.#flights.push({ from, to, start, colour: tint(keyspace) });
    }
  }

  #drawFrame(now) {
    const painter = this.#painter;
    const isMoving = this.#flights.length > 0 || this.cluster.players.length > 0;
    if (!this.#still.width || !(this.#isDirty || (isMoving && !isCalm.matches))) return;
    this.#isDirty = false;
    painter.clear();
    painter.copy(this.#still);
    this.#flights = this.#flights.filter(({ start }) => now < start + 1.4 * FLIGHT_MS);
    for (const flight of this.#flights) drawFlight(painter, flight, now);
    this.crowd.draw(painter, now, this.#focus.page);
  }

  #pageAt({ offsetX: x, offsetY: y }) {
    const zone = this.cluster.zones?.find((zone) => distance(zone, { x, y }) < zone.radius);
    return this.crowd.pageAt({ x, y }) ?? (zone && zonePage(zone));
  }
}

/** The world as a picture of whether there is land, two pixels to a degree. */
export async function loadLandMask() {
  const image = Object.assign(new Image(), { src: "land.png" });
  await image.decode();
  const context = new OffscreenCanvas(image.width, image.height).getContext("2d");
  context.drawImage(image, 0, 0);
  return context.getImageData(0, 0, image.width, image.height);
}

function drawLand(painter, world, mask) {
  const isLand = (x, y) => {
    const column = Math.floor(((x - world.left) / world.width) * mask.width);
    const row = Math.floor(((y - world.top) / world.height) * mask.height);
    return column >= 0 && column < mask.width && mask.data[4 * (row * mask.width + column)] > 127;
  };
  const step = world ? 7 : 28;
  for (let y = 3, row = 0; y < painter.height; y += step, row++) {
    for (let x = 3 + ((row % 2) * step) / 2; x < painter.width; x += step) {
      // It fades towards the legend.
      const alpha = Math.min(1, Math.max(0, (painter.height - 30 - y) / 90));
      if (!world || isLand(x, y)) painter.circle({ x, y }, 1.4, { fill: "land", alpha });
    }
  }
}

function drawRoundTrips(painter, zones) {
  zones.forEach((a, i) => {
    zones.slice(0, i).forEach((b, j) => {
      const [west, east] = a.x < b.x ? [a, b] : [b, a];
      // A long arc rises over the zones that lie between its ends.
      const bend = distance(a, b) > 5 * a.radius ? 1.1 : 0.5;
      painter.arc(west, east, { stroke: "muted", alpha: 0.5, dash: [2, 5], bend });
      painter.text(`${a.round_trips_ms[j]} ms`, along(west, east, 0.5, bend), { halo: true });
    });
  });
}

function drawZone(painter, cluster, zone, isFocused, mostWrites) {
  const isDark = cluster.isDark(zone);
  painter.circle(zone, zone.radius, { fill: "panel", alpha: 0.8 });
  painter.circle(zone, zone.radius, { fill: isDark ? "down" : "load", alpha: 0.07 });
  const stroke = isDark ? "down" : isFocused ? "text" : "load";
  painter.circle(zone, zone.radius, { stroke, alpha: 0.55, dash: isDark ? [5, 5] : [] });
  for (const site of zone.sites) {
    const [writes, { length }] = [cluster.total(site, "writes_per_s"), site.nodes];
    const [width, gap] = [Math.max(1.5, site.radius / 12), length > 1 ? 0.025 : 0];
    const load = (site.radius - width) * Math.sqrt(writes / mostWrites);
    painter.circle(site, site.radius, { fill: "night" });
    painter.circle(site, load, { fill: "load", alpha: cluster.players.length ? 0.3 : 0.8 });
    site.nodes.forEach((node, index) => {
      const stroke = cluster.health(node);
      const look = stroke === "up" ? { stroke, width, alpha: 0.8 } : { stroke, width: width + 1 };
      painter.circle(site, site.radius, look, index / length + gap, (index + 1) / length - gap);
    });
    if (zone.radius < ROOMY || zone.sites.length > 4) continue;
    const below = (gap) => ({ x: site.x, y: site.y + site.radius + gap });
    const fill = cluster.isDark(site) ? "down" : "text";
    painter.text(site.name, below(13), { fill, size: 12, weight: 500 });
  }
  const writes = cluster.total(zone, "writes_per_s");
  if (zone.radius >= ROOMY) {
    const leads = `leads ${plural(cluster.total(zone, "leading"), "partition")}`;
    const caption = isDark ? "unreachable" : `${brief(writes)} writes/s · ${leads}`;
    const at = { x: zone.x, y: zone.y + zone.radius + 15 };
    painter.text(caption, at, { size: 12, halo: true, fill: isDark ? "down" : "muted" });
  } else if (zone.sites.length > 4 && !isDark) {
    painter.text(`${brief(writes)}/s`, zone, { size: 10 });
  }
}

function drawQuorum(painter, cluster, { leader, live_intents }, stroke) {
  const siteOf = (id) => cluster.nodes.get(id)?.site;
  const mark = (groups, look) => {
    for (const site of new Set(groups.flatMap((group) => group.nodes).map(siteOf))) {
      if (!site || !siteOf(leader)) continue;
      painter.circle(site, site.radius + 4, { ...look, width: 1.5 });
      painter.arc(siteOf(leader), site, { ...look, alpha: 0.5 });
    }
  };
  mark(
    live_intents.flatMap((intent) => intent.witness_groups),
    { stroke: "muted", dash: [3, 4] },
  );
  mark(
    live_intents.flatMap((intent) => intent.data_groups),
    { stroke },
  );
  if (siteOf(leader)) painter.diamond(siteOf(leader), 9, { fill: stroke, glow: 16 });
}

function drawFlight(painter, { from, to, start, colour }, now) {
  const share = (now - start) / FLIGHT_MS;
  if (share < 0) return;
  if (share < 1) {
    painter.trail(from, to, ease(share), colour);
    painter.diamond(along(from, to, ease(share)), Math.min(6, 2 + to.radius / 4), { fill: colour });
  } else {
    const spread = (share - 1) / 0.4;
    painter.circle(to, to.radius * (1 + spread), { stroke: colour, width: 2, alpha: 1 - spread });
  }
}
