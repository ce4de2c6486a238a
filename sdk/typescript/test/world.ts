// A client on a virtual clock, with the scripted nodes that sdk/cases.json assumes.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setImmediate as settle } from "node:timers/promises";
import { Client } from "../src/client.js";
import { routeOf } from "../src/dispatch/call.js";
import type { EdgewardError } from "../src/errors.js";
import type { Platform, SocketListeners } from "../src/platform.js";
import { type ConnectOptions, Session } from "../src/session.js";
import type { CallOptions } from "../src/types.js";
import { watch } from "../src/wire/requests.js";
import { decode, encode } from "./proto.js";

interface Table {
  site: string;
  zones: { name: string; round_trips_ms: number[]; sites: { name: string; nodes: number[] }[] }[];
  cases: { name: string; player?: boolean; steps: unknown[] }[];
}

export const TABLE: Table = JSON.parse(
  readFileSync(new URL("../../../cases.json", import.meta.url), "utf8"),
);

interface Connection {
  listeners: SocketListeners;
  unread: Uint8Array[];
  isAccepted: boolean;
  hello?: { token: string; site: string };
  /** Whether the node has sent its first batch. */
  isOpen: boolean;
  received: number;
  bufferedAmount: number;
}

export class ScriptedNode {
  connection: Connection | undefined;
  demand = 0;
  pings = 0;
  /** It takes connections and calls, and says nothing. */
  silent = false;
  /** It answers no ping. */
  deaf = false;
  advice = { avoid: false, slow: false, max_wait_ms: 0, call_limit: 2 ** 32, catalog_version: 1 };
  refusal: object | undefined;

  say(batch: object): void {
    if (this.silent || !this.connection?.hello) return;
    this.connection.isOpen = true;
    this.connection.listeners.onMessage(encode("ReplyBatch", { ...this.advice, ...batch }));
  }
}

export interface Started {
  state: "pending" | "succeeded" | "failed";
  error?: EdgewardError;
  attempts: { node: number; tag: string; request: object }[];
}

export class World implements Platform {
  readonly hearsBytes = true;
  readonly nodes = new Map<number, ScriptedNode>();
  /** A group of calls has one name. */
  readonly calls = new Map<string, Started[]>();
  /** The attempts that no step has taken yet. */
  untaken: { name: string; node: number; timeoutMs: number }[] = [];
  topology = { catalog_version: 1, one_socket: false, zones: structuredClone(TABLE.zones) };
  /** Once it is set, nobody gives the topology, and this collects who was asked. */
  askedInVain?: Set<string>;
  client!: Client;
  #session!: Session;
  /** The label of the call that has each. */
  readonly #moveIds = new Map<string, string>();
  #now = 0;
  #seed = 0;
  readonly #timers = new Set<{ at: number; run(): void }>();

