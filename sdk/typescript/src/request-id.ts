// Request IDs, which make a write take effect at most once.

const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

/**
 * Nothing is drawn ahead, since each copy of an image of the process would use the same pool. The
 * platform's own generator may be in that image too, so the finest clock is mixed in.
 */
function randomWords(): Uint32Array {
  const words = crypto.getRandomValues(new Uint32Array(3));
  words[0]! ^= performance.now() * 1e6;
  return words;
}

/** A number other than zero, which tells one move or consumer from all others. */
export function randomNumber(): number {
  const [low, high] = randomWords();
  return 1 + low! + (high! >>> 12) * 2 ** 32;
}

/** Makes a UUIDv7 for a time in milliseconds since 1970. */
export function newRequestId(now: number): string {
  const bytes = new Uint8Array(randomWords().buffer);
  let used = 0;
  const byte = () => bytes[used++]!;
  const pair = () => HEX[byte()]! + HEX[byte()];
  const time = Math.floor(now).toString(16).padStart(12, "0");
  const version = HEX[0x70 | (byte() & 0x0f)]! + HEX[byte()];
  const variant = HEX[0x80 | (byte() & 0x3f)]! + HEX[byte()];
  return `${time.slice(0, 8)}-${time.slice(8)}-${version}-${variant}-${pair()}${pair()}${pair()}`;
}
