// What calls take and give. edgeward.proto describes the same things in more detail.

import { type Bytes, toText } from "./bytes.js";
import type { EdgewardError } from "./errors.js";
import type { ActionResult } from "./transaction.js";

/** A key as it is stored. */
export class Item {
  readonly key: string;
  readonly value: Uint8Array;
  /** The partition's version when the key was last written. */
  readonly version: bigint;
  readonly expiresAt: Date | undefined;

  constructor(key: string, value: Uint8Array, version: bigint, expiresAt?: Date) {
    this.key = key;
    this.value = value;
    this.version = version;
    this.expiresAt = expiresAt;
  }

  /** The value as a string. */
  get text(): string {
    return toText(this.value);
  }

  /** The value as `add` and `max` keep it. It throws a `SyntaxError` for any other value. */
  get integer(): bigint {
    const { text } = this;
    if (!/^[-+]?\d+$/.test(text)) throw new SyntaxError(`${this.key} does not hold an integer`);
    return BigInt(text);
  }
}

/** The keys that fit all of these. */
export interface Range {
  prefix?: Bytes;
  /** The lowest key, inclusive. */
  start?: Bytes;
  /** The highest key, exclusive. */
  end?: Bytes;
}

export interface CallOptions {
  /** Ends the call at once. A write that was sent may still apply: see the error's `fate`. */
  signal?: AbortSignal;
  /** How long the call may take, retries included. The default is the client's. */
  timeoutMs?: number;
  /** Is told where the call's time went, unless no node ever answered. */
  onTrace?: (trace: Trace) => void;
}

/** With either, the nearest node may answer from what it has, and the read is not linearizable. */
export interface Freshness {
  /** The answer may lack the writes that were acknowledged within this time before the call. */
  maxAgeMs?: number;
  /** It has this version or a later one, such as that of the caller's last write. */
  atLeast?: bigint;
}

export interface ReadOptions extends CallOptions, Freshness {}

export interface WriteOptions extends CallOptions {
  /**
   * Repeats a write whose fate was unknown. If the repeat fails, its fate is unknown too, unless the
   * write itself was rejected.
   */
  requestId?: string;
}

/** What every answer says of its partition. */
export interface Versioned {
  /** Every write that changes a key raises it by one. It is zero before the first. */
  readonly version: bigint;
  /** The number of the node that leads the partition, if that is known. */
  readonly leader: number | undefined;
}

/** What a read with a {@link Freshness} also says. */
export interface Aged {
  /**
   * It has every write that was acknowledged this long before the call, or earlier. With only
   * `atLeast`, that may be `Infinity`.
   */
  readonly ageMs?: number;
}

export interface Lookup extends Versioned, Aged {
  readonly item: Item | undefined;
}

/** Pages with the same `version` are one snapshot. */
export interface Page extends Versioned, Aged {
  readonly items: readonly Item[];
  /** The `start` of the next page, or its `end` in reverse. The last page has none. */
  readonly next: string | undefined;
}

export interface Applied<Results = readonly ActionResult[]> extends Versioned {
  readonly applied: true;
  /** One for each action. */
  readonly results: Results;
}

/** A condition did not hold, so nothing was changed. */
export interface NotApplied extends Versioned {
  readonly applied: false;
  /** The index of the first such condition. */
  readonly failedCondition: number;
}

export type Written<Results = readonly ActionResult[]> = Applied<Results> | NotApplied;

/** A write that was rejected, so that nothing was changed. */
export interface Rejected {
  readonly applied: false;
  /** What the write itself threw. */
  readonly rejection: EdgewardError;
}

export type Edit =
  | { readonly kind: "put"; readonly key: string; readonly item: Item }
  | { readonly kind: "deleted"; readonly key: string; readonly expired: boolean }
  | { readonly kind: "partition_deleted"; readonly expired: boolean };

/** Everything that one version changed among the watched keys. */
export interface Change {
  readonly version: bigint;
  readonly edits: readonly Edit[];
}

/** A stretch of changes. One with none is a progress mark, which comes every few seconds. */
export interface Update {
  /** The watcher has now seen everything up to this version. */
  readonly through: bigint;
  readonly changes: readonly Change[];
}

/** An edit, with the value that it replaced if the feed has old values. */
export type FeedEdit = Edit & {
  /** Absent if the key was, or if the value was too large and `oldValueOmitted` is set. */
  readonly oldValue?: Uint8Array;
  readonly oldValueOmitted: boolean;
};

/** One thing that has happened to a partition. */
export type FeedRecord = {
  readonly partition: string;
  /** The keyspace's edition. A later one's versions are higher, and its records come later. */
  readonly edition: number;
  /** The partition's version just afterwards. */
  readonly version: bigint;
  /** The partition's own expiry and pin, just afterwards. A gap has neither. */
  readonly expiresAt?: Date;
  readonly pinned?: string;
} & (
  | {
      readonly event: "change";
      readonly time: Date;
      /** The writer's, like `requestId`. An expiry has neither. */
      readonly subject?: string;
      readonly requestId?: string;
      /** Its `id` is the same in every part. A partner has empty names if the token may not read it. */
      readonly trade?: {
        readonly id: string;
        readonly partners: readonly { readonly keyspace: string; readonly partition: string }[];
      };
      readonly edits: readonly FeedEdit[];
      /** The partition had no keys before this write, as at its birth. */
      readonly wasEmpty: boolean;
    }
  /** The expiry or the pin has changed. That makes a new `step`, and no new version. */
  | {
      readonly event: "settings";
      readonly step: number;
      readonly time: Date;
      readonly subject?: string;
    }
  /** The changes past `after` are lost to the group. The partition's state follows. */
  | { readonly event: "gap"; readonly after: bigint }
  /** The state follows a restore. Once replaced, a name has no keys unless the next edition gives it some. */
  | { readonly event: "restored" | "replaced"; readonly time: Date }
  /** All the keys from `start` to just before `end`, which a state's last part lacks. */
  | {
      readonly event: "state";
      readonly start: string;
      readonly end?: string;
      readonly items: readonly Item[];
    }
);

/** Where a partition is, as its leader sees it. */
export interface Location extends Versioned {
  readonly leader: number;
  readonly site: string;
  readonly zone: string;
  /** The size of its keys and values. */
  readonly bytes: number;
  /** The site that it is pinned to. */
  readonly pinned: string | undefined;
}

/** The `Span.Stage` enum of edgeward.proto, in order. docs/reference/tracing.md describes each. */
export const STAGES = [
  "unknown",
  "retry",
  "link",
  "admission",
  "turn",
  "lookup",
  "creation",
  "redirect",
  "forward",
  "handoff",
  "election",
  "sync",
  "replication",
  "reply",
] as const;

/** The milliseconds that a call spent in each stage. */
export type Stages = { [Stage in (typeof STAGES)[number]]?: number };

/** Where one call's time went, from its start until the last answer that it got. */
export interface Trace {
  /** The node that gave that answer. */
  readonly node: number;
  readonly stages: Readonly<Stages>;
}
