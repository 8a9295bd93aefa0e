import type { Runtime } from "../platform/runtime.js";

const ID_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
/** 66 bits. Every entry carries its client ID, and the ID needs to be unique only for one user and document. */
const ID_LENGTH = 11;
const INITIAL_BACKOFF_MILLIS = 100;
/** Short enough that edits typed offline are saved within 2 s of the network's return. */
const MAX_BACKOFF_MILLIS = 1500;

export function createRandomId(runtime: Runtime, length = ID_LENGTH): string {
  return Array.from({ length }, () => ID_ALPHABET[Math.floor(runtime.drawFraction() * ID_ALPHABET.length)]).join("");
}

export function shuffleItems<Item>(runtime: Runtime, items: readonly Item[]): Item[] {
  return items
    .map((item) => ({ item, rank: runtime.drawFraction() }))
    .sort((left, right) => left.rank - right.rank)
    .map(({ item }) => item);
}

/** Exponential backoff with full jitter. */
export function getBackoffMillis(runtime: Runtime, previousFailureCount: number): number {
  return runtime.drawFraction() * Math.min(INITIAL_BACKOFF_MILLIS * 2 ** previousFailureCount, MAX_BACKOFF_MILLIS);
}
