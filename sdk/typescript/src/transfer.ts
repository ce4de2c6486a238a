// Moves an item from one partition to another, exactly once. docs/reference/transfers.md is the specification,
// which every SDK shares.
//
// An item is always in exactly one partition, and leaves it only by a trade. Between the two halves of a transfer
// it waits in its source, in a parcel. The trade that delivers it uses the parcel up, so anyone may try that, any
// number of times and however late.

import { type Bytes, toText } from "./bytes.js";
import { EdgewardError, hasReason } from "./errors.js";
import type { Partition } from "./partition.js";
import * as tickets from "./tickets.js";
import type { Action, Condition } from "./transaction.js";
import { absent, exists, put, remove, versionIs } from "./transaction.js";
import type { CallOptions, Item } from "./types.js";
import { type TransferRecord, writeRecord } from "./wire/transfer-record.js";

const PARCELS = "~transfer/held/";
const RECEIPTS = "~transfer/done/";
const RECEIPT_LIFE_MS = 600_000;

interface Steps {
  when: Condition[];
  do: Action[];
}

const MESSAGES = {
  missing: "the item is not in the source, or changed while the transfer began",
  occupied: "the destination's key is in use",
  not_begun: "the transfer did not begin",
  blocked: "the destination's key came into use: free it, or finish the transfer with another",
  destination_finished: "the destination has finished, and takes no item",
  interrupted: "the transfer was interrupted, so finish the source's unfinished transfers",
};

/** Why a transfer did not finish. The item is in exactly one partition, unless it has ended with that. */
export class TransferError extends Error {
  override readonly name = "TransferError";
  /**
   * - `"missing"`, `"occupied"` and `"not_begun"`: nothing was moved.
   * - `"blocked"`: the item waits among the source's unfinished transfers.
   * - `"interrupted"`: the item is in the source, among those transfers, or in the destination.
   * - `"destination_finished"`: the item is back at its old key, or among those transfers while that is in use.
   */
  readonly reason: keyof typeof MESSAGES;
  /** For `"not_begun"` and `"interrupted"`: the error of the step that failed. */
  declare readonly cause: EdgewardError | undefined;

  constructor(reason: keyof typeof MESSAGES, cause?: EdgewardError) {
    super(MESSAGES[reason] + (cause ? `: ${cause.message}` : ""), cause && { cause });
    this.reason = reason;
  }
}

/** `timeoutMs` applies to each step, and `signal` to all of them. */
export interface TransferOptions extends CallOptions {
  /** The key that the item will have, if not its old one. */
  as?: Bytes;
}

/** An item that was put in a parcel, and that may not have arrived yet. */
export class Transfer {
  readonly id: string;
  readonly source: Partition;
  /** The key that it had. A parcel that has a ticket does not say. */
  readonly sourceKey: string | undefined;
  readonly destination: Partition;
  /** The key that it will have. */
  readonly key: string;
  readonly value: Uint8Array;

  /** @internal */
  constructor(id: string, source: Partition, parcel: TransferRecord) {
    const { keyspace, name, sourceKeyspace, sourceKey } = parcel;
    this.id = id;
    this.source = source;
    this.sourceKey = sourceKey || undefined;
    this.value = parcel.value;
    // A parcel that was copied to another keyspace must not deliver a second item outside the copy.
    if (!sourceKey || sourceKeyspace === source.keyspace) {
      [this.destination, this.key] = [source.sibling(parcel), parcel.key];
    } else if (keyspace === sourceKeyspace) {
      [this.destination, this.key] = [
        source.sibling({ keyspace: source.keyspace, name }),
        parcel.key,
      ];
    } else {
      [this.destination, this.key] = [source, sourceKey];
    }
  }

  /**
   * Delivers the item, unless somebody has. It is safe to repeat and to race. Ten minutes after somebody
   * else has finished, or once the source is gone, it can only fail as `"interrupted"`.
   */
  async finish({ as: key = this.key, ...given }: TransferOptions = {}): Promise<void> {
    const options = forSteps(given);
    const finishing = this.sourceKey
      ? this.#deliver(toText(key), this.sourceKey, options)
      : tickets.redeem(this, key, options);
    const obstacle = await finishing.catch(failAs("interrupted"));
    if (obstacle) throw new TransferError(obstacle);
  }

