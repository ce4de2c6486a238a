// A canvas with the few shapes that the map and the charts are made of.

import { along } from "./layout.js";

const style = getComputedStyle(document.documentElement);
const colours = new Map();

function colour(name) {
  if (!colours.has(name)) colours.set(name, style.getPropertyValue(`--${name}`));
  return colours.get(name);
}

/** Colours are given by their names in the style sheet, and lengths in CSS pixels. */
export class Painter {
  constructor(canvas) {
    this.canvas = canvas;
    this.context = canvas.getContext("2d");
  }

  clear(width = this.canvas.clientWidth, height = this.canvas.clientHeight) {
    const { canvas, context } = this;
    const [across, down] = [width, height].map((length) => Math.round(length * devicePixelRatio));
    if (canvas.width !== across || canvas.height !== down) {
      [canvas.width, canvas.height] = [across, down];
    }
    Object.assign(this, { width, height });
    context.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    context.clearRect(0, 0, width, height);
  }

  /** Fills and strokes the present path. */
  #finish({ fill, stroke, width = 1, alpha = 1, dash = [], glow = 0 }) {
    const { context } = this;
    Object.assign(context, { globalAlpha: alpha, lineWidth: width, lineJoin: "round" });
    context.shadowBlur = glow;
    context.shadowColor = glow ? colour(fill ?? stroke) : "transparent";
    if (fill) {
      context.fillStyle = colour(fill);
      context.fill();
    }
    if (stroke) {
      context.strokeStyle = colour(stroke);
      context.setLineDash(dash);
      context.stroke();
    }
  }

  /** `from` and `to` are in turns, clockwise from the top. */
  circle({ x, y }, radius, look, from = 0, to = 1) {
    this.context.beginPath();
    this.context.arc(x, y, radius, 2 * Math.PI * (from - 0.25), 2 * Math.PI * (to - 0.25));
    this.#finish(look);
  }

  line(points, look) {
    this.context.beginPath();
    for (const { x, y } of points) this.context.lineTo(x, y);
    this.#finish(look);
  }

  diamond({ x, y }, size, look) {
    const corners = [
      [0, -1],
      [1, 0],
      [0, 1],
      [-1, 0],
      [0, -1],
    ];
    this.line(
      corners.map(([i, j]) => ({ x: x + i * size, y: y + j * size })),
      look,
    );
  }

  arc(a, b, look, from = 0, to = 1) {
    const steps = Math.ceil(24 * (to - from)) + 1;
    const point = (_, step) => along(a, b, from + ((to - from) * step) / steps, look.bend);
    this.line(Array.from({ length: steps + 1 }, point), look);
  }

  /** The fading tail behind something that has come `share` of the way. */
  trail(a, b, share, stroke, alpha = 1) {
    for (let piece = 1; piece <= 4; piece++) {
      const look = { stroke, width: 3 - piece / 2, alpha: 0.28 * alpha };
      this.arc(a, b, look, Math.max(0, share - 0.1 * piece), share);
    }
  }

  /** `halo` sets it off from whatever is behind. */
  text(text, { x, y }, { fill = "muted", size = 11, weight = 400, align = "center", halo }) {
    const { context } = this;
    Object.assign(context, { globalAlpha: 1, textAlign: align, textBaseline: "middle" });
    Object.assign(context, { shadowBlur: 0, fillStyle: colour(fill) });
    context.font = `${weight} ${size}px ${style.fontFamily}`;
    if (halo) {
      Object.assign(context, { strokeStyle: colour("night"), lineWidth: 4 }).setLineDash([]);
      context.strokeText(text, x, y);
    }
    context.fillText(text, x, y);
  }

  /** Text on a plate of its own. */
  tag(text, at, colour) {
    const look = { fill: colour, size: 11.5, weight: 600 };
    this.context.font = `${look.weight} ${look.size}px ${style.fontFamily}`;
    const width = this.context.measureText(text).width + 16;
    const x = Math.max(width / 2 + 2, Math.min(this.width - width / 2 - 2, at.x));
    this.context.beginPath();
    this.context.roundRect(x - width / 2, at.y - 10, width, 20, 10);
    this.#finish({ fill: "night", stroke: colour });
    this.text(text, { x, y: at.y + 0.5 }, look);
  }

  copy(other) {
    Object.assign(this.context, { globalAlpha: 1, shadowBlur: 0 });
    this.context.drawImage(other.canvas, 0, 0, this.width, this.height);
  }
}

export const ease = (share) => (1 - Math.cos(Math.PI * Math.max(0, Math.min(1, share)))) / 2;
