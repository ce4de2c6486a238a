// The two charts. They show what this tab has seen: the cluster keeps no history.

import { HISTORY_MS, LATENCIES } from "./cluster.js";
import { $, h, update } from "./dom.js";
import { brief, millis } from "./numbers.js";
import { Painter } from "./paint.js";

const [LEFT, TOP, BOTTOM] = [46, 8, 18];
/** Readings further apart than this are not joined: nobody was looking, or no node answered. */
const GAP_MS = 5000;
const [latency, writes] = ["#latency", "#writes"].map((id) => new Painter($(id)));

export function drawCharts(history) {
  drawLatency(history);
  drawWrites(history);
  const key = ({ field, title, colour }) => {
    const now = history.at(-1)[field];
    const figures = now
      ? [h("b", millis(now.p50)), h("span.muted", `, p99 ${millis(now.p99)}`)]
      : "–";
    return h("span", h(`span.${colour}`, `${title} `), figures);
  };
  update($("#latency-key"), LATENCIES.map(key));
}

/** The median as a line, and a band from there to the 99th percentile. */
function drawLatency(history) {
  const ticks = [1, 10, 100, 1000].map((ms) => [ms, ms < 1000 ? `${ms} ms` : "1 s"]);
  const place = drawFrame(latency, history, (ms) => Math.log10(ms) / 3, ticks);
  const note = "The band reaches p99. Visitors write from outside the leader's zone.";
  const middle = { x: (LEFT + latency.width) / 2, y: latency.height - 6 };
  if (latency.width > 480) latency.text(note, middle, { size: 10 });
  for (const { field, colour } of LATENCIES) {
    for (const run of runs(history.filter((reading) => reading[field]))) {
      const points = (quantile) => run.map((reading) => place(reading, reading[field][quantile]));
      latency.line([...points("p99"), ...points("p50").reverse()], { fill: colour, alpha: 0.11 });
      latency.line(points("p50"), { stroke: colour, width: 2 });
    }
  }
}

function drawWrites(history) {
  const most = Math.max(10, ...history.map((reading) => reading.writes));
  const unit = 10 ** Math.floor(Math.log10(most));
  const top = unit * [2, 4, 6, 8, 10].find((factor) => unit * factor >= most);
  const ticks = [0, top / 2, top].map((value) => [value, brief(value)]);
  const place = drawFrame(writes, history, (value) => value / top, ticks);
  for (const run of runs(history)) {
    const points = run.map((reading) => place(reading, reading.writes));
    writes.line([place(run[0], 0), ...points, place(run.at(-1), 0)], { fill: "load", alpha: 0.18 });
    writes.line(points, { stroke: "load", width: 2 });
  }
}

/** Draws the axes and marks when nodes were down. Returns where a reading's value goes. */
function drawFrame(painter, history, scale, ticks) {
  painter.clear();
  const [now, right, floor] = [history.at(-1).at, painter.width, painter.height - BOTTOM];
  // A page that has just been opened has little to show, and shows it larger.
  const spanMs = Math.min(HISTORY_MS, Math.max(30_000, now - history[0].at));
  const x = (at) => right - ((right - LEFT) * (now - at)) / spanMs;
  const y = (value) => floor - (floor - TOP) * Math.max(0, Math.min(1, scale(value)));
  for (const [value, label] of ticks) {
    painter.line(
      [LEFT, right].map((x) => ({ x, y: y(value) })),
      { stroke: "line" },
    );
    painter.text(label, { x: LEFT - 6, y: y(value) }, { size: 10, align: "right" });
  }
  const span = `${Math.round(spanMs / 1000)} s ago`;
  painter.text(span, { x: LEFT, y: floor + 12 }, { size: 10, align: "left" });
  painter.text("now", { x: right, y: floor + 12 }, { size: 10, align: "right" });
  history.slice(1).forEach((reading, index) => {
    const ends = [history[index], reading].map(({ at }) => ({ x: x(at), y: floor + 2 }));
    if (reading.down) painter.line(ends, { stroke: "down", width: 3 });
  });
  return (reading, value) => ({ x: x(reading.at), y: y(value) });
}

function runs(readings) {
  const all = [];
  for (const reading of readings) {
    if (reading.at - all.at(-1)?.at(-1).at < GAP_MS) all.at(-1).push(reading);
    else all.push([reading]);
  }
  return all;
}
