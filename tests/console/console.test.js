// The console in a real browser, on the real processes of one demo. The tests run in order, and
// each leaves every node running.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { poseAsFleet } from "./fleet.js";
import { startBrowser, startDemo, withPage } from "./support.js";

/** Nodes' certificates are from the demo's own authority. The demo's link must not need this. */
const TRUSTING = { ignoreHTTPSErrors: true };

let demo, browser;
before(async () => {
  browser = await startBrowser();
  demo = await startDemo("--players", "18");
});
after(() => Promise.all([browser?.close(), demo?.stop()]));

test("the demo's link shows players, and partitions that follow them", () =>
  withPage(browser, {}, async (page, sees) => {
    await page.goto(demo.link);
    await sees("#figures", "9 of 9");
    assert(!page.url().includes(demo.key), "the key stays in the address bar");
    await sees("#latency-key", /local [\d.]+ ms.*regional [\d.]+ ms.*visitors/);
    await page.locator("#panel li", { hasText: "followed" }).first().getByRole("link").click();
    await sees("#panel", /Leader.*live intent.*Data in.*2 of 3.*followed/);
    await page.getByText("Whole cluster").click();
    await page.getByText("Busiest partitions").click();
    await sees("#panel li", /\d\/s/);
    await page.getByText("Slow requests").click();
    await sees("#panel li", /(write|read) at n\d+\s*[a-z]+\s*[\d,]+ ms/);
  }));

// This needs the first process of its node, so it comes before any is killed.
test("keys are not called live once their watch has fallen silent", () =>
  withPage(browser, TRUSTING, async (page, sees) => {
    demo.run("put", "local/quiet", "sign", "open");
    const token = demo.run("token", "create", "viewer", "--access", "read").match(/eyJ\S+/)[0];
    await page.goto(`${demo.node(4)}/console/#token=${token}`);
    await page.getByRole("link", { name: "Data", exact: true }).click();
    await page.locator("#keyspaces").getByText("local").click();
    await page.getByLabel("Prefix of partitions").fill("quiet");
    await page.locator("#partitions").getByText("quiet").click();
    await sees("#keys", "Live: 1 key");
    const pid = demo.firstPid(4);
    process.kill(pid, "SIGSTOP");
    await sees("#keys", "does not answer").finally(() => process.kill(pid, "SIGCONT"));
    await sees("#keys", "Live: 1 key");
  }));

test("the buttons kill and revive a node, a site and a zone, and no write is lost", () =>
  withPage(browser, {}, async (page, sees) => {
    await page.goto(demo.link);
    await page.locator("#labels").getByText("greater-paris").click();
    const press = (label) => page.locator("#panel").getByLabel(label).click();
    for (const [what, news] of [
      ["node 1", /nanterre is down/],
      ["site paris", /paris is down/],
      ["zone greater-paris", /greater-paris is down\. All 8 regional players play on/],
    ]) {
      await press(`Kill ${what}`);
      await sees("#news", news);
      const isZone = what === "zone greater-paris";
      await demo.checkPlayers((player) => !isZone || player.keyspace === "regional");
      if (isZone) await sees("#source", /from n[3-8]/);
      await press(`Revive ${what}`);
      await sees("#figures", "9 of 9");
    }
    await demo.checkPlayers(() => true);
    await sees("#figures", /lost or doubled0 of [1-9]/);
  }));

test("the demo's door needs its key, and a node has no buttons", () =>
  withPage(browser, TRUSTING, async (page) => {
    const token = demo.run("token", "create", "admin", "--access", "admin").match(/eyJ\S+/)[0];
    const headers = { authorization: `Bearer ${token}` };
    for (const path of ["/demo/state", "/v1/get-overview", "/v1/get-topology", "/v1/locate"]) {
      assert.equal((await fetch(demo.origin + path)).status, 401, path);
    }
    for (const path of ["/v1/list-partitions", "/v1/scan", "/v1/count", "/v1/watch"]) {
      assert.equal((await fetch(demo.origin + path, { method: "POST" })).status, 401, path);
    }
    const kill = "/demo/kill/zone/greater-paris";
    assert.equal((await fetch(demo.origin + kill, { method: "POST", headers })).status, 401);
    assert.equal((await page.request.post(demo.node(0) + kill, { headers })).status(), 404);
  }));

