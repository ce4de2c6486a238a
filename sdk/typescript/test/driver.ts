// Lets the conformance suite and the benchmark drive this SDK: see docs/internals/sdk-conformance.md.

import { Agent, type RequestOptions } from "node:https";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { checkServerIdentity, connect as connectTls } from "node:tls";
import * as edgeward from "../src/node.js";

type Place = [keyspace: string, name: string];

interface Step {
  kind: "put" | "delete" | "add" | "get" | "enqueue";
  key: string;
  number: number;
  width: number;
}

type Order = { n: number; site: string; at: Place; timeout_ms: number } & (
  | { do: "get" | "work"; key: string }
  | { do: "nearby"; key: string; max_age_ms: number | null; least_version: number | null }
  | { do: "scan"; key: string; page_length: number }
  | { do: "write"; id: string | null; at_least: Step | null; steps: Step[] }
  | {
      do: "trade";
      id: string | null;
      at_least: Step | null;
      steps: Step[];
      to: Place;
      their_steps: Step[];
      decider: Place | null;
    }
  | { do: "issue"; id: string | null; zone: string | null; steps: Step[] }
  | { do: "outcome"; id: string }
  | { do: "move"; new_site: string }
  | { do: "transfer" | "begin"; key: string; to: Place }
  | { do: "finish"; dawdle_ms: number }
  | { do: "flood"; writers: number; width: number; duration_ms: number }
  | { do: "watch" | "snapshot" | "garble" | "sweep" | "retries" }
);

const [routesJson, ...sites] = process.argv.slice(2);
const routes: Record<string, string> = JSON.parse(routesJson!);

class RoutingAgent extends Agent {
  override createConnection(options: RequestOptions) {
    const { host, port, ca, checkServerIdentity: check = checkServerIdentity } = options;
    const route = new URL(`tcp://${routes[`${host}:${port}`]}`);
    return connectTls({
      host: route.hostname,
      port: Number(route.port),
      ca,
      checkServerIdentity: (_, certificate) => check(host!, certificate),
    });
  }
}

async function obey(client: edgeward.Client, order: Order): Promise<object> {
  const partition = client.partition(...order.at);
  const timeoutMs = order.timeout_ms;
  const untilTimeout = () => ({ timeoutMs: 30_000, signal: AbortSignal.timeout(timeoutMs) });
  switch (order.do) {
    case "get": {
      const { version, item } = await partition.lookUp(order.key, { timeoutMs });
      return { version: Number(version), results: [describeResult(item)] };
    }
    case "work":
      for await (const timer of client.timers(order.at[0], order.key, { limit: 1 })) {
        await timer.acknowledge([edgeward.add("paid", 1)]);
        return { version: Number((await partition.lookUp("paid")).version), next: timer.text };
      }
      throw new Error("the timers have ended");
    case "scan": {
      const page = await partition.page({ start: order.key, limit: order.page_length, timeoutMs });
      return {
        version: Number(page.version),
        items: page.items.map(describeItem),
        next: page.next,
      };
    }
    case "nearby": {
      const atLeast = order.least_version === null ? undefined : BigInt(order.least_version);
      const options = { maxAgeMs: order.max_age_ms ?? undefined, atLeast, timeoutMs };
      const got = await partition.lookUp(order.key, options);
      const all = [got, await partition.page(options), await partition.snapshot(options)];
      return {
        version: Math.min(...all.map((it) => Number(it.version))),
        results: [describeResult(got.item)],
        count: await partition.count(options),
        age_ms: Math.min(...all.map((it) => it.ageMs ?? 0), 2 ** 32 - 1),
      };
    }
    case "write": {
      const options = {
        when: conditionsOf(order.at_least),
        timeoutMs,
        requestId: order.id ?? undefined,
      };
      return describeWrite(await partition.transact(order.steps.map(actionOf), options));
    }
    case "trade": {
      const parts = [
        { in: partition, when: conditionsOf(order.at_least), do: order.steps.map(actionOf) },
        { in: client.partition(...order.to), do: order.their_steps.map(actionOf) },
      ];
      const decider = order.decider ? client.partition(...order.decider) : undefined;
      const options = { timeoutMs, requestId: order.id ?? undefined, decider };
      return describeWrite(await client.trade(parts, options));
    }
    case "issue": {
      const { partition, version } = await client.issue(order.at[0], order.steps.map(actionOf), {
        prefix: order.at[1],
        lifetimeMs: 3_600_000,
        requestId: order.id ?? undefined,
        birthZone: order.zone ?? undefined,
        timeoutMs,
      });
      return { version: Number(version), next: partition.name };
    }
    case "outcome": {
      const written = await partition.outcome(order.id, { timeoutMs });
      if (!written) throw new Error("it is not decided");
      if ("rejection" in written) throw written.rejection;
      return describeWrite(written);
    }
    case "watch":
      for await (const { through, changes } of partition.updates()) {
        tell(order, { version: Number(through), changes: changes.map(describeChange) });
      }
      throw new Error("the watch ended");
    case "snapshot":
      return { count: (await partition.snapshot()).items.size };
    case "move":
      await partition.moveTo(order.new_site, { timeoutMs });
      return {};
    case "garble":
      await partition.moveTo("\udcff", { timeoutMs });
      return {};
    case "transfer":
      await partition.transfer(order.key, client.partition(...order.to), untilTimeout());
      return {};
    case "begin": {
      const item = await partition.get(order.key, { timeoutMs });
      if (!item) throw new Error("the item is not there");
      await partition.beginTransfer(item, client.partition(...order.to), untilTimeout());
      return {};
    }
    case "finish": {
      const transfers = await partition.unfinishedTransfers(untilTimeout());
      await sleep(order.dawdle_ms);
      for (const transfer of transfers) await transfer.finish(untilTimeout());
      return { count: transfers.length };
    }
    case "sweep":
      return { count: await partition.sweepTickets(untilTimeout()) };
    case "retries":
      return { count: client.stats.retries + client.stats.hedges };
    case "flood": {
      const value = new Uint8Array(order.width).fill(48);
      const end = performance.now() + order.duration_ms;
      let count = 0;
      const write = async (_: unknown, writer: number) => {
        const own = client.partition(partition.keyspace, `${partition.name}-${writer}`);
        while (performance.now() < end) {
          await own.put("flood", value, { timeoutMs }).then(
            () => count++,
            () => {},
          );
        }
      };
      await Promise.all(Array.from({ length: order.writers }, write));
      return { count };
    }
  }
}

