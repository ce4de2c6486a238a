// Snapshots and mirrors, on a scripted partition.

import assert from "node:assert/strict";
import { test } from "node:test";
import { EdgewardError, refused, retryable } from "../src/errors.js";
import { type Source, mirror } from "../src/watch.js";

/** It has two pages, the second a version later. `fail` may throw for each call that it is told of. */
function source(fail: (call: string) => void): Source {
  return {
    async page({ start }) {
      fail(`page ${start ?? "a"}`);
      return { version: start ? 2n : 1n, items: [], next: start ? undefined : "b", leader: 0 };
    },
    async step(_, after) {
      fail(after === undefined ? "mark" : "changes");
      return { through: after === undefined ? 1n : 2n, changes: [] };
    },
    async pause() {},
  };
}

test("a mirror goes on from the page that failed, and has changes kept before each", async () => {
  const calls: string[] = [];
  const flaky = source((call) => {
    if (calls.push(call) === 4) throw new EdgewardError(retryable("overloaded", "not now"));
  });
  await mirror(flaky, {}).next();
  assert.deepEqual(calls, ["mark", "page a", "mark", "page b", "page b", "changes"]);
});

test("a mirror whose snapshots cannot keep up says so", async () => {
  let calls = 0;
  const busy = source((call) => {
    assert(calls++ < 100, "it tries for ever");
    if (call === "changes") throw new EdgewardError(refused("changes_gone", "too late"));
  });
  await assert.rejects(mirror(busy, {}).next(), { reason: "changes_gone" });
});
