// The addresses of the console's pages, and partitions' names as they appear there.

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
export const nodePage = (id) => `#/node/${id}`;
/** Both names must be escaped already. */
export const dataPage = (...names) => ["#/data", ...names].join("/");

/** The API's form of a name that came from a URL. */
export function unescapeName(escaped) {
  const byte = (_, hex) => String.fromCharCode(parseInt(hex, 16));
  return { base64: btoa(binary(escaped).replace(/%([0-9a-f]{2})/gi, byte)) };
}

/** One character for each byte of a name, key or value, so that strings compare as the store's do. */
export function binary(bytes) {
  if (typeof bytes !== "string") return atob(bytes.base64);
  return Array.from(new TextEncoder().encode(bytes), (byte) => String.fromCharCode(byte)).join("");
}