function conditionsOf(least: Step | null): edgeward.Condition[] {
  return least ? [edgeward.integerIs(least.key, ">=", least.number)] : [];
}

function actionOf({ kind, key, number, width }: Step): edgeward.Action {
  if (kind === "put") return edgeward.put(key, String(number).padStart(width, "0"));
  if (kind === "enqueue") return edgeward.enqueue(key, key, number);
  if (kind === "add") return edgeward.add(key, number);
  return kind === "delete" ? edgeward.remove(key) : edgeward.get(key);
}

function describeItem({ key, text, version }: edgeward.Item) {
  return { key, value: text, version: Number(version) };
}

function describeResult(result: edgeward.ActionResult) {
  if (typeof result === "bigint") return { sum: Number(result) };
  if (typeof result === "object" && "key" in result)
    return { found: true, item: describeItem(result) };
  return { found: result === true };
}

function describeWrite(written: edgeward.Written) {
  const version = Number(written.version);
  if (written.applied) return { version, results: written.results.map(describeResult) };
  return { version, failed_condition: written.failedCondition };
}

function describeChange({ version, edits }: edgeward.Change) {
  const describe = (edit: edgeward.Edit) => [
    "key" in edit ? edit.key : "",
    "item" in edit ? edit.item.text : null,
  ];
  return { version: Number(version), edits: edits.map(describe) };
}

function describeFailure(error: unknown) {
  const known = error instanceof edgeward.EdgewardError ? error : undefined;
  const failure = {
    fate: known?.fate ?? "unknown",
    message: String(error),
    request_id: known?.requestId,
    birth_zone: known?.birthZone,
  };
  return { failure };
}

/** The answers to one batch of replies are written together. */
let unwritten = "";

function tell({ n }: Order, answer: object): void {
  if (!unwritten) process.nextTick(writeAnswers);
  unwritten += `${JSON.stringify({ n, ...answer })}\n`;
}

function writeAnswers(): void {
  process.stdout.write(unwritten);
  unwritten = "";
}

const clients = new Map<string, edgeward.Client>();
for (const site of sites) {
  const options = { site, agent: new RoutingAgent(), timeoutMs: 30_000 };
  clients.set(site, await edgeward.connectFromEnv(options));
}
createInterface(process.stdin)
  .on("line", async (line) => {
    const order: Order = JSON.parse(line);
    tell(order, await obey(clients.get(order.site)!, order).catch(describeFailure));
  })
  .on("close", () => process.exit());
