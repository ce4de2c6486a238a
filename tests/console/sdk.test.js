// The TypeScript SDK in a real browser: on a page of another origin, and in the demo's game.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { PATIENCE_MS, startBrowser, startDemo, withPage } from "./support.js";

/** The page loads the compiled modules as they are, with no bundler. */
const SDK = new URL("../../sdk/typescript/dist/src/", import.meta.url);
const HTML = `<script type="module">globalThis.edgeward = await import("/browser.js")</script>`;
const SEATTLE = 6;

let demo, browser;

before(async () => {
  browser = await startBrowser();
  demo = await startDemo("--players", "0");
});
after(() => Promise.all([browser?.close(), demo?.stop()]));

async function onOtherOrigin(host, use) {
  const server = createServer(async ({ url }, response) => {
    const isScript = url.endsWith(".js");
    response.setHeader("content-type", isScript ? "text/javascript" : "text/html");
    response.end(isScript ? await readFile(new URL(`.${url}`, SDK)) : HTML);
  });
  await once(server.listen(0, host), "listening");
  const scope = ["--access", "edit", "--keyspace", "local", "--partition", "ada"];
  const token = demo.run("token", "create", "ada", ...scope).trim();
  const addresses = [demo.node(0).replace("https", "http")];
  await withPage(browser, {}, async (page) => {
    await page.goto(`http://${host}:${server.address().port}`);
    await page.waitForFunction(() => globalThis.edgeward);
    await use(page, { addresses, token, site: "seattle" });
  }).finally(() => server.close());
}

/** It runs in the page. Nothing in it retries, so any error fails the test. */
async function play(options) {
  const client = await edgeward.connect({ ...options, timeoutMs: 60_000 });
  const ada = client.partition("local", "ada");
  const { version } = await ada.put("gold", "0");
  const watch = async () => {
    for await (const { edits } of ada.watch({ prefix: "gold", after: version })) {
      if (edits[0].kind === "deleted") return;
      record.watched.push(Number(edits[0].item.integer));
    }
  };
  const write = async () => {
    while (!record.isStopping) {
      const { results, leader } = await ada.transact([edgeward.add("gold", 1n)]);
      const read = (await ada.get("gold")).integer;
      record.writes.push({ sum: Number(results[0]), read: Number(read), leader });
    }
    await ada.delete("gold");
  };
  await Promise.all([watch(), write()]);
  client.close();
}

test("a page on another origin reads, writes and watches through a move and a kill", () =>
  onOtherOrigin("127.0.0.1", async (page, options) => {
    demo.run("put", "local/ada", "hat", "red", "--site", "bellevue");
    demo.run("pin", "local/ada", "bellevue");
    await page.evaluate(() => (globalThis.record = { writes: [], watched: [] }));
    const playing = page.evaluate(play, options);
    /** Waits until Seattle's node has led each of the last 20 writes, or none of them. */
    const until = (isSeattle) => {
      const isSettled = ([node, wanted]) =>
        record.writes.length > 20 &&
        record.writes.slice(-20).every(({ leader }) => (leader === node) === wanted);
      return Promise.race([playing, page.waitForFunction(isSettled, [SEATTLE, isSeattle])]);
    };

    await until(false);
    demo.run("pin", "local/ada", "seattle");
    await until(true);
    await demo.post(`/demo/kill/node/${SEATTLE}`);
    await until(false);
    await page.evaluate(() => (record.isStopping = true));
    await playing;
    await demo.post(`/demo/revive/node/${SEATTLE}`);

    const { writes, watched } = await page.evaluate(() => record);
    const counts = writes.map((_, index) => index + 1);
    assert.deepEqual(
      writes.map(({ sum, read }) => [sum, read]),
      counts.map((count) => [count, count]),
    );
    assert.deepEqual(watched, counts);
  }));

test("a page whose origin is not listed is told what to look at", () =>
  onOtherOrigin("127.0.0.3", async (page, options) => {
    const write = async (options) => {
      const client = await edgeward.connect({ ...options, timeoutMs: 60_000 });
      const put = client.partition("local", "ada").put("stolen", "", { timeoutMs: 2000 });
      return put.catch(({ reason, fate, message }) => ({ reason, fate, message }));
    };
    const { reason, fate, message } = await page.evaluate(write, options);
    assert.deepEqual([reason, fate], ["unreachable", "retry"]);
    assert.match(message, /--allow-origin/);
  }));

test("two players race for a lantern and trade it, and one travels and outlives her node", () =>
  withPage(browser, {}, (ada, adaSees) =>
    withPage(browser, {}, async (bob, bobSees) => {
      const link = demo.link.replace("/console/", "/game/");
      const logins = [];
      for (const page of [ada, bob]) {
        const joined = page.waitForResponse(/game\/join/);
        await page.goto(link);
        logins.push(await (await joined).json());
      }
      const names = logins.map(({ name }) => name);
      await Promise.all([adaSees(".player", names[1]), bobSees(".player", names[0])]);
      const keysOf = (partition) =>
        demo.run("scan", `local/game/${partition}`, "lantern/").match(/lantern\/\d+/g) ?? [];
      const held = () => names.map((name) => keysOf(`player/${name}`));

      // Their tokens let them ask for a lantern, and not help themselves.
      const writeAs = ({ name, token }, key) =>
        demo.run("put", `local/game/player/${name}`, key, name, "--token", token);
      assert.throws(() => writeAs(logins[0], "lantern/forged"), /needs a token/);

      // The lanterns lie at random, so a player may pick one up on the way to the other.
      const lanterns = keysOf("world");
      assert.equal(lanterns.length, 2);
      for (const page of [ada, bob]) await page.locator(".lantern").nth(1).waitFor();
      for (const lantern of lanterns) {
        const figures = [ada, bob].map((page) => page.locator(`[id="${lantern}"]`));
        const place = await figures[0].evaluateAll((all) => all[0]?.getBoundingClientRect());
        // The other player may stand there, and would take a real click for a gift.
        const at = place && { clientX: place.x + 9, clientY: place.y + 12 };
        if (at)
          await Promise.all([ada, bob].map((page) => page.dispatchEvent("#map", "click", at)));
        await Promise.all(figures.map((figure) => figure.waitFor({ state: "detached" })));
      }
      const counts = () =>
        Promise.all([ada, bob].map(async (page) => Number(await page.innerText("#lanterns"))));
      for (let waitedMs = 0; (await counts()).reduce((a, b) => a + b) < 2; waitedMs += 100) {
        assert(waitedMs < PATIENCE_MS, "a lantern has left the map, and reached nobody");
        await ada.waitForTimeout(100);
      }
      assert.deepEqual(held().flat().sort(), lanterns);

      const before = await counts();
      const giver = before[0] > 0 ? 0 : 1;
      await [ada, bob][giver].locator(`[id="${names[1 - giver]}"]`).dispatchEvent("click");
      await [adaSees, bobSees][1 - giver]("#lanterns", String(before[1 - giver] + 1));
      await [adaSees, bobSees][giver]("#lanterns", String(before[giver] - 1));
      assert.deepEqual(held().flat().sort(), lanterns);

      for (const site of ["paris", "seattle"]) {
        // No lantern lies this high up, so no player stands here.
        await ada.click(`[data-site=${site}]`, { position: { x: 230, y: 10 } });
        await adaSees("#leader", site);
      }
      await ada.click("#kill");
      await adaSees("#leader", /bellevue|tukwila/);
      assert.deepEqual(held().flat().sort(), lanterns);
    }),
  ));
