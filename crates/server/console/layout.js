// Where zones and sites go on the map.

const MARGIN = { top: 84, bottom: 48, side: 22 };
/** Smaller zones have no room for names inside them. */
export const ROOMY = 85;
/** Degrees of latitude are drawn longer than those of longitude, as suits where most people live. */
const STRETCH = 1.25 / 2;

/**
 * Gives every zone and site an `x`, `y` and `radius`. If the zones have positions, returns where
 * the whole world lies on the canvas. Otherwise they are placed by their round trips.
 */
export function arrange(zones, width, height) {
  const isGeographic = zones.every((zone) => zone.position.length === 2);
  const points = isGeographic
    ? zones.map(({ position: [x, y] }) => ({ x, y: y * STRETCH }))
    : byRoundTrips(zones);
  const room = { x: width - 2 * MARGIN.side, y: height - MARGIN.top - MARGIN.bottom };
  const inOneRow = Math.min(0.4 * room.y, room.x / (2.7 * zones.length));
  const allOver = 0.31 * Math.sqrt((room.x * room.y) / zones.length);
  const radius = Math.min(140, Math.max(inOneRow, allOver));
  const fit = (axis) => {
    const values = points.map((point) => point[axis]);
    const [least, most] = [Math.min(...values), Math.max(...values)];
    return { middle: (least + most) / 2, scale: (room[axis] - 2 * radius) / (most - least + 1e-3) };
  };
  const [across, down] = [fit("x"), fit("y")];
  const scale = Math.min(across.scale, down.scale, isGeographic ? 8 * width : Infinity);
  const left = width / 2 - across.middle * scale;
  const top = MARGIN.top + room.y / 2 - down.middle * scale;
  zones.forEach((zone, index) => {
    Object.assign(zone, { x: left + points[index].x * scale, y: top + points[index].y * scale });
    zone.radius = radius;
  });
  separate(zones, radius, width, height);
  zones.forEach(placeSites);
  return isGeographic ? { left, top, width: scale, height: scale * STRETCH } : null;
}

/** Joins every pair with a spring as long as its round trip, and lets them settle. */
function byRoundTrips(zones) {
  const points = zones.map((_, index) => polar({ x: 0, y: 0 }, index / zones.length, 80));
  for (let round = 0; round < 200; round++) {
    pairs(points, (a, b, i, j) => push(a, b, 0.1 * (zones[i].round_trips_ms[j] - distance(a, b))));
  }
  // The map is wider than it is high, so the longest way is turned to lie across it.
  let longest = { length: 0, angle: 0 };
  pairs(points, (a, b) => {
    const way = { length: distance(a, b), angle: Math.atan2(a.y - b.y, a.x - b.x) };
    if (way.length > longest.length) longest = way;
  });
  const [cos, sin] = [Math.cos(longest.angle), Math.sin(longest.angle)];
  return points.map(({ x, y }) => ({ x: 1.4 * (x * cos + y * sin), y: y * cos - x * sin }));
}

/** Pushes apart zones that overlap, with room for a label between them. */
function separate(zones, radius, width, height) {
  const clamp = (value, least, most) => Math.max(least, Math.min(most, value));
  for (let round = 0; round < 300; round++) {
    pairs(zones, (a, b) => push(a, b, 0.4 * Math.max(0, 2 * radius + 22 - distance(a, b))));
    for (const zone of zones) {
      zone.x = clamp(zone.x, MARGIN.side + radius, width - MARGIN.side - radius);
      zone.y = clamp(zone.y, MARGIN.top + radius, height - MARGIN.bottom - radius);
    }
  }
}

function placeSites(zone) {
  const { length } = zone.sites;
  const ring = zone.radius * (length === 1 ? 0 : length <= 4 ? 0.53 : 0.72);
  const radius = length <= 4 ? zone.radius * 0.21 : 0.78 * ring * Math.sin(Math.PI / length);
  zone.sites.forEach((site, index) => {
    Object.assign(site, polar(zone, index / length - 0.25, ring), { radius: Math.min(radius, 30) });
  });
}

function pairs(items, visit) {
  items.forEach((a, i) => items.slice(0, i).forEach((b, j) => visit(a, b, i, j)));
}

function push(a, b, amount) {
  // The small offsets part two points that are in the same place.
  const angle = Math.atan2(a.y - b.y + 0.01, a.x - b.x + 0.02);
  const [x, y] = [Math.cos(angle) * amount, Math.sin(angle) * amount];
  [a.x, a.y, b.x, b.y] = [a.x + x, a.y + y, b.x - x, b.y - y];
}

export const distance = (a, b) => Math.hypot(a.x - b.x, a.y - b.y);

export function polar(centre, turns, radius) {
  const angle = 2 * Math.PI * turns;
  return { x: centre.x + radius * Math.cos(angle), y: centre.y + radius * Math.sin(angle) };
}

/** A point on the arc that things follow from `a` to `b`. It bows to one side, so ways back differ. */
export function along(a, b, share, bend = 0.8) {
  const bow = bend * share * (1 - share);
  const [x, y] = [b.x - a.x, b.y - a.y];
  return { x: a.x + x * share + y * bow, y: a.y + y * share - x * bow };
}
