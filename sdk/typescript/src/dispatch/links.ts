// The nodes that a client may use, its connection to each, and the choice among them.

import { EdgewardError, type Failure, refused, retryable } from "../errors.js";
import { type Platform, type Socket, jitter } from "../platform.js";
import type { ClusterNode, Topology } from "../topology.js";
import { type ReplyBatch, BatchReader } from "../wire/replies.js";
import type { Call } from "./call.js";
import { Keepalive } from "./keepalive.js";
import type { Timers } from "./queues.js";
import { Standing, Stream } from "./stream.js";

/** The client's site, and the rest of its zone. Streams to these are always kept open. */
const HOME_TIERS = 2;
/** Another zone is a last resort, and a few of its nodes are enough. */
const NODES_PER_FAR_ZONE = 3;
const CONNECT_TIMEOUT_MS = 3000;
const FIRST_RECONNECT_MS = 20;
const MAX_RECONNECT_MS = 500;
/** How long a tier has to give a stream, beyond its round trips, before the next is tried too. */
const TIER_PATIENCE_MS = 100;
const HANDSHAKE_ROUND_TRIPS = 3;
/** How long a node has to give a player a stream before another is dialled too. */
const SEAT_PATIENCE_MS = 500;
const LONGEST_DIAL_GAP_MS = 2000;
/** A player passes over a tier in which so many nodes have yet to answer. */
const MOST_OPENING = 2;
const FIRST_DOUBT_GAP_MS = 1000;
const LONGEST_DOUBT_GAP_MS = 16_000;
/** After so long with no doubt, the gaps begin again. */
const CALM_MS = 60_000;

/** What the links need from the dispatcher, and tell it. */
export interface Owner {
  readonly timers: Timers<Call>;
  hello(): Uint8Array<ArrayBuffer>;
  /** There is no batch if only part of one has come. */
  onHeard(stream: Stream, batch?: ReplyBatch): void;
  /** There is no stream if the connection never got that far. */
  onClosed(stream: Stream | undefined, why: Failure): void;
}

interface Link {
  readonly node: ClusterNode;
  tier: number;
  socket?: Socket;
  /** Present once the node's first batch has come. */
  stream?: Stream;
  /** When it began to open, or when it is to be opened again. */
  since: number;
  failures: number;
}

interface Tier {
  readonly links: readonly Link[];
  readonly roundTripMs: number;
}

/** A player's dials since it last had a node of its own zone, the last one's time, and the gap after it. */
const SEATED = { dials: 0, at: -Infinity, gapMs: 0 };

const standingOf = (link: Link) => link.stream?.standing ?? Standing.Unreachable;
const isUsable = (link: Link) => standingOf(link) <= Standing.Slow;
const isOpening = (link: Link) => link.socket !== undefined && !link.stream;

export class Links {
  readonly #platform: Platform;
  readonly #owner: Owner;
  #links = new Map<number, Link>();
  /** Nearest first. */
  #tiers: Tier[] = [];
  /** How many tiers should have streams, their links, and since when. */
  #reach = HOME_TIERS;
  #inReach: readonly Link[] = [];
  #reachedAt = 0;
  /** Only a player has one. All tiers are then in its reach, but one node has a stream. */
  #seat: typeof SEATED | undefined;
  /** When a player last left a node for want of service, and the gap that follows. */
  #doubted = { at: -Infinity, gapMs: 0 };
  #siteLeader: number | undefined;
  /** All of them, in reach or not. */
  #nodes: Topology["nodes"] = new Map();

  constructor(platform: Platform, owner: Owner) {
    this.#platform = platform;
    this.#owner = owner;
  }

