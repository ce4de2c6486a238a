// A running demo, and a browser to look at it with.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";

const { EDGEWARD: BINARY, CHROMIUM } = process.env;
/** Only a test that is going to fail waits this long. */
export const PATIENCE_MS = 90_000;

export async function startDemo(...flags) {
  const folder = mkdtempSync(join(tmpdir(), "edgeward-console-"));
  // An address of its own keeps its ports clear of any other cluster's.
  const host = `127.${randomInt(1, 255)}.${randomInt(256)}.${randomInt(1, 255)}`;
  const env = { ...process.env, XDG_STATE_HOME: folder };
  const args = ["demo", "--host", host, "--keep", folder, ...flags];
  const demo = spawn(BINARY, args, { env, stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(demo, "exit");
  const pids = {};
  const link = await new Promise((resolve, reject) => {
    exited.then(() => reject(new Error("the demo ended")));
    createInterface(demo.stdout).on("line", (line) => {
      const [, node, pid] = line.match(/ n(\d+) +\S+ +(\d+)$/) ?? [];
      if (pid) pids[node] = Number(pid);
      const [link] = line.match(/http:\S+#demo=\w+/) ?? [];
      if (link) resolve(link);
    });
  });
  const [origin, key] = [new URL(link).origin, link.split("=").at(-1)];
  const headers = { authorization: `Bearer ${key}` };
  const players = async () =>
    (await (await fetch(`${origin}/demo/state`, { headers })).json()).players;
  const nodeFolders = () => readdirSync(folder).filter((name) => /^n\d+$/.test(name));
  return {
    link,
    origin,
    key,
    node: (id) => `https://${host}:${7700 + id}`,
    firstPid: (id) => pids[id],
    run: (...args) => execFileSync(BINARY, args, { env, encoding: "utf8", stdio: "pipe" }),
    post: async (path) => assert((await fetch(origin + path, { method: "POST", headers })).ok),
    logs: () =>
      nodeFolders()
        .map((name) => readFileSync(join(folder, name, "log"), "utf8"))
        .join(""),
    /** Waits until each of these players has had new answers, and checks that none was wrong. */
    async checkPlayers(isWanted) {
      const [earlier, deadline] = [await players(), Date.now() + PATIENCE_MS];
      // The first answer may have been on its way already.
      const waits = (it, index) =>
        isWanted(it) && it.acknowledged < earlier[index].acknowledged + 2;
      while ((await players()).some(waits)) {
        assert(Date.now() < deadline, JSON.stringify((await players()).filter(waits)));
        await sleep(100);
      }
      assert.deepEqual(
        (await players()).filter((player) => player.wrong),
        [],
      );
    },
    async stop() {
      demo.kill();
      await exited;
      rmSync(folder, { recursive: true });
    },
  };
}

export const startBrowser = () => chromium.launch({ executablePath: CHROMIUM });

/** Runs `use` on a new page, and fails if a script threw, broke the policy or left this machine. */
export async function withPage(browser, options, use) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ...options });
  const troubles = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => troubles.push(error.stack));
  page.on("dialog", (dialog) => troubles.push(dialog.message()) && dialog.dismiss());
  page.on("console", (line) => /Content.Security/.test(line.text()) && troubles.push(line.text()));
  page.on("request", (it) => /^https?:..127\./.test(it.url()) || troubles.push(it.url()));
  const sees = (selector, text) =>
    page.locator(selector).filter({ hasText: text }).first().waitFor();
  try {
    await use(page, sees);
  } finally {
    await page.close();
    assert.deepEqual(troubles, []);
  }
}
