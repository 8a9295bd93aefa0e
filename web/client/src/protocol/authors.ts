import type { ByteReader } from "./byte-reader.js";

/** The client that wrote an entry. */
export interface Author {
  readonly user: string;
  readonly clientId: string;
  /** Equal for equal `user` and `clientId`. */
  readonly key: string;
}

interface CachedAuthor extends Author {
  /** The two fields as 32-bit words, of which the last may overlap its predecessor. */
  readonly words: readonly number[];
  readonly byteCount: number;
}

const MAX_CACHED_AUTHOR_COUNT = 16_384;
const WORD_BYTES = 4;
const HASH_MULTIPLIER = 0x2c1b3c6d;

/** Authors by the hash of their encoding. Decoding two strings would cost more than all other work for an entry. */
const cachedAuthors = new Map<number, CachedAuthor>();

/** Reads the `user` and `clientId` fields. With their message header, they span at least one word. */
export function readAuthor(reader: ByteReader): Author {
  const { view, position: start } = reader;
  reader.position = reader.readFieldEnd();
  const end = reader.readFieldEnd();
  const lastStart = end - WORD_BYTES;
  let hash = view.getInt32(lastStart, true);
  for (let index = start; index < lastStart; index += WORD_BYTES) {
    hash = Math.imul(hash ^ (hash >>> 15), HASH_MULTIPLIER) ^ view.getInt32(index, true);
  }
  hash = Math.imul(hash ^ (hash >>> 15), HASH_MULTIPLIER) >>> 2;

  const cached = cachedAuthors.get(hash);
  if (cached?.byteCount === end - start && equalsWords(cached.words, view, start, lastStart)) {
    reader.position = end;
    return cached;
  }
  reader.position = start;
  const user = reader.readString();
  const clientId = reader.readString();
  const words: number[] = [];
  for (let index = start; index < end; index += WORD_BYTES) words.push(view.getInt32(Math.min(index, lastStart), true));
  const author = { user, clientId, key: `${clientId} ${user}`, words, byteCount: end - start };
  if (cachedAuthors.size >= MAX_CACHED_AUTHOR_COUNT) cachedAuthors.clear();
  cachedAuthors.set(hash, author);
  return author;
}

function equalsWords(words: readonly number[], view: DataView, start: number, lastStart: number): boolean {
  for (let index = 0; index < words.length; index++) {
    if (words[index] !== view.getInt32(Math.min(start + index * WORD_BYTES, lastStart), true)) return false;
  }
  return true;
}
