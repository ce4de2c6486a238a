// The SDK for browsers, and for any other runtime that has their `fetch` and `WebSocket`.

import { Client } from "./client.js";
import { type Platform, clock } from "./platform.js";
import { type ConnectOptions, Session } from "./session.js";

export * from "./index.js";
export type { ConnectOptions };

const browser: Platform = {
  ...clock,
  hearsBytes: false,

  async get(url, headers, signal) {
    return (await fetch(url, { headers, signal, cache: "no-store" })).text();
  },

  open(url, protocol, { onOpen, onMessage, onClose }) {
    const socket = new WebSocket(url, protocol);
    let hint = ". Is the node up, and this page's origin in its --allow-origin?";
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      hint = "";
      onOpen();
    };
    socket.onmessage = ({ data }) => onMessage(new Uint8Array(data));
    socket.onclose = ({ code }) => onClose(`the socket closed with code ${code}${hint}`);
    return socket;
  },
};

/** Learns the cluster's topology from any of the given nodes, and opens streams to the near ones. */
export async function connect(options: ConnectOptions): Promise<Client> {
  const urlOf = (address: string, publicUrl?: string) => publicUrl ?? `https://${address}`;
  return new Client(await Session.open(browser, options, urlOf));
}