  /** Gives the streams that it has ended, because their nodes are gone or have a new address. */
  setTopology(now: number, topology: Topology, site: string): Stream[] {
    const old = this.#links;
    const isKept = (node: ClusterNode) => old.get(node.id)?.node.url === node.url;
    const tiers = tiersOf(topology, site, (node) => (isKept(node) ? -1 : this.#platform.random()));
    this.#links = new Map();
    this.#nodes = topology.nodes;
    this.#tiers = tiers.map(({ nodes, roundTripMs }, tier) => {
      const links = nodes.map((node) => {
        const link = isKept(node) ? old.get(node.id)! : { node, tier, since: now, failures: 0 };
        link.tier = tier;
        this.#links.set(node.id, link);
        return link;
      });
      return { links, roundTripMs };
    });
    this.#seat = topology.oneSocket ? (this.#seat ?? SEATED) : undefined;
    this.#setReach(Math.min(this.#reach, tiers.length));
    this.#reachedAt = now;
    const inReach = new Set(this.#inReach);
    return [...old.values()].flatMap((link) => (inReach.has(link) ? [] : this.#rest(now, link)));
  }

  /** Ends every connection, to be opened again at once, and gives the streams among them. */
  closeAll(now: number): Stream[] {
    this.#seat &&= SEATED;
    this.#setReach(HOME_TIERS);
    this.#reachedAt = now;
    this.#siteLeader = undefined;
    return [...this.#links.values()].flatMap((link) => this.#rest(now, link));
  }

  /** Ends a connection that has failed. The pause before the next grows with each failure. */
  close(now: number, node: number, why: Failure): void {
    const link = this.#links.get(node)!;
    const { failures } = link;
    const [stream] = this.#rest(now, link);
    const pauseMs = Math.min(FIRST_RECONNECT_MS * 2 ** failures, MAX_RECONNECT_MS);
    link.since = now + (why.retryAfterMs ?? 0) + jitter(this.#platform, pauseMs);
    link.failures = failures + 1;
    this.#owner.onClosed(stream, why);
  }

  stream(node: number): Stream | undefined {
    return this.#links.get(node)?.stream;
  }

  get streams(): Stream[] {
    return this.#inReach.map((link) => link.stream).filter((stream) => stream !== undefined);
  }

  get bestStanding(): number {
    return Math.min(Standing.Unreachable, ...this.#inReach.map(standingOf));
  }

  /** Whether a node is usable, and the others that calls might go to are open or have failed. */
  get isSettled(): boolean {
    const links = this.#inReach;
    return links.some(isUsable) && !links.some(isOpening);
  }

  /** A site's partitions are led from few nodes, so this is the best guess for a new partition. */
  get siteLeader(): number | undefined {
    return this.#siteLeader;
  }

  wayTo(leader: number): string {
    const link = this.#links.get(leader);
    if (link && link.tier < HOME_TIERS && isUsable(link)) return "direct";
    const node = this.#nodes.get(leader);
    return node ? `zone ${node.zone}` : "unknown";
  }

  /** The successor's stream, or for a distant leader the site leader's, which is awake anyway. */
  standIn(leader: number, successor: number): Stream | undefined {
    const isHome = (node: number) => (this.#links.get(node)?.tier ?? Infinity) < HOME_TIERS;
    const node = isHome(leader) || isHome(successor) ? successor : this.#siteLeader;
    return node === undefined ? undefined : this.stream(node);
  }

  noteLeader(node: number): void {
    if (this.#links.get(node)?.tier === 0) this.#siteLeader = node;
  }

  /** Whether most nodes of this zone have lately been silent, and have spoken again. */
  isZoneStarved(now: number): boolean {
    const links = this.#inReach.filter((link) => link.tier < HOME_TIERS);
    return 2 * links.filter((link) => link.stream?.keepalive.isStarved(now)).length > links.length;
  }

  /**
   * A call has had no service through the stream. A player has no other to try, and so looks for one.
   * It does so ever more seldom, since no node can serve a partition that is down.
   */
  doubt(now: number, stream: Stream): void {
    const { at, gapMs } = this.#doubted;
    const isHome = this.#links.get(stream.node)!.tier < HOME_TIERS;
    if (!this.#seat || !isHome || now - at < gapMs || !stream.isDoubtful(now)) return;
    const longerMs = Math.min(2 * gapMs, LONGEST_DOUBT_GAP_MS);
    this.#doubted = { at: now, gapMs: now - at < CALM_MS ? longerMs : FIRST_DOUBT_GAP_MS };
    stream.doubt(now);
  }

  /** The best usable stream that `accept` lets through, as "Choosing a node" specifies. */
  choose(
    hash: number,
    leader: number | undefined,
    leaving: number | undefined,
    accept?: (stream: Stream) => boolean,
  ): Stream | undefined {
    const leavingSite = leaving === undefined ? undefined : this.#links.get(leaving)?.node.site;
    let best: Stream | undefined;
    let fewestFlaws = Infinity;
    /** Gives whether no later link can be better. */
    const consider = (link: Link): boolean => {
      if (standingOf(link) > Standing.CutOff || accept?.(link.stream!) === false) return false;
      // Each flaw outweighs all later ones together.
      const flaws =
        (link.stream!.isCutOff ? 16 : 0) +
        (link.node.id === leaving ? 8 : 0) +
        (link.tier >= HOME_TIERS ? 4 : 0) +
        (standingOf(link) === Standing.Slow ? 2 : 0) +
        (link.node.site === leavingSite ? 1 : 0);
      if (flaws < fewestFlaws) {
        best = link.stream;
        fewestFlaws = flaws;
      }
      return flaws === 0;
    };
    const leading = leader === undefined ? undefined : this.#links.get(leader);
    if (leading && leading.tier < HOME_TIERS && consider(leading)) return best;
    for (const { links } of this.#tiers.slice(0, this.#reach)) {
      // The hash keeps a partition on one forwarder, whose own hints then stay good.
      if (links.some((_, at) => consider(links[(hash + at) % links.length]!))) break;
    }
    return best;
  }

  /**
   * Opens what is due, and gives the streams that it has ended. The client itself was not running for
   * the last `ownPauseMs`.
   */
  maintain(now: number, ownPauseMs: number): Stream[] {
    for (const link of this.#inReach.filter(isOpening)) {
      link.since = Math.min(now, link.since + ownPauseMs);
      if (now - link.since < CONNECT_TIMEOUT_MS) continue;
      this.close(now, link.node.id, retryable("unreachable", `${link.node.url} did not answer`));
    }
    if (this.#seat) return this.#keepOne(now);
    this.#adjustReach(now);
    for (const link of this.#inReach) if (!link.socket && now >= link.since) this.#open(now, link);
    return [];
  }

  /** Keeps the nearest usable stream, and looks for another while that is not in the client's zone. */
  #keepOne(now: number): Stream[] {
    const kept = this.#inReach.find(isUsable);
    const wanted = !kept ? Infinity : kept.tier < HOME_TIERS ? 0 : HOME_TIERS;
    const ended: Stream[] = [];
    for (const link of this.#inReach) {
      if (link.tier < wanted || link === kept) continue;
      const isSurplus = isOpening(link) || isUsable(link) || link.stream?.isIdle;
      if (isSurplus) ended.push(...this.#rest(now, link));
      link.failures = 0;
    }
    if (wanted === 0) this.#seat = SEATED;
    else this.#dialOne(now, this.#tiers.slice(0, wanted));
    return ended;
  }

  /** A whole crowd looks at once when its node dies, so each dials one at a time, ever more slowly. */
  #dialOne(now: number, tiers: readonly Tier[]): void {
    const { dials, at, gapMs } = this.#seat!;
    const patienceMs = tiers.some((tier) => tier.links.some(isOpening)) ? SEAT_PATIENCE_MS : 0;
    if (now - at < Math.max(gapMs, patienceMs)) return;
    // In its zone, a site where a node is cut off comes last.
    const cut = this.#inReach.filter((it) => it.stream?.isCutOff).map((it) => it.node.site);
    const distance = ({ tier, node }: Link) =>
      tier < HOME_TIERS && !cut.includes(node.site) ? tier : tier + HOME_TIERS;
    const [first] = tiers
      .flatMap(({ links }) => (links.filter(isOpening).length < MOST_OPENING ? links : []))
      .filter((link) => !link.socket && now >= link.since)
      .map((link) => ({ link, lot: distance(link) + this.#platform.random() }))
      .sort((a, b) => a.link.failures - b.link.failures || a.lot - b.lot);
    if (!first) return;
    const longestMs = Math.min(FIRST_RECONNECT_MS * 2 ** dials, LONGEST_DIAL_GAP_MS);
    this.#seat = { dials: dials + 1, at: now, gapMs: jitter(this.#platform, longestMs) };
    this.#open(now, first.link);
  }

  #setReach(reach: number): void {
    this.#reach = this.#seat ? this.#tiers.length : reach;
    this.#inReach = this.#tiers.slice(0, this.#reach).flatMap((tier) => tier.links);
  }

  /** Reaches further out, or less far, as the nearer tiers allow. */
  #adjustReach(now: number): void {
    const last = this.#tiers[this.#reach - 1]!;
    const nearest = this.#tiers.findIndex((tier) => tier.links.some(isUsable));
    if (nearest < 0) {
      const patienceMs = TIER_PATIENCE_MS + HANDSHAKE_ROUND_TRIPS * last.roundTripMs;
      const haveAllFailed = this.#inReach.every((link) => link.failures > 0);
      if (
        this.#reach < this.#tiers.length &&
        (haveAllFailed || now - this.#reachedAt >= patienceMs)
      ) {
        this.#setReach(this.#reach + 1);
        this.#reachedAt = now;
      }
    } else if (
      this.#reach > Math.max(HOME_TIERS, nearest + 1) &&
      last.links.every((link) => link.stream?.isIdle ?? true)
    ) {
      for (const link of last.links) this.#rest(now, link);
      this.#setReach(this.#reach - 1);
    }
  }

  #open(now: number, link: Link): void {
    const { id, url } = link.node;
    const fail = (why: Failure) => this.close(this.#platform.now(), id, why);
    const unreachable = (why: unknown) => fail(retryable("unreachable", `${url}: ${why}`));
    const ifCurrent =
      <Args extends unknown[]>(listener: (...args: Args) => void) =>
      (...args: Args) => {
        if (link.socket === socket) listener(...args);
      };
    const batches = new BatchReader();
    const onBytes = () => link.stream && this.#owner.onHeard(link.stream);
    const onMessage = (message: Uint8Array) => {
      let batch;
      try {
        batch = batches.read(message);
      } catch (error) {
        return unreachable(error);
      }
      if (!batch) return onBytes();
      if (batch.error) return fail(batch.error);
      this.#owner.onHeard((link.stream ??= this.#openStream(link, socket)), batch);
    };
    let socket: Socket;
    try {
      socket = this.#platform.open(`${url.replace(/^http/, "ws")}/v1/stream`, "edgeward.v1", {
        onOpen: ifCurrent(() => socket.send(this.#owner.hello())),
        onBytes: ifCurrent(onBytes),
        onMessage: ifCurrent(onMessage),
        onClose: ifCurrent(unreachable),
      });
    } catch (error) {
      // A browser throws for a `ws:` URL on an `https:` page, for example.
      return unreachable(error);
    }
    link.socket = socket;
    link.since = now;
  }

  #openStream(link: Link, socket: Socket): Stream {
    const now = this.#platform.now();
    // The client may be further from its site than the topology supposes.
    const measuredMs = (now - link.since) / (2 * HANDSHAKE_ROUND_TRIPS);
    const keepalive = new Keepalive(now, Math.max(this.#tiers[link.tier]!.roundTripMs, measuredMs));
    link.failures = 0;
    return new Stream(link.node.id, socket, keepalive, this.#owner.timers);
  }

  /** Closes a link as if it had never been opened, and gives its stream if it had one. */
  #rest(now: number, link: Link): Stream[] {
    const { socket, stream } = link;
    Object.assign(link, { socket: undefined, stream: undefined, since: now, failures: 0 });
    stream?.close();
    socket?.close();
    return stream ? [stream] : [];
  }
}

/** The site's nodes, the rest of its zone's, and then those of each other zone with the lowest lots. */
function tiersOf(topology: Topology, site: string, drawLot: (node: ClusterNode) => number) {
  const home = topology.zones.find((zone) => zone.sites.includes(site));
  if (!home) throw new EdgewardError(refused("no_such_site", `there is no site named "${site}"`));
  const zones = topology.zones.map(({ name }, at) => ({
    nodes: [...topology.nodes.values()].filter((node) => node.zone === name),
    roundTripMs: home.roundTripsMs[at] ?? 0,
  }));
  const [near] = zones.splice(topology.zones.indexOf(home), 1) as [(typeof zones)[number]];
  const far = zones.map(({ nodes, roundTripMs }) => {
    const drawn = nodes.map((node) => ({ node, lot: drawLot(node) })).sort((a, b) => a.lot - b.lot);
    return { nodes: drawn.slice(0, NODES_PER_FAR_ZONE).map(({ node }) => node), roundTripMs };
  });
  return [
    { ...near, nodes: near.nodes.filter((node) => node.site === site) },
    { ...near, nodes: near.nodes.filter((node) => node.site !== site) },
    ...far.sort((a, b) => a.roundTripMs - b.roundTripMs),
  ];
}
