// A live copy of a partition's first keys: one page of a scan, which a watch keeps up to date.

import { read, watch } from "./api.js";
import { binary } from "./pages.js";

/** The copy is drawn and its keys are counted at most this often. */
const PACE_MS = 200;

export class Keys {
  /** `undefined` until the scan has come. */
  version;
  count = 0;
  /** By each key's `binary` form. */
  #items = new Map();
  /** The copy has every key below this, or every key if it is `null`. */
  #bound = null;
  #limit;

  constructor(limit) {
    this.#limit = limit;
  }

  get items() {
    return [...this.#items.keys()].sort().map((key) => this.#items.get(key));
  }

  /** Calls `show` after each step. It returns if the copy has run short, and must be made again. */
  async follow(range, signal, show) {
    for await (const steps of watch(range, signal)) {
      // The watch is open before the scan, so no change falls between the two.
      if (this.version === undefined) {
        this.#fill(await read("scan", { ...range, limit: this.#limit }, signal));
      }
      for (const change of steps.flatMap((step) => step.changes)) this.#apply(change);
      if (this.#bound !== null && this.#items.size === 0) return;
      this.count = this.#items.size;
      if (this.#bound !== null) this.count = (await read("count", range, signal)).count;
      show();
      await new Promise((resolve) => setTimeout(resolve, PACE_MS));
    }
  }

  #fill({ version, items, next }) {
    this.version = version;
    this.#items = new Map(items.map((item) => [binary(item.key), item]));
    this.#bound = next === undefined ? null : binary(next);
  }

  #apply({ version, edits }) {
    if (BigInt(version) <= BigInt(this.version)) return;
    this.version = version;
    for (const { kind, key, value, expires_at_ms } of edits) {
      if (kind === "partition_deleted") this.#fill({ version, items: [] });
      else if (kind === "deleted") this.#items.delete(binary(key));
      else if (this.#bound === null || binary(key) < this.#bound) {
        this.#items.set(binary(key), { key, value, version, expires_at_ms, isChanged: true });
      }
    }
    if (this.#items.size > this.#limit) {
      const excess = [...this.#items.keys()].sort().slice(this.#limit);
      for (const key of excess) this.#items.delete(key);
      this.#bound = excess[0];
    }
  }
}
