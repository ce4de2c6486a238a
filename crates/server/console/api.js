// Questions to the cluster: the token, and which node to ask.

/** Longer than a node takes to give up on a silent zone. */
const TIMEOUT_MS = 5000;
/** A watch has a step every 5 s, even if nothing changes. */
const SILENCE_MS = 8000;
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
  const options = { method, signal: AbortSignal.timeout(TIMEOUT_MS) };
  try {
    return await readJson(await send(origins[asked], path, options));
  } catch (error) {
    if (ASK_ANOTHER.includes(error.reason) && current === asked) {
      current = (current + 1) % origins.length;
    }
    throw error;
  }
}

/** Calls a method that shows data. Only the node that served the page lets it do that. */
export async function read(method, fields, signal) {
  const limit = AbortSignal.timeout(2 * TIMEOUT_MS);
  return readJson(await post(method, fields, AbortSignal.any([signal, limit])));
}

/** Gives the steps of a watch, several at a time if they come fast. It ends only by throwing. */
export async function* watch(fields, signal) {
  const silence = new AbortController();
  const unlessSilent = (news) => {
    const timer = setTimeout(() => silence.abort(), SILENCE_MS);
    return news.finally(() => clearTimeout(timer));
  };
  const either = AbortSignal.any([signal, silence.signal]);
  const response = await unlessSilent(post("watch", fields, either));
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unfinished = ""; ; ) {
    const { value } = await unlessSilent(reader.read()).catch(() => ({}));
    if (value === undefined) throw unreachable(location.origin);
    const lines = (unfinished + value).split("\n");
    unfinished = lines.pop();
    if (lines.length > 0) yield lines.map((line) => checked(JSON.parse(line)));
  }
}

function post(method, fields, signal) {
  // Looking at a partition must not draw it away from its players.
  const headers = { "edgeward-observer": "true" };
  const options = { method: "POST", headers, body: JSON.stringify(fields), signal };
  return send(location.origin, `/v1/${method}`, options);
}

async function send(origin, path, options) {
  const authorization = `Bearer ${sessionStorage.getItem("token")}`;
  const headers = { authorization, ...options.headers };
  const response = await fetch(origin + path, { ...options, headers, cache: "no-store" }).catch(
    () => Promise.reject(unreachable(origin)),
  );
  if (!response.ok) checked(await readJson(response), response.status);
  return response;
}

const readJson = (response) =>
  response.json().catch(() => Promise.reject(unreachable(new URL(response.url).origin)));

function checked(body, status) {
  if (body.error) throw Object.assign(new Error(body.error.message), body.error, { status });
  return body;
}

const unreachable = (origin) =>
  Object.assign(new Error(`${origin} does not answer`), { reason: "unreachable" });
