// The size of formatting, as "Limits" in docs/http-api.md defines it.
import type { Attributes, Op } from "./delta.js";

const BYTES_PER_RUN = 8;
const textEncoder = new TextEncoder();

/** Returns `key=value;` for each attribute, in ascending key order and UTF-8. */
export function encodeAttributes(attributes: Attributes): Uint8Array {
  const pairs = Object.keys(attributes)
    .sort()
    .map((key) => `${key}=${String(attributes[key])};`);
  return textEncoder.encode(pairs.join(""));
}

/** `ops` are the components of an edit, or runs. */
export function countFormatBytes(ops: readonly Op[]): number {
  return ops.reduce(
    (total, op) => total + BYTES_PER_RUN + (op.attributes ? encodeAttributes(op.attributes).length : 0),
    0,
  );
}
