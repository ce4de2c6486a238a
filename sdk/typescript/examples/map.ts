// The code of docs/using/maps.md. It needs a running demo, and the keyspace that the guide creates.

import { type Snapshot, connectFromEnv } from "@edgeward/client";

type Point = readonly [latitude: number, longitude: number];

const RADIUS_M = 300;
const METRES_PER_DEGREE = 111_195;
/** The height and width of a geohash of six letters, in degrees. In Paris that is 610 by 800 m. */
const CELL: Point = [180 / 2 ** 15, 360 / 2 ** 15];

const shrink = (latitude: number) => Math.cos((latitude * Math.PI) / 180);

function cellOf([latitude, longitude]: Point): string {
  const row = Math.floor((latitude + 90) / CELL[0]);
  const column = Math.floor((longitude + 180) / CELL[1]);
  let bits = 0;
  for (let at = 14; at >= 0; at--) bits = bits * 4 + ((column >> at) & 1) * 2 + ((row >> at) & 1);
  const letter = (shift: number) => "0123456789bcdefghjkmnpqrstuvwxyz"[(bits >> shift) & 31];
  return `cell/${[25, 20, 15, 10, 5, 0].map(letter).join("")}`;
}

/** The cells that the square around the circle touches. */
function cellsAround([latitude, longitude]: Point): string[] {
  const span = (middle: number, reach: number, step: number) => {
    const count = Math.ceil((2 * reach) / step);
    return Array.from({ length: count + 1 }, (_, at) => middle + reach * ((2 * at) / count - 1));
  };
  const reach = RADIUS_M / METRES_PER_DEGREE;
  const columns = span(longitude, reach / shrink(latitude), CELL[1]);
  return span(latitude, reach, CELL[0]).flatMap((row) => columns.map((it) => cellOf([row, it])));
}

function isNear(one: Point, other: Point): boolean {
  const degrees = Math.hypot(one[0] - other[0], (one[1] - other[1]) * shrink(one[0]));
  return degrees * METRES_PER_DEGREE <= RADIUS_M;
}

const client = await connectFromEnv({ site: "paris" });
const place = (name: string, at: Point) => client.partition("map", cellOf(at)).put(name, at.join());

const cells = client.mirrorMany("map", { maxAgeMs: 1000 });
const copies = new Map<string, Snapshot>();
let here: Point;

function walkTo(point: Point): void {
  here = point;
  const names = cellsAround(here);
  cells.set(names);
  for (const name of copies.keys()) if (!names.includes(name)) copies.delete(name);
}

function inSight(): string[] {
  const items = [...copies.values()].flatMap((copy) => [...copy.items.values()]);
  const at = (text: string) => text.split(",").map(Number) as [number, number];
  return items.filter((it) => isNear(here, at(it.text))).map((it) => it.key);
}

/** What happens once each thing has come into sight. */
const story = new Map<string, () => unknown>([
  ["fountain", () => place("lantern", [48.8555, 2.3545])],
  ["lantern", () => walkTo([48.8584, 2.2945])],
  ["tower", () => cells.close()],
]);
await place("tower", [48.8583, 2.2944]);

walkTo([48.8566, 2.3522]);
for await (const { partition, snapshot, error } of cells) {
  if (error) throw error;
  copies.set(partition, snapshot);
  await draw(inSight());
}
client.close();

async function draw(names: string[]): Promise<void> {
  for (const name of names.filter((it) => story.has(it))) {
    console.log(`In sight: ${names.sort().join(", ")}.`);
    await story.get(name)!();
    story.delete(name);
  }
}
