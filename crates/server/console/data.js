// The data page: keyspaces, their partitions, and one partition's keys as they change.

import { hasToken, read } from "./api.js";
import { tint } from "./cluster.js";
import { $, h, update } from "./dom.js";
import { Keys } from "./keys.js";
import { count, duration, plural } from "./numbers.js";
import { binary, dataPage, escapeName, readable, unescapeName } from "./pages.js";

const PARTITIONS_SHOWN = 300;
/** A listing reads the whole directory, so the page gives up on a very large one. */
const MOST_DIRECTORY_PAGES = 8;
const KEYS_AT_FIRST = 200;
const MOST_KEYS = 5000;
const VALUE_CHARACTERS = 300;
const RETRY_MS = 1000;

/** Fills one column, and starts again when what it should show changes. */
class Column {
  #subject;
  #controller;

  constructor(element, fill) {
    Object.assign(this, { element, fill });
  }

  /** With no subject, it stops asking. */
  show(subject, onSignOut) {
    if (JSON.stringify(subject) === this.#subject) return;
    this.#subject = JSON.stringify(subject);
    this.#controller?.abort();
    this.#controller = new AbortController();
    update(this.element, subject && note("Loading…"));
    if (subject) this.#run(subject, this.#controller.signal, onSignOut);
  }

  /** `fill` returns true to be called again. So it is after a failure that may pass. */
  async #run(subject, signal, onSignOut) {
    const draw = (...children) => signal.aborted || update(this.element, children);
    while (!signal.aborted) {
      const attempt = new AbortController();
      try {
        if (!(await this.fill(subject, AbortSignal.any([signal, attempt.signal]), draw))) return;
      } catch (error) {
        if (signal.aborted) return;
        if (error.status === 401) return onSignOut(error.message);
        if (!error.reason) throw error;
        draw(h("div.card.bad", error.message));
        if (error.fate === "refused" && error.reason !== "changes_gone") return;
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      } finally {
        attempt.abort();
      }
    }
  }
}

const keyspaces = new Column($("#keyspaces"), fillKeyspaces);
const partitions = new Column($("#partitions"), fillPartitions);
const keys = new Column($("#keys"), fillKeys);
let keyLimit = KEYS_AT_FIRST;

/** `place` has the escaped names of a keyspace and a partition, or is null if the page is closed. */
export function showData(place, hasMap, onSignOut) {
  const isLive = place && hasToken() && !document.hidden;
  const { keyspace, name } = place ?? {};
  const [byName, byKey] = [$("#partition-prefix"), $("#key-prefix")];
  byName.hidden = !keyspace;
  byKey.hidden = !name;
  keyspaces.show(isLive ? {} : null, onSignOut);
  partitions.show(isLive && keyspace ? { keyspace, prefix: byName.value } : null, onSignOut);
  const range = { keyspace, name, prefix: byKey.value, limit: keyLimit };
  keys.show(isLive && name ? range : null, onSignOut);
  update($("#keys-title"), name ? title(place, hasMap) : note("Choose a partition to see its keys."));
  markChoices();
}

export function showMoreKeys() {
  keyLimit = Math.min(MOST_KEYS, keyLimit * 5);
}

export function resetKeys() {
  [keyLimit, $("#key-prefix").value] = [KEYS_AT_FIRST, ""];
}

const note = (...text) => h("p.muted", text);

function title({ keyspace, name }, hasMap) {
  return [
    h("h1.grow", h(`span.${tint(keyspace)}`, readable(keyspace)), "/", readable(name)),
    hasMap && h("a.back", { href: `#/partition/${keyspace}/${name}` }, "Where it is →"),
  ];
}

function markChoices() {
  for (const link of document.querySelectorAll("a.choice")) {
    link.ariaCurrent = `${location.hash}/`.startsWith(`${link.hash}/`);
  }
}

