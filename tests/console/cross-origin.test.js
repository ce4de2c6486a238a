// Pages of other origins use a demo's nodes from a real browser, over WebSocket and with fetch.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import { startBrowser, startDemo, withPage } from "./support.js";

const SCRIPT = readFileSync(new URL("cross-origin-page.js", import.meta.url));
const HTML = `<script type="module">globalThis.game = await import("/page.js")</script>`;
const SEATTLE = 6;

let demo, browser, token, seed;
const servers = [];
/** The demo allows pages of this machine unasked, and is told of `listed`. */
const origins = {};

async function servePage(host) {
  const server = createServer((request, response) => {
    const isScript = request.url === "/page.js";
    response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
    response.end(isScript ? SCRIPT : HTML);
  });
  servers.push(server);
  await once(server.listen(0, host), "listening");
  return `http://${host}:${server.address().port}`;
}

const onPage = (origin, use, options = {}) =>
  withPage(browser, options, async (page) => {
    await page.goto(origin);
    await page.waitForFunction(() => globalThis.game);
    await use(page);
  });

before(async () => {
  origins.local = await servePage("127.0.0.1");
  origins.listed = await servePage("127.0.0.2");
  origins.foreign = await servePage("127.0.0.3");
  browser = await startBrowser();
  demo = await startDemo("--players", "0", "--allow-origin", origins.listed);
  const scope = ["--access", "edit", "--keyspace", "local", "--partition", "ada"];
  token = JSON.parse(demo.run("token", "create", "ada", ...scope, "--json")).secret;
  seed = demo.node(0).replace("https", "http");
});
after(() => Promise.all([browser?.close(), demo?.stop(), ...servers.map((it) => it.close())]));

test("a page reads, writes and watches through a move and the kill of its node", () =>
  onPage(origins.local, async (page) => {
    const urls = [];
    page.on("request", (request) => urls.push(request.url()));
    page.on("websocket", (socket) => urls.push(socket.url()));
    await page.evaluate(() => (globalThis.record = { writes: [], watched: [] }));
    const playing = page.evaluate(
      ([seed, token]) => game.play(seed, token, record),
      [seed, token],
    );
    /** Waits until each of the last 20 writes was answered by Seattle's node, or none was. */
    const until = (isSeattle) => {
      const isSettled = ([node, wanted]) =>
        record.writes.length > 20 &&
        record.writes.slice(-20).every(({ answeredBy }) => (answeredBy === node) === wanted);
      return Promise.race([playing, page.waitForFunction(isSettled, [SEATTLE, isSeattle])]);
    };

    await until(false);
    demo.run("move", "local/ada", "seattle");
    await until(true);
    await demo.post(`/demo/kill/node/${SEATTLE}`);
    await until(false);
    await page.evaluate(() => (record.isStopping = true));
    await playing;

    const { writes, watched } = await page.evaluate(() => record);
    const counts = writes.map((_, index) => index + 1);
    assert.deepEqual(
      writes.map(({ sum, read }) => [sum, read]),
      counts.map((count) => [count, count]),
    );
    assert.deepEqual(watched, counts.slice(1));
    assert.equal(demo.run("get", "local/ada", "gold").trim(), String(writes.length));
    assert(urls.includes(`${demo.node(SEATTLE).replace("https", "ws")}/v1/stream`));
    assert(![...urls, demo.logs()].some((text) => text.includes(token.split(".").at(-1))));
  }));

test("a listed origin uses TLS, reads ETags and learns why a socket is refused", () =>
  onPage(
    origins.listed,
    async (page) => {
      const use = async ([url, token]) => {
        const headers = { authorization: `Bearer ${token}`, "if-none-match": "*" };
        const init = { method: "PUT", headers, body: "red" };
        const put = await fetch(`${url}/v1/kv/local/ada/hat`, init);
        const get = (partition) =>
          game.connect(url, token).call({ get: { keyspace: "local", partition, key: "hat" } });
        const refused = await game.connect(url, "not a token").closed;
        return [put.headers.get("etag"), await get("ada"), await get("bob"), refused];
      };
      const [etag, own, others, refused] = await page.evaluate(use, [demo.node(0), token]);
      assert.deepEqual([own.get.item.value, `"${own.get.item.version}"`], ["red", etag]);
      assert.equal(others.error.reason, "forbidden");
      assert.deepEqual([refused.code, refused.error.reason], [4016, "bad_token"]);
    },
    { ignoreHTTPSErrors: true },
  ));

test("a foreign origin can do nothing, even with a token", () =>
  onPage(origins.foreign, async (page) => {
    const use = async ([url, token]) => {
      const init = { method: "PUT", headers: { authorization: `Bearer ${token}` }, body: "v" };
      const fetched = await fetch(`${url}/v1/kv/local/ada/stolen`, init).catch((it) => it.name);
      const put = { keyspace: "local", partition: "ada", key: "stolen" };
      return [fetched, (await game.connect(url, token).call({ put })).error?.reason];
    };
    assert.deepEqual(await page.evaluate(use, [seed, token]), ["TypeError", "unreachable"]);
    assert.throws(() => demo.run("get", "local/ada", "stolen"), { status: 3 });
  }));

test("a node that is stopped answers a waiting call, and closes its sockets with 1001", () =>
  onPage(origins.local, async (page) => {
    const wait = async ([url, token]) => {
      globalThis.socket = game.connect(url, token);
      const watch = { keyspace: "local", partition: "ada" };
      watch.after = (await socket.call({ watch })).watch.through;
      globalThis.waiting = socket.call({ watch });
      // The node reads in order, so it holds the watch once it has answered this.
      await socket.call({ get: { keyspace: "local", partition: "ada", key: "gold" } });
    };
    await page.evaluate(wait, [demo.node(4).replace("https", "http"), token]);
    process.kill(demo.firstPid(4), "SIGTERM");
    const ending = async () => [(await waiting).tag, (await socket.closed).code];
    assert.deepEqual(await page.evaluate(ending), [2, 1001]);
  }));

test("/openapi.json is valid OpenAPI", async () => {
  const document = await (await fetch(`${seed}/openapi.json`)).json();
  assert.deepEqual(await new Validator().validate(document), { valid: true });
});
