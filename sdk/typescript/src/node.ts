// The SDK for Node, whose own `fetch` and `WebSocket` cannot be told to trust a cluster's authority.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { WebSocket } from "ws";
import { Client } from "./client.js";
import { type Platform, clock } from "./platform.js";
import { type ConnectOptions as CommonOptions, Session } from "./session.js";

export * from "./index.js";

export interface ConnectOptions extends CommonOptions {
  /**
   * The cluster's `ca.pem`. With it, the client dials the nodes' own addresses, as a server does.
   * Without it, the client dials their public URLs, as a browser does.
   */
  ca?: string | Buffer;
  /** Makes the connections, such as through a proxy. */
  agent?: http.Agent;
}

/** Learns the cluster's topology from any of the given nodes, and opens streams to the near ones. */
export async function connect(options: ConnectOptions): Promise<Client> {
  const { addresses, ca } = options;
  const exposed = ca && addresses.find(isPlainAndRemote);
  if (exposed) throw new TypeError(`${exposed} has no TLS, so \`ca\` could not vouch for it`);
  const scheme = addresses.every((it) => it.startsWith("http://")) ? "http" : "https";
  const urlOf = (address: string, publicUrl?: string) =>
    (!ca && publicUrl) || `${scheme}://${address}`;
  return new Client(await Session.open(platform(options), options, urlOf));
}

/** Connects with `EDGEWARD_ADDRESS`, `EDGEWARD_TOKEN`, `EDGEWARD_CA` and `EDGEWARD_SITE`. */
export async function connectFromEnv(options: Partial<ConnectOptions> = {}): Promise<Client> {
  const { EDGEWARD_ADDRESS, EDGEWARD_TOKEN, EDGEWARD_CA, EDGEWARD_SITE } = process.env;
  const { addresses = EDGEWARD_ADDRESS?.split(","), token = EDGEWARD_TOKEN } = options;
  if (!addresses || !token) throw new TypeError("set EDGEWARD_ADDRESS and EDGEWARD_TOKEN");
  const ca = options.ca ?? (EDGEWARD_CA ? await readFile(EDGEWARD_CA) : undefined);
  return connect({
    ...options,
    addresses,
    token,
    ca,
    site: options.site ?? (EDGEWARD_SITE || undefined),
  });
}

function isPlainAndRemote(address: string): boolean {
  const loopback = /^(localhost|127(\.\d+){3}|\[::1\])$/;
  return /^http:/i.test(address) && !loopback.test(new URL(address).hostname);
}

function platform({ ca, agent }: ConnectOptions): Platform {
  return {
    ...clock,
    hearsBytes: true,

    async get(url, token, signal) {
      const headers = { authorization: `Bearer ${token}`, connection: "close" };
      const { get } = url.startsWith("https:") ? https : http;
      const request = get(url, { ca, agent, headers, signal });
      // A request that is aborted after its response has come reports that as well.
      request.on("error", () => {});
      const [response] = await once(request, "response");
      return text(response);
    },

    open(url, protocol, { onOpen, onBytes, onMessage, onClose }) {
      const socket = new WebSocket(url, protocol, { ca, agent, perMessageDeflate: false });
      socket.on("upgrade", (response) => response.socket.prependListener("data", onBytes));
      socket.on("open", onOpen);
      socket.on("message", (message: Buffer) => onMessage(message));
      socket.on("error", (error) => onClose(error.message));
      socket.on("close", (code) => onClose(`the socket closed with code ${code}`));
      return {
        get bufferedAmount() {
          return socket.bufferedAmount;
        },
        send: (message) => socket.send(message),
        // A polite close would wait for a node that may be dead, and keep the process alive.
        close: () => socket.terminate(),
      };
    },
  };
}
