// What the table of cases leaves to each language: cancellation, the client's own pauses, and new
// tokens, sites and topologies.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { encode } from "./proto.js";
import { type Started, World } from "./world.js";

const failure = ({ error }: Started) => [error?.reason, error?.fate];

test("an aborted write is in doubt only if it was sent, and is not sent again", async () => {
  const [world, controller] = [await World.create(), new AbortController()];
  const options = { signal: controller.signal };
  await world.learn(3);
  world.node(3).advice.call_limit = world.node(3).connection!.received + 1;
  world.node(3).say({});
  const [sent, held] = [
    world.start("a", "put", "p", options),
    world.start("b", "put", "p", options),
  ];
  await world.run(5);
  controller.abort("the player left");
  const late = world.start("c", "put", "p", options);
  world.node(3).advice.call_limit = 100;
  await world.run(2000);
  assert.deepEqual([sent, held, late].map(failure), [
    ["aborted", "unknown"],
    ["aborted", "retry"],
    ["aborted", "retry"],
  ]);
  assert.match(
    sent.error!.requestId!,
    /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/,
  );
  assert.equal(sent.error!.cause, "the player left");
  assert.deepEqual(
    world.untaken.map(({ name }) => name),
    ["a"],
  );
});

test("a quiet watch costs few pings, and still leaves a silent node", async () => {
  const world = await World.create();
  await world.learn(3);
  world.start("a", "watch", "p", { timeoutMs: 60_000 });
  await world.run(15_000);
  for (const node of world.nodes.values()) node.pings = 0;
  await world.run(20_000);
  assert.deepEqual([world.node(3).pings, world.node(0).pings], [4, 1]);
  world.node(3).silent = true;
  await world.run(5300);
  assert.equal(world.take("a").length, 2);
});

test("any number of calls put one listener on their signal", async () => {
  const [world, { signal }] = [await World.create(), new AbortController()];
  for (let count = 0; count < 50; count++) world.start("a", "get", "p", { signal });
  assert.equal(getEventListeners(signal, "abort").length, 1);
});

test("closing fails every call, and leaves no timer or socket", async () => {
  const world = await World.create();
  const calls = [world.start("a"), world.start("b", "get")];
  await world.run(2);
  world.client.close();
  world.client.setToken("too late");
  calls.push(world.start("c"));
  await world.run(1);
  assert.deepEqual(calls.map(failure), [
    ["closed", "unknown"],
    ["closed", "refused"],
    ["closed", "refused"],
  ]);
  assert.deepEqual([world.timerCount, world.openStreams], [0, []]);
});

test("the client's own pause is not held against a node, or against a call", async () => {
  const world = await World.create();
  await world.learn(3);
  const call = world.start("a", "put", "p", { timeoutMs: 1000 });
  world.node(3).silent = true;
  await world.run(12);
  world.freeze(60_000);
  await world.run(1);
  world.node(3).silent = false;
  world.reply("a", { write: {} }, 1);
  await world.run(1);
  assert.deepEqual([call.state, world.client.stats.silences], ["succeeded", 0]);
});

test("calls wait while the socket is not taking bytes", async () => {
  const world = await World.create();
  await world.learn(3);
  world.node(3).connection!.bufferedAmount = 1 << 20;
  world.start("a");
  await world.run(50);
  assert.equal(world.take("a").length, 0);
  world.node(3).connection!.bufferedAmount = 0;
  await world.run(5);
  assert.equal(world.take("a").length, 1);
});

test("a call beyond the client's limit fails at once", async () => {
  const world = await World.create(1, { maxCalls: 1 });
  const calls = [world.start("a"), world.start("b")];
  await world.run(1);
  assert.deepEqual([calls[0]!.state, failure(calls[1]!)], ["pending", ["overloaded", "retry"]]);
});

test("a call carries on through a new token and a new site", async () => {
  const world = await World.create();
  const call = world.start("a");
  await world.run(2);
  world.client.setToken("second");
  assert.throws(() => world.client.setSite("nowhere"), { reason: "no_such_site" });
  world.client.setSite("s3");
  await world.run(5);
  assert.deepEqual(world.openStreams, [4, 5, 6, 7]);
  assert.deepEqual(world.node(6).connection!.hello, { token: "second", site: "s3" });
  world.reply("a", { write: {} });
  await world.run(1);
  assert.deepEqual([call.state, call.attempts.length], ["succeeded", 2]);
});

