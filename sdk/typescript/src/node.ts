// The SDK for Node, whose own `fetch` and `WebSocket` cannot be told to trust a cluster's authority.

import { once } from "node:events";
import { readFile } from "node:fs/promises";
import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { type PeerCertificate, type TLSSocket, checkServerIdentity } from "node:tls";
import { urlToHttpOptions } from "node:url";
import { WebSocket } from "ws";
import { parseAddresses } from "./address.js";
import { Client } from "./client.js";
import { Names } from "./names.js";
import { type Platform, clock } from "./platform.js";
import { type ConnectOptions as CommonOptions, Session } from "./session.js";

export * from "./index.js";

/** Every node's certificate has this name. */
const ANY_NODE = "edgeward";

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
  const addresses = parseAddresses(options.addresses);
  const ca = options.ca ? readPem(options.ca) : undefined;
  const exposed = ca && addresses.find(isPlainAndRemote);
  if (exposed) throw new TypeError(`${exposed} has no TLS, so \`ca\` could not vouch for it`);
  const scheme = addresses.every((it) => it.startsWith("http://")) ? "http" : "https";
  const urlOf = (address: string, publicUrl?: string) =>
    (!ca && publicUrl) || `${scheme}://${address}`;
  return new Client(await Session.open(platform(addresses, ca, options.agent), options, urlOf));
}

/** Connects with `EDGEWARD_ADDRESS`, `EDGEWARD_TOKEN`, `EDGEWARD_CA` and `EDGEWARD_SITE`. */
export async function connectFromEnv(options: Partial<ConnectOptions> = {}): Promise<Client> {
  const variable = (name: string) => process.env[`EDGEWARD_${name}`]?.trim() || undefined;
  const { addresses = variable("ADDRESS")?.split(","), token = variable("TOKEN") } = options;
  if (!addresses || !token) throw new TypeError("set EDGEWARD_ADDRESS and EDGEWARD_TOKEN");
  const path = variable("CA");
  const ca = options.ca ?? (path && (await readFile(path)));
  return connect({ ...options, addresses, token, ca, site: options.site ?? variable("SITE") });
}

/** Node would silently trust nothing if it could not read the text. */
function readPem(ca: string | Buffer): string {
  const encoding = ca[0] === 0xff ? "utf-16le" : ca[0] === 0xfe ? "utf-16be" : "utf-8";
  const pem = (typeof ca === "string" ? ca : new TextDecoder(encoding).decode(ca)).trim();
  if (!pem.includes("CERTIFICATE-----")) throw new TypeError("`ca` holds no PEM certificate");
  return pem;
}

/** When all of a name's addresses fail, Node's own error has no message. */
const causeOf = (error: Error): Error =>
  error instanceof AggregateError ? error.errors.at(-1) : error;

const hostOf = (url: string) => urlToHttpOptions(new URL(url)).hostname!;

function isPlainAndRemote(address: string): boolean {
  const loopback = /^(localhost|127(\.\d+){3}|\[::1\])$/;
  return /^http:/i.test(address) && !loopback.test(new URL(address).hostname);
}

function platform(seeds: string[], ca?: string, agent?: http.Agent): Platform {
  const names = new Names(clock.now);
  /** By URL. Node's agents keep them for requests, but `ws` has no agent. */
  const sessions = new Map<string, Buffer | undefined>();
  // A seed may be a tunnel, or one name for all nodes.
  const checkSeed = (host: string, certificate: PeerCertificate) =>
    checkServerIdentity(ANY_NODE, certificate) && checkServerIdentity(host, certificate);
  const optionsFor = (url: string): object => ({
    ca,
    agent,
    lookup: names.lookup,
    autoSelectFamily: true,
    ...(ca && seeds.includes(new URL(url.replace(/^ws/, "http")).origin)
      ? { checkServerIdentity: checkSeed }
      : {}),
  });
  return {
    ...clock,
    hearsBytes: true,

    async lookUp(urls, signal) {
      if (agent || signal?.aborted) return;
      let stop = () => {};
      await new Promise<void>((resolve) => {
        stop = () => resolve();
        signal?.addEventListener("abort", stop);
        Promise.any(urls.map((url) => names.find(hostOf(url)))).then(stop, stop);
      });
      signal?.removeEventListener("abort", stop);
    },

    async get(url, given, signal) {
      const headers = { ...given, connection: "close" };
      const { get } = url.startsWith("https:") ? https : http;
      const request = get(url, { ...optionsFor(url), headers, signal });
      // A request that is aborted after its response has come reports that as well.
      request.on("error", () => {});
      const [response] = await once(request, "response").catch((it) => Promise.reject(causeOf(it)));
      return text(response);
    },

    open(url, protocol, { onOpen, onBytes, onMessage, onClose }) {
      const options = { ...optionsFor(url), session: sessions.get(url), perMessageDeflate: false };
      const socket = new WebSocket(url, protocol, options);
      socket.on("upgrade", (response) => {
        response.socket.prependListener("data", onBytes);
        if (url.startsWith("wss:")) sessions.set(url, (response.socket as TLSSocket).getSession());
      });
      socket.on("open", onOpen);
      socket.on("message", (message: Buffer) => onMessage(message));
      socket.on("error", (error) => onClose(causeOf(error).message));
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
