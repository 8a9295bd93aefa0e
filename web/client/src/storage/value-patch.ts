// Differences between two values that consist of objects, arrays, byte arrays and primitives.
import { areBytesEqual } from "../util/bytes.js";

/** The lengths of the unchanged start and end of a string or an array. */
interface EqualEnds {
  readonly prefixLength: number;
  readonly suffixLength: number;
}

/** Null keeps a value. `text` is the string between the equal ends, and `elements` has a patch for each index between them. */
export type Patch =
  | null
  | { readonly value?: unknown }
  | { readonly members: Readonly<Record<string, Patch>> }
  | (EqualEnds & ({ readonly text: string } | { readonly elements: readonly Patch[] }));

/** Strings are compared in blocks, which is much faster than by characters. */
const TEXT_BLOCK_LENGTHS = [65_536, 256, 1];

export function createPatch(base: unknown, next: unknown): Patch {
  if (base === next) return null;
  if (typeof base === "string" && typeof next === "string") return createTextPatch(base, next);
  if (Array.isArray(base) && Array.isArray(next)) return createArrayPatch(base, next);
  if (base instanceof Uint8Array && next instanceof Uint8Array && areBytesEqual(base, next)) return null;
  if (!hasMembers(base) || !hasMembers(next)) return { value: next };
  let members: Record<string, Patch> | null = null;
  for (const key of Object.keys({ ...base, ...next })) {
    const patch = createPatch(base[key], next[key]);
    if (patch !== null) (members ??= {})[key] = patch;
  }
  return members && { members };
}

export function applyPatch(base: unknown, patch: Patch): unknown {
  if (patch === null) return base;
  if ("text" in patch) {
    const text = base as string;
    return text.slice(0, patch.prefixLength) + patch.text + text.slice(text.length - patch.suffixLength);
  }
  if ("elements" in patch) {
    const array = base as unknown[];
    const elements = patch.elements.map((element, index) => applyPatch(array[patch.prefixLength + index], element));
    return [...array.slice(0, patch.prefixLength), ...elements, ...array.slice(array.length - patch.suffixLength)];
  }
  if (!("members" in patch)) return patch.value;
  const result = { ...(base as Record<string, unknown>) };
  for (const [key, member] of Object.entries(patch.members)) result[key] = applyPatch(result[key], member);
  return Object.fromEntries(Object.entries(result).filter(([, value]) => value !== undefined));
}

function createTextPatch(base: string, next: string): Patch {
  const ends = findEqualEnds(
    base.length,
    next.length,
    TEXT_BLOCK_LENGTHS,
    (baseIndex, nextIndex, length) =>
      base.slice(baseIndex, baseIndex + length) === next.slice(nextIndex, nextIndex + length),
  );
  return { ...ends, text: next.slice(ends.prefixLength, next.length - ends.suffixLength) };
}

function createArrayPatch(base: readonly unknown[], next: readonly unknown[]): Patch {
  const ends = findEqualEnds(
    base.length,
    next.length,
    [1],
    (baseIndex, nextIndex) => createPatch(base[baseIndex], next[nextIndex]) === null,
  );
  if (ends.prefixLength === Math.max(base.length, next.length)) return null;
  const changedElements = next.slice(ends.prefixLength, next.length - ends.suffixLength);
  return {
    ...ends,
    elements: changedElements.map((element, index) => createPatch(base[ends.prefixLength + index], element)),
  };
}

function findEqualEnds(
  baseLength: number,
  nextLength: number,
  blockLengths: readonly number[],
  areBlocksEqual: (baseIndex: number, nextIndex: number, length: number) => boolean,
): EqualEnds {
  let [prefixLength, suffixLength] = [0, 0];
  const fitsBlock = (length: number) => prefixLength + suffixLength + length <= Math.min(baseLength, nextLength);
  for (const length of blockLengths) {
    while (fitsBlock(length) && areBlocksEqual(prefixLength, prefixLength, length)) prefixLength += length;
  }
  for (const length of blockLengths) {
    while (
      fitsBlock(length) &&
      areBlocksEqual(baseLength - suffixLength - length, nextLength - suffixLength - length, length)
    ) {
      suffixLength += length;
    }
  }
  return { prefixLength, suffixLength };
}

function hasMembers(value: unknown): value is Readonly<Record<string, unknown>> {
  return typeof value === "object" && value !== null && !Array.isArray(value) && !(value instanceof Uint8Array);
}
