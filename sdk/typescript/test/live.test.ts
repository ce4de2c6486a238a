// Every call of the SDK against a real demo. The conformance suite adds the faults.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import * as edgeward from "../src/node.js";
import {
  absent,
  add,
  connect,
  exists,
  get,
  integerIs,
  max,
  put,
  remove,
  removeRange,
  valueIs,
  versionIs,
} from "../src/node.js";

const BINARY = process.env.EDGEWARD ?? "../../target/debug/edgeward";
const folder = mkdtempSync(join(tmpdir(), "edgeward-typescript-"));
const env = { ...process.env, XDG_STATE_HOME: folder };
// An address of its own keeps its ports clear of any other cluster's.
const host = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
const demo = spawn(BINARY, ["demo", "--players", "0", "--host", host, "--keep", folder], {
  env,
  stdio: ["ignore", "pipe", "inherit"],
});

let options: edgeward.ConnectOptions;
let client: edgeward.Client;
const local = (name: edgeward.Bytes) => client.partition("local", name);

function createToken(...scope: string[]): string {
  const args = ["token", "create", "test", "--keyspace", "local", ...scope];
  return execFileSync(BINARY, args, { env, encoding: "utf8", stdio: "pipe" }).trim();
}

async function keysOf(items: AsyncIterable<edgeward.Item>): Promise<string[]> {
  const keys = [];
  for await (const { key } of items) keys.push(key);
  return keys;
}

async function next<Value>(values: AsyncIterator<Value, void>): Promise<Value> {
  return (await values.next()).value!;
}

before(async () => {
  for await (const line of createInterface(demo.stdout)) if (line.startsWith("Ready")) break;
  demo.stdout.resume();
  const ca = readFileSync(join(folder, "secrets/ca.pem"));
  // Only a test that is going to fail waits this long.
  options = {
    addresses: [`${host}:7700`],
    token: createToken("--access", "write"),
    ca,
    site: "paris",
    timeoutMs: 60_000,
  };
  client = await connect(options);
});

after(async () => {
  client?.close();
  demo.kill();
  await once(demo, "exit");
  rmSync(folder, { recursive: true });
});

test("keys are put, read, added to and deleted, whatever their bytes", async () => {
  const [ada, odd] = [local(Uint8Array.of(0xff, 1)), Uint8Array.of(0, 0xc3, 0xfe)];
  assert.equal(await ada.get("gold"), undefined);
  assert.equal((await ada.put(odd, odd)).version, 1n);
  const [key] = await keysOf(ada.scan());
  assert.deepEqual((await ada.get(key!))?.value, odd);
  assert.equal(await ada.add("gold", 2n ** 62n + 1n), 2n ** 62n + 1n);
  assert.equal((await ada.get("gold"))?.integer, 2n ** 62n + 1n);
  assert.deepEqual([await ada.delete("gold"), await ada.delete("gold")], [true, false]);
  await ada.put("large", "é".repeat(400_000));
  assert.equal((await ada.get("large"))?.text, "é".repeat(400_000));
  await assert.rejects(ada.add("large", 1), {
    name: "EdgewardError",
    reason: "not_an_integer",
    fate: "refused",
  });
});

test("each action gives its own type of result", async () => {
  const { results } = await local("actions").transact([
    put("a/1", "x"),
    put("a/2", "y"),
    put("a/3", "z", { ttlMs: 600_000 }),
    add("gold", -5),
    max("best", 7),
    max("best", 3),
    remove("none"),
    get("none"),
    removeRange({ prefix: "a/", start: "a/1", end: "a/3", limit: 1 }),
    get("a/3"),
  ]);
  const sum: bigint = results[3];
  assert.deepEqual(
    [sum, ...results.slice(4, -1)],
    [
      -5n,
      { value: 7n, raised: true },
      { value: 7n, raised: false },
      false,
      undefined,
      { count: 1, more: true },
    ],
  );
  assert(results[9]!.expiresAt! > new Date());
});

