// edgeward.proto as a protobuf library reads it, to hold the SDK's own codec to.

import { fileURLToPath } from "node:url";
import protobuf from "protobufjs";

const path = fileURLToPath(
  new URL("../../../../proto/edgeward/v1/edgeward.proto", import.meta.url),
);
const root = new protobuf.Root().loadSync(path, { keepCase: true });

export function encode(type: string, message: object): Uint8Array {
  const codec = root.lookupType(`edgeward.v1.${type}`);
  return codec.encode(codec.fromObject(message)).finish();
}

/** 64-bit integers and enums come as strings, and bytes as `Buffer`s. */
export function decode(type: string, bytes: Uint8Array) {
  const codec = root.lookupType(`edgeward.v1.${type}`);
  return codec.toObject(codec.decode(Buffer.from(bytes)), { longs: String, enums: String });
}

/** Each name, in lower case and without its prefix, with its number. */
export function enumeration(type: string): Record<string, number> {
  const values = Object.entries(root.lookupEnum(`edgeward.v1.${type}`).values);
  return Object.fromEntries(values.map(([name, number]) => [plainName(name), number]));
}

export const plainName = (name: string) => name.replace(/^[A-Z]+_/, "").toLowerCase();
