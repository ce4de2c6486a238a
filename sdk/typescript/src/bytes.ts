// Keys and values are bytes to the cluster, and mostly strings to a program.

/** A key, a value or a name. A string stands for its UTF-8. */
export type Bytes = string | Uint8Array;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** A byte that is not part of valid UTF-8 is shown as this code unit plus its value. */
const ESCAPE = 0xdc00;
/** The `u` flag keeps this from matching the second half of a surrogate pair. */
const ESCAPED_BYTE = /([\udc80-\udcff])/u;

/**
 * Decodes UTF-8. Other bytes become lone surrogates, as in Python's `surrogateescape`, so every key
 * has a string of its own, and {@link toBytes} gives the same bytes back.
 */
export function toText(bytes: Bytes): string {
  if (typeof bytes === "string") return bytes;
  try {
    return decoder.decode(bytes);
  } catch {
    const escape = (byte: number) => String.fromCharCode(byte < 0x80 ? byte : ESCAPE + byte);
    return Array.from(bytes, escape).join("");
  }
}

/** The inverse of {@link toText}. */
export function toBytes(text: Bytes): Uint8Array {
  if (typeof text !== "string") return text;
  if (!ESCAPED_BYTE.test(text)) return encoder.encode(text);
  // The escaped bytes are at the odd places, because the pattern captures them.
  const parts = text.split(ESCAPED_BYTE);
  return Uint8Array.from(
    parts.flatMap((part, at) => (at % 2 ? part.charCodeAt(0) - ESCAPE : [...encoder.encode(part)])),
  );
}
