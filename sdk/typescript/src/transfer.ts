// Moves an item from one partition to another, exactly once. docs/reference/transfers.md is the specification,
// which every SDK shares.
//
// 1. Expect: put a ticket in the destination.
// 2. Depart: in the source, swap the item for a parcel that holds it.
// 3. Arrive: in the destination, swap the ticket for the item.
// 4. Clear: delete the parcel.
//
// Anyone may do the last two, any number of times and however late, because there is only one ticket.

import { type Bytes, toText } from "./bytes.js";
import { EdgewardError, hasReason, refused } from "./errors.js";
import type { Partition } from "./partition.js";
import { absent, exists, put, remove, versionIs } from "./transaction.js";
import type { CallOptions, Item } from "./types.js";
import { readRecord, writeRecord } from "./wire/transfer-record.js";

const PARCELS = "~transfer/out/";
const TICKETS = "~transfer/in/";

const MESSAGES = {
  missing: "the item is not in the source, or changed while the transfer began",
  occupied: "the destination's key is in use",
  not_begun: "the transfer did not begin",
  blocked: "the destination's key came into use: free it, or finish the transfer with another",
  destination_finished: "the destination has finished, so the item may never have arrived",
  interrupted: "the transfer was interrupted, so finish the source's unfinished transfers",
};

/** Why a transfer did not finish. The item is in exactly one place, unless that has finished. */
export class TransferError extends Error {
  override readonly name = "TransferError";
  /**
   * - `"missing"`, `"occupied"` and `"not_begun"`: nothing was moved.
   * - `"blocked"`: the item waits among the source's unfinished transfers.
   * - `"interrupted"`: the item is in the source, among those transfers, or in the destination.
   * - `"destination_finished"`: the item has ended with its destination, unless it had moved on.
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

/** An item that has left its source, and that may not have arrived yet. */
export class Transfer {
  readonly id: string;
  readonly source: Partition;
  readonly destination: Partition;
  /** The key that it will have. */
  readonly key: string;
  readonly value: Uint8Array;

  /** @internal */
  constructor(
    id: string,
    source: Partition,
    destination: Partition,
    key: string,
    value: Uint8Array,
  ) {
    this.id = id;
    this.source = source;
    this.destination = destination;
    this.key = key;
    this.value = value;
  }

  /** Delivers the item, unless somebody has, and clears up. It is safe to repeat and to race. */
  async finish({ as: key = this.key, ...given }: TransferOptions = {}): Promise<void> {
    const options = forSteps(given);
    const ticket = TICKETS + this.id;
    const when = [exists(ticket), absent(key)];
    const arrive = this.destination.transact([remove(ticket), put(key, this.value)], {
      ...options,
      when,
    });
    const arrived = await unlessFinished(arrive).catch(failAs("interrupted"));
    if (arrived?.applied === false && arrived.failedCondition === 1) {
      throw new TransferError("blocked");
    }
    // The parcel goes even if the destination has finished. Somebody else may have delivered the item
    // before that, so giving it back could double it.
    await unlessFinished(this.source.delete(PARCELS + this.id, options)).catch(
      failAs("interrupted"),
    );
    if (!arrived) throw new TransferError("destination_finished");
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
  await (await begin(source, item, destination, options)).finish(options);
}

/** @internal */
export async function begin(
  source: Partition,
  item: Item,
  destination: Partition,
  given: TransferOptions,
) {
  const [id, key, options] = [source.newRequestId(), toText(given.as ?? item.key), forSteps(given)];
  const value = Uint8Array.from(item.value);
  const ticket = writeRecord({ ...source, key: item.key, version: item.version });
  const expected = await destination
    .transact([put(TICKETS + id, ticket)], { ...options, when: [absent(key)] })
    .catch(failAs("not_begun"));
  if (!expected.applied) throw new TransferError("occupied");

  const parcel = writeRecord({ ...destination, key, value });
  const when = [exists(item.key), versionIs(item.key, "==", item.version)];
  let failure = new TransferError("missing");
  try {
    const departed = await source.transact([remove(item.key), put(PARCELS + id, parcel)], {
      ...options,
      when,
    });
    if (departed.applied) return new Transfer(id, source, destination, key, value);
  } catch (error) {
    if (!(error instanceof EdgewardError)) throw error;
    // The item may yet leave, so its ticket must stay.
    if (error.fate === "unknown") throw new TransferError("interrupted", error);
    failure = new TransferError("not_begun", error);
  }
  // If this fails, the unused ticket is harmless, and `sweepTickets` removes it.
  await destination.delete(TICKETS + id, options).catch(() => {});
  throw failure;
}

/** @internal */
export async function unfinished(source: Partition, options: CallOptions): Promise<Transfer[]> {
  const transfers = [];
  for await (const { id, record } of records(source, PARCELS, options)) {
    transfers.push(new Transfer(id, source, source.sibling(record), record.key, record.value));
  }
  return transfers;
}

/** @internal */
export async function sweep(destination: Partition, given: CallOptions): Promise<number> {
  const options = forSteps(given);
  let swept = 0;
  for await (const { id, record } of records(destination, TICKETS, options)) {
    const source = destination.sibling(record);
    // In this order: once the version is gone no parcel can appear, as it never comes back.
    const item = await unlessFinished(source.get(record.key, options));
    if (item?.version === record.version) continue;
    // A source that has finished may have had the parcel, and its reader can still deliver it.
    const lacksParcel = source.get(PARCELS + id, options).then((parcel) => !parcel);
    if (!(await unlessFinished(lacksParcel))) continue;
    await destination.delete(TICKETS + id, options);
    swept++;
  }
  return swept;
}

async function* records(partition: Partition, prefix: string, options: CallOptions) {
  for await (const { key, value } of partition.scan({ ...forSteps(options), prefix })) {
    let record;
    try {
      record = readRecord(value);
    } catch {
      throw new EdgewardError(
        refused("malformed", `${key} in ${partition} is not a transfer's record`),
      );
    }
    yield { id: key.slice(prefix.length), record };
  }
}

/** An object that has been used for a write may hold a `requestId`, which no two steps may share. */
const forSteps = ({ signal, timeoutMs, onTrace }: CallOptions): CallOptions => ({
  signal,
  timeoutMs,
  onTrace,
});

/** A partition that has finished holds no ticket and no parcel, and never will. */
function unlessFinished<Result>(call: Promise<Result>): Promise<Result | undefined> {
  return call.catch((error) => (hasReason(error, "finished") ? undefined : Promise.reject(error)));
}

function failAs(reason: "not_begun" | "interrupted") {
  return (error: unknown): never => {
    throw error instanceof EdgewardError ? new TransferError(reason, error) : error;
  };
}
