// The SDK for browsers, and for any other runtime that has their `fetch` and `WebSocket`.

import { Client } from "./client.js";
import { type Platform, type Socket, type SocketListeners, clock } from "./platform.js";
import { type ConnectOptions, Session } from "./session.js";

export * from "./index.js";
export type { ConnectOptions };

/** Chromium counts a page's failed sockets for up to this long. */
const FAILURES_COUNT_MS = 240_000;
const HINT = ". Is the node up, and this page's origin in its --allow-origin?";

/** When a node last could not be reached. */
let failedAt = -Infinity;

const browser: Platform = {
  ...clock,
  hearsBytes: false,

  async get(url, headers, signal) {
    return (await fetch(url, { headers, signal, cache: "no-store" })).text();
  },

  open(url, protocol, listeners) {
    return performance.now() - failedAt < FAILURES_COUNT_MS
      ? openIfThere(url, protocol, listeners)
      : open(url, protocol, listeners);
  },
};

function open(url: string, protocol: string, listeners: SocketListeners): Socket {
  const socket = new WebSocket(url, protocol);
  let isOpen = false;
  socket.binaryType = "arraybuffer";
  socket.onopen = () => {
    isOpen = true;
    listeners.onOpen();
  };
  socket.onmessage = ({ data }) => listeners.onMessage(new Uint8Array(data));
  socket.onclose = ({ code }) => {
    if (!isOpen) failedAt = performance.now();
    listeners.onClose(`the socket closed with code ${code}${isOpen ? "" : HINT}`);
  };
  return socket;
}

/** Each socket that fails makes Chromium delay the page's next ones, by up to 5 s. No request does. */
function openIfThere(url: string, protocol: string, listeners: SocketListeners): Socket {
  const closing = new AbortController();
  let socket: Socket | undefined;
  const probe = url.replace(/^ws/, "http").replace(/v1\/stream$/, "livez");
  fetch(probe, { mode: "no-cors", cache: "no-store", signal: closing.signal })
    .then(() => void (closing.signal.aborted || (socket = open(url, protocol, listeners))))
    .catch((error: unknown) => {
      failedAt = performance.now();
      listeners.onClose(`${error}${HINT}`);
    });
  return {
    get bufferedAmount() {
      return socket?.bufferedAmount ?? 0;
    },
    send: (message) => socket?.send(message),
    close() {
      closing.abort();
      socket?.close();
    },
  };
}

/** Learns the cluster's topology from any of the given nodes, and opens streams to the near ones. */
export async function connect(options: ConnectOptions): Promise<Client> {
  const urlOf = (address: string, publicUrl?: string) => publicUrl ?? `https://${address}`;
  return new Client(await Session.open(browser, options, urlOf));
}
