// Questions to the cluster: the token, and which node to ask.

/** Longer than a node takes to give up on a silent zone. */
const TIMEOUT_MS = 5000;
/** Failures that are the node's own. */
const ASK_ANOTHER = ["unreachable", "too_many_connections", "not_serving"];

/** The node that served the page, then whichever the topology offers. */
let origins = [location.origin];
let current = 0;

/** Moves a token from the link's fragment to this tab's storage, and out of the address bar. */
export function takeTokenFromLink() {
  const [, kind, token] = location.hash.match(/^#(token|demo)=(.+)$/) ?? [];
  if (!kind) return false;
  signIn(token, kind);
  history.replaceState(null, "", location.pathname);
  return true;
}

export function signIn(token, kind = "token") {
  sessionStorage.setItem("token", token.trim());
  sessionStorage.setItem("kind", kind);
}

export const signOut = () => sessionStorage.removeItem("token");
export const hasToken = () => sessionStorage.getItem("token") !== null;
export const isDemo = () => sessionStorage.getItem("kind") === "demo";

/** A page that came over TLS may not turn to a public URL that has none. */
function addressOf(node) {
  const isUsable = node.public_url?.startsWith(location.protocol);
  return isUsable ? node.public_url : `${location.protocol}//${node.client_address}`;
}

/** Nodes to turn to, with neighbours in the list far apart, since a zone fails as one. */
export function learnAddresses(zones) {
  // The demo outlives its nodes, and does the turning itself.
  if (isDemo()) return;
  const ranked = zones.flatMap((zone) => zone.nodes.map((node, rank) => ({ node, rank })));
  ranked.sort((a, b) => a.rank - b.rank);
  const others = ranked.map(({ node }) => addressOf(node));
  origins = [...new Set([origins[current], location.origin, ...others])];
  current = 0;
}

/** Throws an error with the API's `reason`. If a node is silent, the next question goes elsewhere. */
export async function ask(path, method = "GET") {
  const asked = current;
  let response, body;
  try {
    const headers = { authorization: `Bearer ${sessionStorage.getItem("token")}` };
    const signal = AbortSignal.timeout(TIMEOUT_MS);
    response = await fetch(origins[asked] + path, { method, headers, signal, cache: "no-store" });
    body = await response.json();
  } catch {
    body = { error: { reason: "unreachable", message: `${origins[asked]} does not answer` } };
  }
  if (!body.error) return body;
  if (ASK_ANOTHER.includes(body.error.reason) && current === asked) {
    current = (current + 1) % origins.length;
  }
  throw Object.assign(new Error(body.error.message), body.error, { status: response?.status });
}