  static async create(
    seed = 1,
    options: Partial<ConnectOptions> = {},
    isPlayer = false,
  ): Promise<World> {
    const world = new World();
    world.topology.one_socket = isPlayer;
    world.#seed = seed;
    const all = { addresses: ["https://n0"], token: "first", site: TABLE.site, ...options };
    const opening = Session.open(world, all, (address) => `https://${address}`);
    await world.run(10);
    world.#session = await opening;
    world.client = new Client(world.#session);
    return world;
  }

  now(): number {
    return this.#now;
  }

  random(): number {
    this.#seed = (Math.imul(this.#seed, 1664525) + 1013904223) >>> 0;
    return this.#seed / 2 ** 32;
  }

  setTimer(ms: number, run: () => void): () => void {
    const timer = { at: this.#now + ms, run };
    this.#timers.add(timer);
    return () => this.#timers.delete(timer);
  }

  async get(url: string): Promise<string> {
    if (this.askedInVain?.add(new URL(url).host)) throw new Error("it does not answer");
    const withAddress = (_: string, value: unknown) =>
      _ === "nodes" ? (value as number[]).map((id) => ({ id, client_address: `n${id}` })) : value;
    return JSON.stringify(this.topology, withAddress);
  }

  open(url: string, _protocol: string, listeners: SocketListeners) {
    const node = this.node(Number(new URL(url).host.slice(1)));
    const connection: Connection = {
      listeners,
      unread: [],
      isAccepted: false,
      isOpen: false,
      received: 0,
      bufferedAmount: 0,
    };
    node.connection = connection;
    return {
      get bufferedAmount() {
        return connection.bufferedAmount;
      },
      send: (message: Uint8Array) => void connection.unread.push(message),
      close() {
        if (node.connection === connection) node.connection = undefined;
      },
    };
  }

  get timerCount(): number {
    return this.#timers.size;
  }

  node(id: number): ScriptedNode {
    if (!this.nodes.has(id)) this.nodes.set(id, new ScriptedNode());
    return this.nodes.get(id)!;
  }

  get openStreams(): number[] {
    const open = [...this.nodes].filter(([, node]) => node.connection?.isOpen);
    return open.map(([id]) => id).sort((a, b) => a - b);
  }

  /** The client does not run for this long, as in a hidden tab. */
  freeze(ms: number): void {
    this.#now += ms;
  }

  async run(ms: number): Promise<void> {
    await settle();
    for (; ms > 0; ms--) {
      this.#now++;
      for (const timer of [...this.#timers]) {
        if (timer.at <= this.#now && this.#timers.delete(timer)) timer.run();
      }
      await settle();
      for (const [id, node] of this.nodes) this.#read(id, node);
    }
    await settle();
  }

  /** Starts one more call of this name. Its request carries the name and the call's number. */
  start(name: string, op = "put", address = "p", options: CallOptions = {}): Started {
    const group = this.calls.get(name) ?? [];
    const label = `${name}/${group.length}`;
    const started: Started = { state: "pending", attempts: [] };
    this.calls.set(name, group);
    group.push(started);
    const [partitionName = "", keyspace = "local"] = address.split("/").reverse();
    const partition = this.client.partition(keyspace, partitionName);
    const starters: Record<string, () => Promise<unknown>> = {
      put: () => partition.put(label, "", options),
      get: () => partition.get(label, options),
      move: () => partition.moveTo(label, options),
      pin: () => this.client.partition("local", label).pin("s1", options),
      unpin: () => this.client.partition("local", label).unpin(options),
      watch: () =>
        this.#session.call(
          "watch",
          routeOf(keyspace, partitionName),
          watch(partition, label),
          options,
        ),
    };
    starters[op]!().then(
      () => (started.state = "succeeded"),
      (error) => Object.assign(started, { state: "failed", error }),
    );
    return started;
  }

  /** Answers one attempt at every call of this name: the last, or the one with this number. */
  reply(name: string, response: object, attempt?: number): void {
    const attempts = this.calls
      .get(name)!
      .map((call) => call.attempts.at(attempt ? attempt - 1 : -1)!);
    for (const { node, tag } of attempts) this.node(node).say({ replies: [{ tag, ...response }] });
  }

  take(name: string) {
    const taken = this.untaken.filter((attempt) => attempt.name === name);
    this.untaken = this.untaken.filter((attempt) => attempt.name !== name);
    return taken;
  }

  async learn(leader: number, partition?: string, successor?: number): Promise<void> {
    const name = `learn-${this.calls.size}`;
    this.start(name, "put", partition);
    await this.run(1);
    this.take(name);
    this.reply(name, { write: { leader }, successor });
  }

  #read(id: number, node: ScriptedNode): void {
    const { connection } = node;
    if (connection?.isAccepted === false) {
      connection.isAccepted = true;
      connection.listeners.onOpen();
    }
    for (const message of connection?.unread.splice(0) ?? []) {
      if (!connection!.hello) {
        connection!.hello = decode("StreamHello", message) as Connection["hello"];
        node.say({});
        continue;
      }
      const { calls = [], ping, demand = 0 } = decode("CallBatch", message);
      connection!.received += calls.length;
      node.demand = Math.max(node.demand, Number(demand));
      for (const call of calls) this.#receive(id, node, call);
      if (!ping || node.deaf) continue;
      node.pings++;
      // A real socket reports the bytes before the message.
      if (!node.silent) connection!.listeners.onBytes();
      node.say({ pong: true });
    }
  }

  #receive(
    id: number,
    node: ScriptedNode,
    { tag, timeout_ms, ...request }: ReturnType<typeof decode>,
  ): void {
    assert(!request.put || request.put.request_id.length > 0, "a write has a request ID");
    const label =
      request.put?.key ??
      request.get?.key ??
      request.watch?.prefix ??
      request.pin?.partition ??
      request.move.site;
    if (request.move ?? request.pin) {
      const moveId = (request.move ?? request.pin).move_id;
      assert(Number(moveId) > 0, "a move or pin has an ID");
      assert.equal(this.#moveIds.get(moveId) ?? String(label), String(label), "of its own");
      this.#moveIds.set(moveId, String(label));
    }
    const [name, number] = String(label).split("/") as [string, string];
    const { attempts } = this.calls.get(name)![Number(number)]!;
    if (attempts[0]) assert.deepEqual(request, attempts[0].request);
    attempts.push({ node: id, tag, request });
    this.untaken.push({ name, node: id, timeoutMs: timeout_ms });
    if (node.refusal) node.say({ replies: [{ tag, error: node.refusal }] });
  }
}