  /** Gives what was in the way. */
  async #deliver(key: string, sourceKey: string, options: CallOptions) {
    let obstacle: "blocked" | "destination_finished" = "blocked";
    try {
      if ((await this.#unpack(this.destination, key, "delivered", options)).applied) return;
    } catch (error) {
      if (!hasReason(error, "finished") && !hasReason(error, "no_such_keyspace")) throw error;
      // If it is the source that is gone, this fails too.
      await this.#unpack(this.source, sourceKey, "returned", options);
      obstacle = "destination_finished";
    }
    // The failed condition does not tell, since a key in use may be this item's. The receipt is read
    // second, as it replaces the parcel.
    if (await this.source.get(PARCELS + this.id, options)) return obstacle;
    const receipt = await this.source.get(RECEIPTS + this.id, options);
    if (receipt) return receipt.text === "delivered" ? undefined : "destination_finished";
    const message = "the source has neither the parcel nor its receipt";
    throw new EdgewardError({ reason: "request_id_expired", fate: "unknown", message });
  }

  /** Swaps the parcel for a receipt and the item, if the parcel is there and the key is free. */
  #unpack(to: Partition, key: string, says: "delivered" | "returned", options: CallOptions) {
    const receipt = put(RECEIPTS + this.id, says, { ttlMs: RECEIPT_LIFE_MS });
    const leave = { when: [exists(PARCELS + this.id)], do: [remove(PARCELS + this.id), receipt] };
    return trade(this.source, leave, to, arrive(key, this.value), options);
  }
}

/** @internal */
export async function transfer(
  source: Partition,
  key: Bytes,
  destination: Partition,
  options: TransferOptions,
) {
  const item = await source.get(key, options).catch(failAs("not_begun"));
  if (!item) throw new TransferError("missing");
  await send(source, take(item), destination, arrive(options.as ?? item.key, item.value), options);
}

/** @internal */
export async function begin(
  source: Partition,
  item: Item,
  destination: Partition,
  options: TransferOptions,
) {
  const id = source.newRequestId();
  const parcel = {
    keyspace: destination.keyspace,
    name: destination.name,
    key: toText(options.as ?? item.key),
    value: Uint8Array.from(item.value),
    sourceKeyspace: source.keyspace,
    sourceKey: item.key,
  };
  // It is a trade, and no smaller than the one that will deliver. So what would refuse that refuses this.
  const pack = take(item);
  pack.when.push(absent(PARCELS + id), absent(RECEIPTS + id));
  pack.do.push(put(PARCELS + id, writeRecord(parcel)));
  await send(source, pack, destination, { when: [absent(parcel.key)], do: [] }, options);
  return new Transfer(id, source, parcel);
}

/** @internal */
export async function unfinished(source: Partition, given: CallOptions): Promise<Transfer[]> {
  const [transfers, options] = [[] as Transfer[], forSteps(given)];
  for (const prefix of [tickets.PARCELS, PARCELS]) {
    for await (const { id, record } of tickets.records(source, prefix, options)) {
      transfers.push(new Transfer(id, source, record));
    }
  }
  return transfers;
}

/** @internal */
export function sweep(destination: Partition, options: CallOptions): Promise<number> {
  return tickets.sweep(destination, forSteps(options));
}

/** Deletes an item, if it is as it was read. */
function take({ key, version }: Item): Steps {
  return { when: [exists(key), versionIs(key, "==", version)], do: [remove(key)] };
}

function arrive(key: Bytes, value: Uint8Array): Steps {
  return { when: [absent(key)], do: [put(key, value)] };
}

/** The trade that takes an item from its key. */
async function send(
  source: Partition,
  own: Steps,
  destination: Partition,
  theirs: Steps,
  options: CallOptions,
) {
  const sent = await trade(source, own, destination, theirs, forSteps(options)).catch((error) =>
    failAs(error?.fate === "unknown" ? "interrupted" : "not_begun")(error),
  );
  if (sent.applied) return;
  throw new TransferError(sent.failedCondition < own.when.length ? "missing" : "occupied");
}

/** `other` may be the source. */
function trade(
  source: Partition,
  own: Steps,
  other: Partition,
  theirs: Steps,
  options: CallOptions,
) {
  const parts =
    source.keyspace === other.keyspace && source.name === other.name
      ? [{ in: source, when: [...own.when, ...theirs.when], do: [...own.do, ...theirs.do] }]
      : [
          { in: source, ...own },
          { in: other, ...theirs },
        ];
  return source.trade(parts, options);
}

/** An object that has been used for a write may hold a `requestId`, which no two steps may share. */
const forSteps = ({ signal, timeoutMs, onTrace }: CallOptions): CallOptions => ({
  signal,
  timeoutMs,
  onTrace,
});

function failAs(reason: "not_begun" | "interrupted") {
  return (error: unknown): never => {
    throw error instanceof EdgewardError ? new TransferError(reason, error) : error;
  };
}