test("each condition and comparison holds when it should", async () => {
  const partition = local("conditions");
  const { version } = await partition.put("n", "5");
  const holds = async (condition: edgeward.Condition) => {
    const written = await partition.transact([get("n")], { when: [exists("n"), condition] });
    assert(written.applied || written.failedCondition === 1);
    return written.applied;
  };
  const table = {
    "==": [0, 1, 0],
    "!=": [1, 0, 1],
    "<": [0, 0, 1],
    "<=": [0, 1, 1],
    ">": [1, 0, 0],
    ">=": [1, 1, 0],
  };
  for (const [is, expected] of Object.entries(table) as [edgeward.Comparison, number[]][]) {
    for (const [at, n] of [4, 5, 6].entries()) {
      const conditions = [
        integerIs("n", is, n),
        valueIs("n", is, `${n}`),
        versionIs("n", is, version + BigInt(n - 5)),
      ];
      assert.deepEqual(await Promise.all(conditions.map(holds)), Array(3).fill(expected[at] === 1));
    }
  }
  assert.deepEqual(await Promise.all([absent("n"), absent("m"), exists("m")].map(holds)), [
    false,
    true,
    false,
  ]);
});

test("ranges are scanned both ways across pages, counted and snapshotted", async () => {
  const partition = local("ranges");
  const keys = Array.from({ length: 2500 }, (_, at) => `k/${String(at).padStart(4, "0")}`);
  for (let at = 0; at < keys.length; at += 100) {
    await partition.transact([
      put("other", ""),
      ...keys.slice(at, at + 100).map((key) => put(key, "")),
    ]);
  }
  const prefix = "k/";
  assert.deepEqual(await keysOf(partition.scan({ prefix })), keys);
  assert.deepEqual(
    await keysOf(partition.scan({ prefix, reverse: true, limit: 1500 })),
    keys.toReversed().slice(0, 1500),
  );
  assert.deepEqual(
    await keysOf(partition.scan({ start: keys[7], end: keys[9] })),
    keys.slice(7, 9),
  );
  assert.equal(await partition.count({ prefix, start: keys[10], end: keys[2010] }), 2000);

  // Each write changes the first and the last page together.
  let isWriting = true;
  const write = async () => {
    for (let n = 0; isWriting; n++)
      await partition.transact([put(keys[0]!, `${n}`), put(keys.at(-1)!, `${n}`)]);
  };
  const writing = Promise.all([write(), write(), write()]);
  for (let round = 0; round < 5; round++) {
    const { items } = await partition.snapshot({ prefix });
    assert.deepEqual(
      [items.size, items.get(keys[0]!)?.text],
      [2500, items.get(keys.at(-1)!)?.text],
    );
  }
  isWriting = false;
  await writing;
});

test("a write that is repeated with its ID applies once, and can be asked about", async () => {
  const [partition, requestId] = [local("once"), client.newRequestId()];
  await partition.put("text", "x");
  assert.equal(await partition.outcome(requestId), undefined);
  assert.deepEqual(
    [await partition.add("n", 1, { requestId }), await partition.add("n", 1, { requestId })],
    [1n, 1n],
  );
  assert.deepEqual(await partition.outcome(requestId).then((it) => it?.applied && it.results), [
    1n,
  ]);
  const rejected = { requestId: client.newRequestId() };
  await assert.rejects(partition.add("text", 1, rejected));
  const outcome = await partition.outcome(rejected.requestId);
  assert.equal(outcome && "rejection" in outcome && outcome.rejection.reason, "not_an_integer");
});

test("a limit of zero, or a time to live of null, is refused and removes nothing", async () => {
  const [partition, nothing] = [local("board"), JSON.parse("null")];
  await partition.put("rank/1", "ada");
  for (const limit of [0, nothing]) {
    await assert.rejects(partition.transact([removeRange({ prefix: "rank/", limit })]), RangeError);
  }
  for (const ttlMs of [nothing, -0.5]) {
    await assert.rejects(partition.put("rank/1", "bob", { ttlMs }), RangeError);
    await assert.rejects(partition.transact([put("rank/1", "bob", { ttlMs })]), RangeError);
  }
  assert.equal((await partition.get("rank/1"))?.text, "ada");
});

