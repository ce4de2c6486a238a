// The game of `edgeward demo`. The page talks to the nodes directly, with a token that lets it write
// only its own `input/`. Its referee is crates/cli/src/commands/demo/game.rs.

import { type Item, connect } from "@edgeward/client";

/** In hundredths of the map. */
type Place = { x: number; y: number };

const $ = (id: string) => document.getElementById(id)!;
const sleep = (ms: number) => new Promise((wake) => setTimeout(wake, ms));
const distance = (a: Place, b: Place) => Math.hypot(a.x - b.x, (a.y - b.y) / 2);
const placeIn = (item: Item): Place => JSON.parse(item.text);
const complain = (error: Error) => void ($("trouble").textContent = error.message);
addEventListener("unhandledrejection", ({ reason }) => complain(reason));
addEventListener("error", ({ error }) => complain(error));

/** The demo stands in for a login service, and also kills nodes. */
async function askDemo(path: string) {
  const headers = { authorization: `Bearer ${location.hash.split("=")[1]}` };
  const answer = await (await fetch(path, { method: "POST", headers })).json();
  if (answer.error) throw new Error(answer.error.message);
  return answer;
}

const { name, token, addresses } = await askDemo("/game/join");
const client = await connect({ addresses, token, site: "paris" });
const world = client.partition("local", "game/world");
const partitionOf = (player: string) => client.partition("local", `game/player/${player}`);
const own = partitionOf(name);

const cities = [...document.querySelectorAll("section")];
const me = { x: 5, y: 20 + Math.random() * 60 };
let goal = { ...me };
let onMap: ReadonlyMap<string, Item> = new Map();
let carried: string[] = [];
let leader: number | undefined;

/** Only the referee can move a lantern, so a player asks. Of two who ask at once, one gets it. */
const askToHand = (lantern: string, receiver: string) => own.put(`input/${lantern}`, receiver);

function walk() {
  const share = Math.min(1, 0.9 / distance(me, goal));
  me.x += (goal.x - me.x) * share;
  me.y += (goal.y - me.y) * share;
  draw(name, "player me", me).textContent = name;
  client.setSite(cities[Math.min(2, Math.floor((me.x / 100) * 3))]!.dataset.site!);
}

async function save() {
  const began = performance.now();
  ({ leader } = await own.put("input/position", JSON.stringify(me), { ttlMs: 10_000 }));
  const node = client.topology.nodes.get(leader ?? -1);
  $("latency").textContent = `${(performance.now() - began).toFixed(0)} ms`;
  $("leader").textContent = `n${leader} in ${node?.site}`;
  $("trouble").textContent = "";
  for (const city of cities) {
    city.classList.toggle("leads", node?.zone.endsWith(city.dataset.site!) === true);
  }
  for (const lantern of onMap.values()) {
    if (distance(me, placeIn(lantern)) < 2) await askToHand(lantern.key, name);
  }
}

async function showLanterns() {
  for await (const { items } of world.mirror({ prefix: "lantern/" })) {
    for (const key of onMap.keys()) if (!items.has(key)) erase(key);
    for (const [key, lantern] of items) draw(key, "lantern", placeIn(lantern));
    onMap = items;
  }
}

async function showInventory() {
  for await (const { items } of own.mirror({ prefix: "lantern/" })) {
    carried = [...items.keys()];
    $("lanterns").textContent = String(carried.length);
  }
}

async function showPlayers() {
  const followed = new Set([name]);
  for await (const { items } of world.mirror({ prefix: "player/" })) {
    for (const key of items.keys()) {
      const player = key.slice("player/".length);
      if (followed.has(player)) continue;
      followed.add(player);
      void follow(player).finally(() => followed.delete(player));
    }
  }
}

/** Shows another player until their position expires. */
async function follow(player: string) {
  for await (const { items } of partitionOf(player).mirror({ prefix: "input/position" })) {
    const position = items.get("input/position");
    if (!position) return erase(player);
    const figure = draw(player, "player", placeIn(position));
    figure.textContent = player;
    figure.onclick = (click) => {
      click.stopPropagation();
      if (carried[0]) void askToHand(carried[0], player);
    };
  }
}

function draw(id: string, className: string, { x, y }: Place): HTMLElement {
  const figure = $(id) ?? $("map").appendChild(document.createElement("div"));
  Object.assign(figure.style, { left: `${x}%`, top: `${y}%` });
  return Object.assign(figure, { id, className });
}

function erase(id: string) {
  document.getElementById(id)?.remove();
}

$("map").onclick = ({ clientX, clientY }) => {
  const { left, top, width, height } = $("map").getBoundingClientRect();
  goal = { x: ((clientX - left) / width) * 100, y: ((clientY - top) / height) * 100 };
};
$("kill").onclick = () => askDemo(`/demo/kill/node/${leader}`);
$("again").setAttribute("href", location.href);

setInterval(walk, 30);
for (const show of [showLanterns, showInventory, showPlayers]) void show();
// The SDK rides out moves and dead nodes. Only a longer outage shows as an error here.
while (true) await Promise.all([save().catch(complain), sleep(100)]);
