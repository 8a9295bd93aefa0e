const ID_ALPHABET = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
/** 66 bits. Every entry carries its client ID, and the ID needs to be unique only for one user and document. */
const ID_LENGTH = 11;
const INITIAL_BACKOFF_MILLIS = 100;
/** Short enough that edits typed offline are saved within 2 s of the network's return. */
const MAX_BACKOFF_MILLIS = 1500;

export function createRandomId(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(ID_LENGTH)), (byte) => ID_ALPHABET[byte & 63]).join("");
}

export function shuffleItems<Item>(items: readonly Item[]): Item[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((left, right) => left.rank - right.rank)
    .map(({ item }) => item);
}

/** Exponential backoff with full jitter. */
export function getBackoffMillis(previousFailureCount: number): number {
  return Math.random() * Math.min(INITIAL_BACKOFF_MILLIS * 2 ** previousFailureCount, MAX_BACKOFF_MILLIS);
}