test("a range or an option is not lost for being a getter, and a prefix alone is no range", async () => {
  class Bag {
    get prefix() {
      return "bag/";
    }
    get as() {
      return "gift";
    }
  }
  const [ada, bob] = [local("classy"), local("gifted")];
  await ada.transact([put("bag/hat", "red"), put("gold", "5"), put("sword", "+2")]);
  assert.deepEqual([...(await ada.snapshot(new Bag())).items.keys()], ["bag/hat"]);
  assert.deepEqual(await keysOf(ada.scan(new Bag())), ["bag/hat"]);
  await ada.transfer("sword", bob, new Bag());
  assert.deepEqual(await keysOf(bob.scan()), ["gift"]);
  await ada.transact([removeRange(new Bag())]);
  for (const range of ["bag/", edgeward.toBytes("bag/"), ["bag/", "bag0"], null, undefined]) {
    assert.throws(() => removeRange(range as never), TypeError);
  }
  assert.deepEqual(await keysOf(ada.scan()), ["gold"]);
});

test("a prefix or a site that is missing removes no key and no pin", async () => {
  const [partition, missing] = [local("unset"), undefined as never];
  await partition.put("gold", "5");
  const { site } = await partition.pin((await partition.locate()).site);
  for (const range of [{ prefix: missing }, { end: missing }, Promise.resolve({ prefix: "a" })]) {
    assert.throws(() => removeRange(range as never), TypeError);
  }
  await assert.rejects(partition.pin(missing), TypeError);
  assert.equal((await partition.locate()).pinned, site);
  await partition.transact([removeRange({ prefix: "bag/", start: missing })]);
  assert.deepEqual(await keysOf(partition.scan()), ["gold"]);
  await partition.transact([removeRange({})]);
  assert.deepEqual(await keysOf(partition.scan()), []);
});

test("a call of several steps has copied its arrays by the time that it returns", async () => {
  const [ada, bob] = [local("careless"), local("careful")];
  await ada.transact([put("a/sword", "+2"), put("b/secret", "x")]);
  const reusing = <Result>(call: (buffer: Uint8Array) => Result) => {
    const buffer = edgeward.toBytes("a/");
    const result = call(buffer);
    buffer.set(edgeward.toBytes("b"));
    return result;
  };
  const { items } = await reusing((prefix) => ada.snapshot({ prefix }));
  assert.deepEqual([...items.keys()], ["a/sword"]);
  assert.deepEqual(await keysOf(reusing((prefix) => ada.scan({ prefix }))), ["a/sword"]);
  await reusing((as) => ada.transfer("a/sword", bob, { as }));
  assert.deepEqual(await keysOf(bob.scan()), ["a/"]);
});

test("a clock that is ahead fails a write, and `now` mends that", async (t) => {
  let aheadMs = 600_000;
  const device = await connect({ ...options, now: () => Date.now() + aheadMs });
  t.after(() => device.close());
  const partition = device.partition("local", "clock");
  await partition.create();
  await assert.rejects(partition.add("n", 1), { reason: "request_id_from_future" });
  aheadMs = 0;
  assert.equal(await partition.add("n", 1), 1n);
});

test("mirrors follow a changing set of partitions, and a refusal ends only one", async () => {
  const mirrors = client.mirrorMany("local", { prefix: "a" });
  const news = mirrors[Symbol.asyncIterator]();
  const told = async (...names: string[]) => {
    mirrors.set(names);
    const { partition, snapshot, error } = await next(news);
    return `${partition} ${snapshot?.items.size ?? error!.reason}`;
  };
  await local("cell/1").put("a1", "");
  assert.equal(await told("cell/1"), "cell/1 1");
  assert.equal(await told("cell/1", "cell/2"), "cell/2 0");
  assert.equal(await told("cell/1", "cell/2", ""), " bad_name");
  await local("cell/1").put("a2", "");
  await local("cell/2").put("b", "");
  await local("cell/2").put("a", "");
  assert.equal(await told("cell/2"), "cell/2 1");
  assert.equal(await told("cell/1", "cell/2"), "cell/1 2");
  const waiting = news.next();
  mirrors.close();
  assert((await waiting).done);
});

