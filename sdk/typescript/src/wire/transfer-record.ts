// The `TransferRecord` of edgeward.proto: a transfer's parcel, or a ticket from before level 4.

import { readTransferRecord, writeTransferRecord } from "./messages.js";
import { Reader, encode } from "./protobuf.js";

export interface TransferRecord {
  /** The other end of the transfer. */
  keyspace: string;
  name: string;
  key: string;
  /** A parcel's item. */
  value: Uint8Array;
  /** In a ticket: the version of the source's key that is being moved. */
  version?: bigint;
  /** Where the item left. They are empty in a parcel that has a ticket. */
  sourceKeyspace: string;
  sourceKey: string;
}

export function writeRecord({ name, ...rest }: TransferRecord): Uint8Array {
  return encode((to) => writeTransferRecord(to, { ...rest, partition: name }));
}

export function readRecord(bytes: Uint8Array): Required<TransferRecord> {
  const { partition, ...rest } = readTransferRecord(new Reader(bytes));
  return { ...rest, name: partition };
}
