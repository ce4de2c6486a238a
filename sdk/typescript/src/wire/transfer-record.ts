// The `TransferRecord` of edgeward.proto: a transfer's ticket, or its parcel.

import { Reader, encode } from "./protobuf.js";

export interface TransferRecord {
  /** The other end of the transfer. */
  keyspace: string;
  name: string;
  key: string;
  /** A parcel's item. */
  value?: Uint8Array;
  /** In a ticket: the version of the source's key that is being moved. */
  version?: bigint;
}

export function writeRecord({ keyspace, name, key, value, version }: TransferRecord): Uint8Array {
  return encode((to) =>
    to.bytes(1, keyspace).bytes(2, name).bytes(3, key).optionalBytes(4, value).uint64(5, version),
  );
}

export function readRecord(bytes: Uint8Array): Required<TransferRecord> {
  const from = new Reader(bytes);
  const value: Uint8Array = new Uint8Array();
  const record = { keyspace: "", name: "", key: "", value, version: 0n };
  for (let field; (field = from.next());) {
    if (field === 1) record.keyspace = from.text();
    else if (field === 2) record.name = from.text();
    else if (field === 3) record.key = from.text();
    else if (field === 4) record.value = from.bytes();
    else if (field === 5) record.version = from.uint64();
  }
  return record;
}