test("a watch and a mirror see puts, expiries and the partition's end, until aborted", async () => {
  const [partition, controller] = [local("watched"), new AbortController()];
  const { signal } = controller;
  await partition.put("w/old", "1");
  const mirror = partition.mirror({ prefix: "w/", signal });
  const first = await next(mirror);
  const changes = partition.watch({ prefix: "w/", after: first.version, signal });
  await partition.put("unwatched", "");
  const { version } = await partition.put("w/shield", "on", { ttlMs: 50 });
  const [edit] = (await next(changes)).edits;
  assert(edit?.kind === "put" && edit.item.expiresAt);
  assert.deepEqual([edit.key, edit.item.text, edit.item.version], ["w/shield", "on", version]);
  assert.deepEqual((await next(changes)).edits, [
    { kind: "deleted", key: "w/shield", expired: true },
  ]);
  await partition.expireIn(60_000);
  await partition.expireIn(null);
  await partition.expireIn(50);
  assert.deepEqual((await next(changes)).edits, [{ kind: "partition_deleted", expired: true }]);
  while ((await next(mirror)).items.size > 0);
  assert.deepEqual([...first.items.keys()], ["w/old"]);
  const waiting = [changes.next(), mirror.next()];
  controller.abort();
  await Promise.all(waiting.map((it) => assert.rejects(it, { reason: "aborted" })));
});

test("a partition is created, moved and pinned, and a trace shows the way to it", async () => {
  const partition = local("placed");
  assert.equal((await partition.create("boston")).zone, "greater-boston");
  assert.equal((await partition.moveTo("vitry")).site, "vitry");
  const { pinned, leader } = await partition.pin("seattle");
  assert.deepEqual([pinned, client.topology.nodes.get(leader)?.site], ["seattle", "seattle"]);
  await assert.rejects(partition.moveTo("paris"), { reason: "pinned" });
  let trace: edgeward.Trace | undefined;
  await partition.put("k", "v", { onTrace: (given) => (trace = given) });
  // The demo's zones are 140 ms apart.
  assert(
    Object.values(trace!.stages).reduce((sum, ms) => sum + ms) > 130 && trace!.stages.link! > 0,
  );
  await partition.unpin();
  const location = await partition.locate();
  assert(location.pinned === undefined && location.bytes > 0);
});

test("an issued name is the same for a repeat from another zone, until it finishes", async (t) => {
  const again = {
    lifetimeMs: 600_000,
    prefix: "duel/",
    requestId: client.newRequestId(),
    birthZone: client.zone,
  };
  const { partition, results, endsAt } = await client.issue("local", [add("turn", 1)], again);
  assert(partition.name.startsWith("duel/") && results[0] === 1n && endsAt > new Date());
  const far = await connect({ ...options, site: "boston" });
  t.after(() => far.close());
  const repeated = await far.issue("local", [add("turn", 1)], again);
  assert.deepEqual([repeated.partition.name, repeated.results], [partition.name, [1n]]);

  const ada = local("duellist");
  await ada.put("sword", "sharp");
  const transfer = await ada.beginTransfer((await ada.get("sword"))!, partition);
  await partition.destroy();
  await assert.rejects(partition.get("turn"), { reason: "finished" });
  await assert.rejects(transfer.finish(), { reason: "destination_finished" });
  assert.deepEqual(await keysOf(ada.scan()), ["sword", `~transfer/done/${transfer.id}`]);
});

test("a trade changes all its partitions or none", async () => {
  const [ada, bob] = [local("payer"), local("payee")];
  await ada.put("gold", "30");
  const payment = [
    { in: bob, when: [absent("banned")], do: [add("gold", 30)] },
    { in: ada, when: [exists("gold")], do: [remove("gold")] },
  ];
  const [first, second] = [await client.trade(payment), await client.trade(payment)];
  assert.deepEqual(first.applied && first.results, [30n, true]);
  assert.equal(!second.applied && second.failedCondition, 1);
  assert.equal(await bob.add("gold", 0), 30n);
});

