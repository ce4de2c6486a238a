// Building and updating the page. Text is only ever inserted as text, since clients choose names.

/** A feed stands still while somebody is aiming at one of its rows. */
const HELD = ".feed:hover, .feed:has(:focus-visible)";

/** Makes an element from a `tag.class.class`, optional attributes, and children. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ");
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...flatten(rest));
  return element;
}

/** Changes only what differs, so that a click, the focus or a selection survives a refresh. */
export function update(parent, ...children) {
  const wanted = flatten(children).map((it) => (it instanceof Node ? it : new Text(it)));
  wanted.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(fresh);
    else if (!old.cloneNode().isEqualNode(fresh.cloneNode())) old.replaceWith(fresh);
    else if (old instanceof Element && !old.matches(HELD)) update(old, [...fresh.childNodes]);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function flatten(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

export const $ = (selector) => document.querySelector(selector);
export const sum = (items, term) => items.reduce((total, item) => total + term(item), 0);
export const count = (number) => Math.round(number).toLocaleString("en");
export const millis = (ms) => `${ms < 10 ? ms.toFixed(1) : count(ms)} ms`;
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;

const compact = new Intl.NumberFormat("en", { notation: "compact" });
export const brief = (number) => compact.format(number);

export function ago(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 100) return `${seconds} s ago`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min ago`;
  return `${count(seconds / 3600)} h ago`;
}

/** A partition's name arrives as text, or as `{base64}`. Either way, this is its form in a URL. */
export function escapeName(name) {
  if (typeof name === "string") return encodeURIComponent(name);
  const escape = (byte) => `%${byte.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return [...atob(name.base64)].map(escape).join("");
}

export function readable(escaped) {
  try {
    return decodeURIComponent(escaped);
  } catch {
    return escaped;
  }
}

export const partitionPage = (keyspace, name) => `#/partition/${keyspace}/${escapeName(name)}`;
export const zonePage = (zone) => `#/zone/${encodeURIComponent(zone.name)}`;
