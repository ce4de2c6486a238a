// Ends the transfers that were stored before level 4, each as a parcel in its source and a ticket in its
// destination. Delivery uses the one ticket up, so a parcel without a ticket is an empty wrapper.

import type { Bytes } from "./bytes.js";
import { EdgewardError, hasReason, refused } from "./errors.js";
import type { Partition } from "./partition.js";
import { absent, exists, put, remove } from "./transaction.js";
import type { CallOptions } from "./types.js";
import { readRecord } from "./wire/transfer-record.js";

/** @internal */
export const PARCELS = "~transfer/out/";
const TICKETS = "~transfer/in/";

/** @internal Swaps the ticket for the item, and then deletes the parcel. Gives what was in the way. */
export async function redeem(
  transfer: { id: string; source: Partition; destination: Partition; value: Uint8Array },
  key: Bytes,
  options: CallOptions,
): Promise<"blocked" | "destination_finished" | undefined> {
  const { id, source, destination, value } = transfer;
  const when = [exists(TICKETS + id), absent(key)];
  const arrived = await unlessFinished(
    destination.transact([remove(TICKETS + id), put(key, value)], { ...options, when }),
  );
  if (arrived?.applied === false && arrived.failedCondition === 1) return "blocked";
  // The parcel goes even if the destination has finished. Somebody else may have delivered the item
  // before that, so giving it back could double it.
  await unlessFinished(source.delete(PARCELS + id, options));
  return arrived ? undefined : "destination_finished";
}

/** @internal */
export async function sweep(destination: Partition, options: CallOptions): Promise<number> {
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

/** @internal */
export async function* records(partition: Partition, prefix: string, options: CallOptions) {
  for await (const { key, value } of partition.scan({ ...options, prefix })) {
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

/** A partition that has finished holds no ticket and no parcel, and never will. */
function unlessFinished<Result>(call: Promise<Result>): Promise<Result | undefined> {
  return call.catch((error) => (hasReason(error, "finished") ? undefined : Promise.reject(error)));
}
