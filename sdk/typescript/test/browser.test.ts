// The browser's own part of the SDK, with a `fetch` and a `WebSocket` that reach no node.

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "../src/browser.js";

test("once a socket has failed, a node must answer a request before it is dialled", async (t) => {
  const nodes = [{ id: 0, client_address: "n0:7400" }];
  const zones = [{ name: "z0", round_trips_ms: [1], sites: [{ name: "s0", nodes }] }];
  const events: string[] = [];
  let resolve = () => {};
  const returned = new Promise<void>((wake) => (resolve = wake));
  t.mock.method(globalThis, "fetch", async (url: string) => {
    if (!url.endsWith("/livez")) return Response.json({ catalog_version: 1, node: 0, zones });
    if (events.push("request") < 5) throw new TypeError("Failed to fetch");
    return new Response();
  });
  const original = globalThis.WebSocket;
  t.after(() => void (globalThis.WebSocket = original));
  globalThis.WebSocket = class {
    onclose?: (event: { code: number }) => void;
    constructor() {
      if (events.push("socket") > 1) resolve();
      setTimeout(() => this.onclose?.({ code: 1006 }));
    }
    close(): void {}
  } as unknown as typeof WebSocket;

  const client = await connect({ addresses: ["n0:7400"], token: "a.b.c" });
  t.after(() => client.close());
  const alive = setInterval(() => {}, 1000);
  await returned.finally(() => clearInterval(alive));
  const requests = Array<string>(4).fill("request");
  assert.deepEqual(events.slice(0, 6), ["socket", ...requests, "socket"]);
});
