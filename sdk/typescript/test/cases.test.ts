// Runs the table of cases that every SDK must pass. docs/reference/sdk-behaviour.md explains its steps.

import assert from "node:assert/strict";
import { test } from "node:test";
import { plainName } from "./proto.js";
import { encode } from "./proto.js";
import { TABLE, World } from "./world.js";

/** Pauses are drawn at random, so each case runs with each of these. */
const SEEDS = [1, 2, 3];

type Bounds = [least: number, most: number];
type Failure = { reason: string; fate: string };

interface Steps {
  start: { call: string; op?: string; partition?: string; count?: number; timeout_ms?: number };
  learn: { leader: number; successor?: number; partition?: string };
  wait: { ms: number };
  expect: { ms: number; call: string; attempts: Bounds; at?: number[]; timeout_ms?: Bounds };
  reply: { call: string; attempt?: number; leader?: number; error?: Failure; more?: boolean };
  set: {
    nodes: number[];
    silent?: boolean;
    deaf?: boolean;
    room?: number;
    refuse?: Partial<Failure>;
    down?: number[];
  };
  close: { nodes: number[]; count?: number; error?: Failure };
  outcome: { call: string; state: string; error?: Failure; placement?: boolean };
  streams: { nodes: number[]; count?: number };
  demand: { nodes: number[]; calls: number };
}

const isWithin = (value: number, [least, most]: Bounds) => least <= value && value <= most;

const STEPS: { [Name in keyof Steps]: (world: World, step: Steps[Name]) => unknown } = {
  start(world, { call, op, partition, count = 1, timeout_ms = 3000 }) {
    while (count--) world.start(call, op, partition, { timeoutMs: timeout_ms });
  },
  learn: (world, { leader, partition, successor }) => world.learn(leader, partition, successor),
  wait: (world, { ms }) => world.run(ms),
  async expect(world, { ms, call, attempts, at, timeout_ms }) {
    await world.run(ms);
    const taken = world.take(call);
    assert(isWithin(taken.length, attempts), `there were ${taken.length} attempts`);
    for (const { node, timeoutMs } of taken) {
      assert(at?.includes(node) ?? true, `one went to n${node}`);
      assert(isWithin(timeoutMs, timeout_ms ?? [1, Infinity]), `one had ${timeoutMs} ms`);
    }
  },
  reply(world, { call, attempt, leader, error, more }) {
    world.reply(call, error ? { error } : { write: { leader }, more }, attempt);
  },
  set(world, { nodes, silent, deaf, room, refuse, down = [], ...advice }) {
    for (const node of nodes.map((id) => world.node(id))) {
      const pong = node.silent;
      node.silent = silent ?? node.silent;
      node.deaf = deaf ?? node.deaf;
      Object.assign(node.advice, advice);
      if (room !== undefined) node.advice.call_limit = (node.connection?.received ?? 0) + room;
      if (refuse) node.refusal = refuse.reason ? refuse : undefined;
      node.say({ pong, down });
    }
  },
  close(world, { nodes, count = nodes.length, error }) {
    const open = nodes.flatMap((id) => world.node(id).connection ?? []);
    assert.equal(open.length, count);
    for (const { listeners } of open) {
      if (error) listeners.onMessage(encode("ReplyBatch", { error }));
      else listeners.onClose("it was reset");
    }
  },
  async outcome(world, { call, state, error: expected, placement }) {
    await world.run(1);
    for (const { state: actual, error } of world.calls.get(call)!) {
      assert.equal(actual, state, `it is ${actual}: ${error}`);
      if (!expected) continue;
      assert.deepEqual(
        [error!.reason, error!.fate],
        [expected.reason, expected.fate].map(plainName),
      );
      assert.equal(error!.requestId !== undefined, error!.fate === "unknown" && !placement);
    }
  },
  streams({ openStreams: open }, { nodes, count = nodes.length }) {
    assert(
      open.length === count && open.every((id) => nodes.includes(id)),
      `these are open: ${open}`,
    );
  },
  demand(world, { nodes, calls }) {
    assert.equal(
      nodes.reduce((sum, id) => sum + world.node(id).demand, 0),
      calls,
    );
  },
};

for (const { name, player, steps } of TABLE.cases) {
  test(name, async () => {
    for (const seed of SEEDS) {
      const world = await World.create(seed, {}, player);
      for (const [index, { do: kind, ...step }] of (steps as { do: keyof Steps }[]).entries()) {
        try {
          await STEPS[kind](world, step as never);
        } catch (cause) {
          throw new Error(`with seed ${seed}, step ${index + 1} (${kind}): ${cause}`, { cause });
        }
      }
      assert.deepEqual(world.untaken, []);
    }
  });
}
