// The code of docs/using/typescript.md. It needs a running demo, and the variables that it prints.

import {
  EdgewardError,
  add,
  connectFromEnv,
  integerIs,
  max,
  put,
  removeRange,
} from "@edgeward/client";

const client = await connectFromEnv({ site: "paris" });
const ada = client.partition("local", "ts-ada");
const bob = client.partition("local", "ts-bob");
await Promise.all([ada.destroy(), bob.destroy()]);

await ada.put("gold", "100");
const bought = await ada.transact([add("gold", -30), put("item/lantern", "lit")], {
  when: [integerIs("gold", ">=", 30)],
});
if (bought.applied) {
  const [gold] = bought.results; // a bigint, because the first action is an add
  console.log(`gold left: ${gold}`);
}

for await (const item of ada.scan({ prefix: "item/" })) {
  console.log(`${item.key} is ${item.text}`);
}

const board = client.partition("local", "ts-season");
await board.transact([
  removeRange({ prefix: "rank/" }),
  max("best/ada", 1800),
  put("rank/001800/ada", ""),
  put("rank/002500/bob", ""),
]);
const rank = await board.count({ prefix: "rank/", start: "rank/001800/ada" });
const top = await board.page({ prefix: "rank/", reverse: true, limit: 10 });
console.log(`Ada is number ${rank} of:`, ...top.items.map((item) => item.key));

try {
  await ada.add("gold", 5, { signal: AbortSignal.timeout(1) });
} catch (error) {
  if (!(error instanceof EdgewardError) || error.fate === "refused") throw error;
  // There is a request ID only if the fate is "unknown". Otherwise this is a new write.
  await ada.add("gold", 5, { requestId: error.requestId });
}
console.log(`gold after the reward: ${(await ada.get("gold"))?.integer}`);

await ada.put("effect/shield", "on", { ttlMs: 1000 });
for await (const { items } of ada.mirror({ prefix: "effect/" })) {
  console.log(`active effects: ${items.size}`);
  if (items.size === 0) break;
}

const { partition: match } = await client.issue("local", [put("turn", "ada")], {
  prefix: "duel/",
  lifetimeMs: 30 * 60_000,
});
const { version } = await match.snapshot();
await match.put("turn", "bob");
for await (const { edits } of match.watch({ after: version })) {
  for (const edit of edits) if (edit.kind === "put") console.log(`${edit.key}: ${edit.item.text}`);
  break;
}
await match.destroy();

const paid = await client.trade([
  { in: ada, when: [integerIs("gold", ">=", 10)], do: [add("gold", -10)] },
  { in: bob, do: [add("gold", 10)] },
]);
if (paid.applied) console.log(`Bob's gold: ${paid.results[1]}`);

await ada.transfer("item/lantern", bob);
// If you use beginTransfer, do this when a player logs in:
for (const transfer of await ada.unfinishedTransfers()) await transfer.finish();
console.log(`Bob's lantern is ${(await bob.get("item/lantern"))?.text}`);

const { zone } = await bob.moveTo("seattle");
console.log(`Bob is in ${zone}`);
await bob.get("item/lantern", { onTrace: ({ stages }) => console.log(stages) });

client.close();
