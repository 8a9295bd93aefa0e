// The size of formatting, as "Sizes" in docs/limits.md defines it.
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

// An image's attributes have megabytes, and each keystroke beside it measures them.
const byteCounts = new WeakMap<Attributes, number>();

function countAttributeBytes(attributes: Attributes): number {
  let byteCount = byteCounts.get(attributes);
  if (byteCount === undefined) byteCounts.set(attributes, (byteCount = encodeAttributes(attributes).length));
  return byteCount;
}

/** `ops` are the components of an edit, or runs. */
export function countFormatBytes(ops: readonly Op[]): number {
  return ops.reduce((total, op) => total + BYTES_PER_RUN + (op.attributes ? countAttributeBytes(op.attributes) : 0), 0);
}
