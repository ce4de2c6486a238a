// Request IDs, which make a write take effect at most once.

const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));
const RANDOM_BYTES = 10;

/** Random bytes are drawn in bulk, since each draw is a call into the platform. */
const pool = new Uint8Array(256 * RANDOM_BYTES);
let used = pool.length;

/** Makes a UUIDv7 for a time in milliseconds since 1970. */
export function newRequestId(now: number): string {
  if (used === pool.length) {
    crypto.getRandomValues(pool);
    used = 0;
  }
  const byte = () => pool[used++]!;
  const pair = () => HEX[byte()]! + HEX[byte()];
  const time = Math.floor(now).toString(16).padStart(12, "0");
  const version = HEX[0x70 | (byte() & 0x0f)]! + HEX[byte()];
  const variant = HEX[0x80 | (byte() & 0x3f)]! + HEX[byte()];
  return `${time.slice(0, 8)}-${time.slice(8)}-${version}-${variant}-${pair()}${pair()}${pair()}`;
}