test("a transfer says where the item is when it cannot finish", async () => {
  const [ada, bob] = [local("giver"), local("taker")];
  const fails = (transfer: Promise<unknown>, reason: string) =>
    assert.rejects(transfer, { name: "TransferError", reason });
  await Promise.all([ada.put("sword", "sharp"), bob.put("shield", "")]);
  await fails(ada.transfer("none", bob), "missing");
  await fails(ada.transfer("sword", bob, { as: "shield" }), "occupied");
  await fails(ada.transfer("sword", client.partition("regional", "taker")), "not_begun");
  const stale = (await ada.get("sword"))!;
  await ada.put("sword", "blunt");
  await fails(ada.beginTransfer(stale, bob), "missing");

  await ada.beginTransfer((await ada.get("sword"))!, bob);
  await bob.put("sword", "his own");
  const [transfer] = await ada.unfinishedTransfers();
  await fails(transfer!.finish(), "blocked");
  await transfer!.finish({ as: "spare" });
  await transfer!.finish({ as: "double" });
  assert.deepEqual(
    [await keysOf(ada.scan()), await keysOf(bob.scan())],
    [[`~transfer/done/${transfer!.id}`], ["shield", "spare", "sword"]],
  );
  assert.equal((await bob.get("spare"))?.text, "blunt");
  await ada.destroy();
  await fails(transfer!.finish({ as: "double" }), "interrupted");
});

test("connecting passes over a dead address, and says why it fails", async (t) => {
  const addresses = [`${host}:1`, `http://${host}:7703`];
  const token = createToken("--access", "edit", "--partition", "player");
  const player = await connect({ addresses, token, timeoutMs: 60_000 });
  t.after(() => player.close());
  assert.equal(player.site, "boston");
  await assert.rejects(player.partition("local", "other").get("k"), { reason: "forbidden" });
  player.setToken(options.token);
  assert.equal(await player.partition("local", "other").get("k"), undefined);

  await assert.rejects(connect({ ...options, addresses: ["http://node.invalid:1"] }), TypeError);
  await assert.rejects(connect({ ...options, token: "forged" }), {
    reason: "bad_token",
    fate: "refused",
  });
  await assert.rejects(connect({ ...options, site: "atlantis" }), { reason: "no_such_site" });
  await assert.rejects(connect({ ...options, ca: undefined, timeoutMs: 500 }), {
    reason: "unreachable",
  });
  await assert.rejects(connect({ ...options, signal: AbortSignal.abort() }), { reason: "aborted" });
});

test("an expiry beyond the last date is given as that date", async () => {
  const partition = local("far-expiry");
  await partition.put("k", "v", { ttlMs: 9e15 });
  assert.equal((await partition.get("k"))?.expiresAt?.getTime(), 8.64e15);
});

test("a feed gives a batch again until it is acknowledged, and tells of trades", async () => {
  const run = (...args: string[]) =>
    execFileSync(BINARY, args, { env, encoding: "utf8", stdio: "pipe" });
  run("keyspace", "create", "fed");
  run("keyspace", "alter", "fed", "--feed", "stats", "--old-values");
  const token = run("token", "create", "shop", "--access", "write", "--feed", "stats");
  const shop = await connect({ ...options, token });
  try {
    const [ada, bob] = [shop.partition("fed", "ada"), shop.partition("fed", "bob")];
    await ada.put("gold", "5");
    await shop.trade([
      { in: ada, do: [add("gold", -2)] },
      { in: bob, do: [add("gold", 2)] },
    ]);
    const records = new Map<string, edgeward.FeedRecord>();
    let isFirst = true;
    for await (const batch of shop.feed("fed", "stats")) {
      if (!isFirst) {
        for (const it of batch.records) records.set(`${it.partition} ${it.version}`, it);
        batch.ack();
      }
      isFirst = false;
      if (records.size === 3) break;
    }
    const paid = records.get("ada 2");
    assert.ok(paid?.event === "change");
    assert.deepEqual([paid.subject, paid.trade?.partners[0]?.partition], ["shop", "bob"]);
    assert.equal(edgeward.toText(paid.edits[0]!.oldValue!), "5");
    await assert.rejects(shop.feed("fed", "other").next(), { reason: "forbidden" });
    const signal = AbortSignal.abort();
    await assert.rejects(shop.feed("fed", "stats", { signal }).next(), { reason: "aborted" });
  } finally {
    shop.close();
  }
});
