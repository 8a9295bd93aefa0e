// The content checksum of docs/integrators/protocol.md. It is a polynomial, so the checksums of two parts give that of the whole.
import type { Attributes } from "../delta/delta.js";
import { encodeAttributes } from "../delta/format-bytes.js";

const MULTIPLIER = 0x01000193;
const FNV_OFFSET_BASIS = 0x811c9dc5;
const FNV_PRIME = 0x01000193;

/** Returns the checksum of one run, as a signed 32-bit integer. */
export function computeRunChecksum(text: string, attributes: Attributes | undefined): number {
  const attributeHash = attributes === undefined ? 0 : hashAttributes(attributes);
  let checksum = 0;
  for (let index = 0; index < text.length; index++) {
    checksum = (Math.imul(checksum, MULTIPLIER) + text.charCodeAt(index) + attributeHash) | 0;
  }
  return checksum;
}

export function concatenateChecksums(left: number, right: number, rightLength: number): number {
  let shifted = left;
  for (let power = MULTIPLIER, exponent = rightLength; exponent > 0; exponent >>>= 1) {
    if (exponent & 1) shifted = Math.imul(shifted, power);
    power = Math.imul(power, power);
  }
  return (shifted + right) | 0;
}

function hashAttributes(attributes: Attributes): number {
  return encodeAttributes(attributes).reduce((hash, byte) => Math.imul(hash ^ byte, FNV_PRIME), FNV_OFFSET_BASIS);
}