test("a node's console asks for a token, shows names as text, and outlives the node", () =>
  withPage(browser, TRUSTING, async (page, sees) => {
    const args = ["token", "create", "viewer", "--access", "read", "--keyspace", "local"];
    const token = demo.run(...args).match(/eyJ\S+/)[0];
    const signIn = async (text) => {
      await page.getByLabel("Token").fill(text);
      await page.getByRole("button", { name: "Open" }).click();
    };
    const find = async (name) => {
      await page.getByLabel("Find a partition").fill(name);
      await page.keyboard.press("Enter");
    };
    await page.goto(demo.node(4));
    await signIn("eyJ.wrong.token");
    await sees("#sign-in", "it is not a JWT");
    await signIn(token);
    await sees("#source", "from n4");
    await sees("#figures", "9 of 9");
    assert.equal(await page.locator("[data-post]").count(), 0);

    await find("regional/ada");
    await sees("#panel", "needs a token with read access to keyspace regional");
    const awkward = "local/<img src=x onerror=alert(1)> a/b&c+d#é%";
    demo.run("put", awkward, "gold", "1", "--site", "seattle");
    await find(awkward);
    await sees("#panel h1", awkward);
    await sees("#panel", "n6 in seattle");

    await demo.post("/demo/kill/node/4");
    await sees("#news", "somerville is unreachable");
    demo.run("move", awkward, "paris");
    await sees("#panel", /n0 in paris.*seattle → parisasked/);
    await demo.post("/demo/revive/node/4");
    await sees("#figures", "9 of 9");
    assert(!demo.logs().includes(token.split(".").at(-1)), "a node logged the token");
  }));

test("the data page lists partitions in order, and its keys follow writes without drawing them", () =>
  withPage(browser, {}, async (page, sees) => {
    const puts = Array.from({ length: 250 }, (_, number) => `put item/${1000 + number} ${number}`);
    demo.run("txn", "local/shop-2", ...puts, "--site", "seattle");
    demo.run("put", "local/shop-10", "<b>sign</b>", "open");
    await page.goto(demo.link);
    await page.getByRole("link", { name: "Data", exact: true }).click();
    await page.locator("#keyspaces").getByText("local").click();
    demo.run("issue", "local", "--prefix", "duel", "--lifetime", "1h", "put round 1", "--site", "seattle");
    await page.getByLabel("Prefix of partitions").fill("duel");
    await sees("#partitions", /^1 partitionduel~greater-seattle~/);
    await page.getByLabel("Prefix of partitions").fill("shop-");
    await sees("#partitions", /^2 partitionsshop-10.*shop-2greater-seattle$/);
    await page.getByText("shop-10").click();
    await sees("#keys", /1 key,.*<b>sign<\/b>open/);
    await page.getByText("shop-2").click();
    await sees("#keys", "the first 200 of 250 keys");
    // Each of these makes the page count the keys again, from the other side of the world.
    for (let number = 1; number <= 8; number++) {
      demo.run("put", "local/shop-2", `z${number}`, "", "--site", "seattle");
      await sees("#keys", `of ${250 + number} keys`);
    }
    demo.run("txn", "local/shop-2", "put item/1000 sold", "del item/1001", "--site", "seattle");
    await sees("#keys tbody", /^item\/1000sold\d+neveritem\/1002/);
    await page.getByText("Show more").click();
    await sees("#keys", /Live: 257 keys/);
    await page.getByLabel("Prefix of keys").fill("z");
    await sees("#keys", /Live: 8 keys/);
    demo.run("del", "local/shop-2", "--all", "--site", "seattle");
    await sees("#keys", /Live: 0 keys/);
    await page.getByText("Where it is").click();
    await sees("#panel", /in seattle.*It has never moved/);
  }));

test("with a token that may do anything, the console only reads, and reads data as an observer", () =>
  withPage(browser, TRUSTING, async (page, sees) => {
    demo.run("put", "local/exhibit", "gold", "1", "--site", "seattle");
    const token = demo.run("token", "create", "admin", "--access", "admin").match(/eyJ\S+/)[0];
    const asked = [];
    page.on("request", (it) => it.url().includes("/v1/") && asked.push(it));
    await page.goto(`${demo.node(0)}/console/#token=${token}`);
    await sees("#figures", "9 of 9");
    await page.getByRole("link", { name: "Data", exact: true }).click();
    await page.locator("#keyspaces").getByText("local").click();
    await page.getByLabel("Prefix of partitions").fill("exhibit");
    await page.locator("#partitions").getByText("exhibit").click();
    await sees("#keys tbody", /^gold11never$/);
    await page.getByText("Where it is").click();
    await sees("#panel", /in seattle.*It has never moved/);
    const routes = asked.map((it) => new URL(it.url()).pathname.slice("/v1/".length));
    assert(["scan", "watch", "locate"].every((it) => routes.includes(it)), `${routes}`);
    for (const [index, route] of routes.entries()) {
      assert.match(route, /^(get-[a-z]+|list-[a-z]+|scan|count|watch|locate)$/);
      const isData = ["scan", "count", "watch"].includes(route);
      assert(!isData || asked[index].headers()["edgeward-observer"] === "true", route);
    }
    assert.match(demo.run("get", "local/exhibit", "gold", "--json"), /"version": ?1\b/);
  }));

