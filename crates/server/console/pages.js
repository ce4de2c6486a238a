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