async function fillKeyspaces(_, signal, draw) {
  const row = ({ name, f_d, f_z }) =>
    h(
      "a.choice",
      { href: dataPage(name) },
      h(`b.${tint(name)}`, name),
      h("p", `may lose ${plural(f_d, "node")} per zone`, f_z > 0 && `, and ${plural(f_z, "zone")}`),
    );
  const listed = await read("list-keyspaces", {}, signal);
  draw(listed.keyspaces.map(row));
  markChoices();
}

async function fillPartitions({ keyspace, prefix }, signal, draw) {
  const row = ({ partition, zones, lost_with }) =>
    h(
      "a.choice.row",
      { href: dataPage(keyspace, escapeName(partition)) },
      h("span.grow", readable(escapeName(partition))),
      zones.length
        ? h("small", { title: zones.join(", ") }, zones.length > 1 ? plural(zones.length, "zone") : zones)
        : h("small.bad", `lost with ${lost_with}`),
    );
  let [first, total] = [[], 0];
  /** Lists the directory, or a registry of issued names, and says whether it got to the end. */
  async function list(registry) {
    let [page_token, registries] = ["", []];
    for (let pages = 0; page_token !== undefined && pages < MOST_DIRECTORY_PAGES; pages++) {
      const page = await read("list-partitions", { keyspace, prefix, registry, page_token }, signal);
      first = [...first, ...page.entries.slice(0, PARTITIONS_SHOWN)]
        .sort((a, b) => (binary(a.partition) < binary(b.partition) ? -1 : 1))
        .slice(0, PARTITIONS_SHOWN);
      [total, page_token] = [total + page.entries.length, page.next_page_token];
      registries.push(...page.registries);
    }
    // A registry is out of reach while its zone is, and the other names are still worth showing.
    const issued = await Promise.all(registries.map((it) => list(it.partition).catch(() => false)));
    signal.throwIfAborted();
    return page_token === undefined && issued.every(Boolean);
  }
  const isWhole = await list("");
  const whole = `${total > first.length ? `The first ${first.length} of ` : ""}${plural(total, "partition")}`;
  const partial = "These are only some, since the cluster is too large to list here or a zone did not answer. Try `edgeward ls`.";
  draw(note(isWhole ? whole : partial), h("div", first.map(row)));
  markChoices();
}

async function fillKeys({ keyspace, name, prefix, limit }, signal, draw) {
  const copy = new Keys(limit);
  await copy.follow({ keyspace, partition: unescapeName(name), prefix }, signal, () => {
    const { items, version } = copy;
    const isCut = copy.count > items.length;
    const extent = `${isCut ? `the first ${count(items.length)} of ` : ""}${plural(copy.count, "key")}`;
    const heading = ["Key", "Value", "Version", "Expires"].map((text) => h("th", text));
    draw(
      note(h("i.up"), ` Live: ${extent}, at version ${version}`),
      items.length > 0 && h("table", h("thead", h("tr", heading)), h("tbody", items.map(keyRow))),
      isCut && limit < MOST_KEYS && h("button", { id: "more-keys" }, "Show more"),
    );
  });
  return true;
}

/** A row with a new version is a new element, and so flashes again. */
function keyRow({ key, value, version, expires_at_ms, isChanged }) {
  return h(
    isChanged ? "tr.changed" : "tr",
    { "data-version": version },
    h("td", excerpt(key)),
    h("td", excerpt(value)),
    h("td.muted", String(version)),
    h("td.muted", expires_at_ms ? `in ${duration(expires_at_ms - Date.now())}` : "never"),
  );
}

/** Bytes that are not text are shown in hexadecimal. */
function excerpt(bytes) {
  const hex = (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0");
  const isText = typeof bytes === "string" && !/[\x00-\x08\x0e-\x1f]/.test(bytes);
  const whole = isText ? bytes : binary(bytes);
  const part = whole.slice(0, isText ? VALUE_CHARACTERS : VALUE_CHARACTERS / 3);
  return [
    isText ? part : h("span.muted", [...part].map(hex).join(" ")),
    part.length < whole.length && h("span.muted", `… (${plural(binary(bytes).length, "byte")})`),
  ];
}