test("a player's token shows that player's keys, and nothing else", () =>
  withPage(browser, TRUSTING, async (page, sees) => {
    demo.run("txn", "local/match-1", "put ada/hand ace", "put bob/hand king");
    const rule = ["--keyspace", "local", "--partition", "match-1", "--key-prefix", "ada/"];
    const token = demo.run("token", "create", "ada", "--access", "read", ...rule).match(/eyJ\S+/)[0];
    await page.goto(`${demo.node(4)}/console/#token=${token}`);
    await sees("#source", "only its own data");
    await page.locator("#keyspaces").getByText("local").click();
    await sees("#partitions", "a player token cannot");
    await page.getByLabel("Find a partition").fill("local/match-1");
    await page.keyboard.press("Enter");
    await sees("#keys", "needs a token with read access to keys");
    await page.getByLabel("Prefix of keys").fill("ada/");
    await sees("#keys tbody", /^ada\/handace1never$/);
    demo.run("put", "local/match-1", "ada/hand", "two");
    await sees("#keys tbody", /^ada\/handtwo2never$/);
  }));

test("a node's page shows its state and its peers, and says when it is gone", () =>
  withPage(browser, {}, async (page, sees) => {
    await page.goto(demo.link);
    await page.locator("#labels").getByText("greater-seattle").click();
    await page.locator("#panel").getByText("n7", { exact: true }).click();
    await sees("#panel", /n7 in .*Stateserving.*Leads\d+ partition.*Write latency here.*Peers.*n6/);
    await page.getByLabel("Kill node 7").click();
    await sees("#panel", "n7 does not answer. It was last seen like this");
    await page.getByLabel("Revive node 7").click();
    await page.locator("#panel .card.bad").waitFor({ state: "detached" });
    await sees("#figures", "9 of 9");
  }));

for (const hasPositions of [true, false]) {
  test(`960 nodes fit the map ${hasPositions ? "with" : "without"} positions`, () =>
    withPage(browser, {}, async (page, sees) => {
      await poseAsFleet(page, demo.origin, hasPositions);
      await sees("#figures", "915 of 960");
      await sees("#news", "nairobi, n85, frankfurt-2 are unreachable");
      await sees("#news", "Partitions that refuse: at least 3,001.");
      const elements = await page.locator("*").count();
      assert(elements < 960, `${elements} elements: the page must not have one for each node`);
      // A click fails if the label is covered, or off the map.
      const labels = await page.locator("#labels a").all();
      assert.equal(labels.length, 24);
      for (const label of labels) {
        await label.click();
        await sees("#panel h1", await label.textContent());
      }
      assert.equal(await page.locator("#panel .card li").count(), 40);
    }));
}

test("a zone or a site whose nodes were all removed is gone, and not unreachable", () =>
  withPage(browser, {}, async (page, sees) => {
    let nearest;
    await poseAsFleet(page, demo.origin, false, ({ zones }) => {
      const named = (name) => zones.find((zone) => zone.name === name);
      for (const site of [...named("nairobi").sites, named("frankfurt").sites[2]]) site.nodes = [];
      nearest = `${named("sydney").round_trips_ms.at(-1)} ms to auckland`;
    });
    await sees("#figures", "915 of 916");
    await sees("#news", /^n85 is unreachable/);
    assert.equal(await page.locator("#labels a").count(), 23);
    await page.locator("#labels").getByText("sydney").click();
    await sees("#panel", nearest);
  }));

test("the page leaves a node that answers but has been removed", () =>
  withPage(browser, {}, async (page, sees) => {
    const other = "127.0.0.2:1";
    await poseAsFleet(page, demo.origin, true, ({ zones }) => {
      zones[0].sites[0].nodes[0].client_address = other;
    });
    await sees("#figures", "915 of 960");
    const json = { error: { reason: "not_serving", message: "this node has been removed" } };
    const turned = page.waitForRequest((request) => request.url().includes(other));
    await page.route(`${demo.origin}/v1/*`, (route) => route.fulfill({ status: 503, json }));
    await turned;
  }));