test("a site of which no stream has told can be had by trying again", async () => {
  const world = await World.create();
  world.topology.zones[0]!.sites.push({ name: "annex", nodes: [] });
  world.topology.catalog_version++;
  await world.run(2000);
  assert.throws(() => world.client.setSite("annex"), { reason: "no_such_site", fate: "retry" });
  await world.run(600);
  world.client.setSite("annex");
  assert.equal(world.client.site, "annex");
});

test("calls fail with a stream's refusal once no node is usable", async () => {
  const world = await World.create();
  const call = world.start("a", "get");
  for (const id of world.openStreams) {
    world.node(id).say({ error: { reason: "REASON_TOKEN_EXPIRED", fate: "FATE_REFUSED" } });
  }
  await world.run(1);
  assert.deepEqual(failure(call), ["token_expired", "refused"]);
});

test("a newer catalog brings new nodes, and ends the streams of removed ones", async () => {
  const world = await World.create();
  await world.learn(3);
  const call = world.start("a", "move");
  world.topology.catalog_version = world.node(0).advice.catalog_version = 2;
  world.topology.zones[0]!.sites[1]!.nodes = [2, 12];
  world.node(0).say({});
  await world.run(600);
  assert.deepEqual(world.openStreams, [0, 1, 2, 12]);
  assert.deepEqual(
    call.attempts.map(({ node }) => node === 3),
    [true, false],
  );
});

test("a removed node is not asked for the topology, though it was a seed", async () => {
  const world = await World.create(1, { addresses: ["https://n3", "https://balancer"] });
  world.topology.catalog_version = world.node(0).advice.catalog_version = 2;
  world.topology.zones[0]!.sites[1]!.nodes = [2, 12];
  world.node(3).advice.catalog_version = 3;
  world.node(3).say({});
  await world.run(600);
  const asked = (world.askedInVain = new Set<string>());
  await world.run(2000);
  assert.deepEqual([asked.has("balancer"), asked.has("n3")], [true, false]);
});

test("a message that is no batch ends its stream, and nothing else", async () => {
  const world = await World.create();
  await world.learn(3);
  const call = world.start("a");
  await world.run(2);
  world.node(3).connection!.listeners.onMessage(Uint8Array.of(0x0a, 0x7f));
  await world.run(2);
  assert.deepEqual([call.attempts.length, world.openStreams], [2, [0, 1, 2]]);
});

test("text that is not Unicode is refused, and never sent", async () => {
  const world = await World.create();
  const [bad, ada] = ["\udc80", world.client.partition("local", "ada")];
  const calls = [
    () => ada.moveTo(bad),
    () => ada.pin(bad),
    () => ada.create(bad),
    () => world.client.partition(bad, "ada").get("gold"),
  ];
  const reasons: string[] = [];
  for (const call of calls) call().catch((error) => reasons.push(`${error.reason} ${error.fate}`));
  await world.run(5);
  assert.deepEqual(reasons, Array(calls.length).fill("malformed refused"));
  assert.equal(world.client.stats.calls, 0);
});

test("streams that are ended over one call do not end the calls that wait", async () => {
  const world = await World.create();
  const nodes = [0, 1, 2, 3].map((id) => world.node(id));
  const watch = world.start("a", "watch");
  await world.run(5);
  for (const node of nodes)
    node.say({ error: { reason: "REASON_MALFORMED", fate: "FATE_REFUSED" } });
  await world.run(100);
  assert.equal(watch.state, "pending");
});

test("a batch that comes slowly and in parts is joined, and its call is sent only once", async () => {
  const world = await World.create();
  await world.learn(3);
  const [node, get] = [world.node(3), world.start("a", "get", "p", { timeoutMs: 9000 })];
  await world.run(2);
  const replies = [{ tag: get.attempts[0]!.tag, get: { item: { value: new Uint8Array(100) } } }];
  const batch = encode("ReplyBatch", { ...node.advice, replies });
  node.silent = true;
  for (let at = 0; at < batch.length; at++) {
    const field = at < batch.length - 1 ? "part" : "last_part";
    node.connection!.listeners.onMessage(
      encode("ReplyBatch", { [field]: batch.slice(at, at + 1) }),
    );
    await world.run(40);
  }
  assert.deepEqual([get.state, get.attempts.length], ["succeeded", 1]);
});
