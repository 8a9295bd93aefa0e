import type { ByteReader } from "./byte-reader.js";

/** The client that wrote an entry. */
export interface Author {
  readonly user: string;
  readonly clientId: string;
  /** Equal for equal `user` and `clientId`. */
  readonly key: string;
}

interface CachedAuthor extends Author {
  readonly encoded: Uint8Array;
}

const MAX_CACHED_AUTHOR_COUNT = 16_384;
const SMALL_INTEGER_MASK = 0x3fffffff;

/** Authors by the hash of their encoding. Decoding two strings would cost more than all other work for an entry. */
const cachedAuthors = new Map<number, CachedAuthor>();

/** Reads the `user` and `clientId` fields. */
export function readAuthor(reader: ByteReader): Author {
  const { bytes, position: start } = reader;
  reader.position = reader.readFieldEnd();
  const end = reader.readFieldEnd();
  let hash = 0;
  for (let index = start; index < end; index++) hash = (Math.imul(hash, 257) + bytes[index]!) | 0;
  hash &= SMALL_INTEGER_MASK;

  const cached = cachedAuthors.get(hash);
  if (cached !== undefined && equalsRange(cached.encoded, bytes, start, end)) {
    reader.position = end;
    return cached;
  }
  reader.position = start;
  const user = reader.readString();
  const clientId = reader.readString();
  const author = { user, clientId, key: `${clientId} ${user}`, encoded: new Uint8Array(bytes.subarray(start, end)) };
  if (cachedAuthors.size >= MAX_CACHED_AUTHOR_COUNT) cachedAuthors.clear();
  cachedAuthors.set(hash, author);
  return author;
}

function equalsRange(expected: Uint8Array, bytes: Uint8Array, start: number, end: number): boolean {
  if (expected.length !== end - start) return false;
  for (let index = 0; index < expected.length; index++) {
    if (expected[index] !== bytes[start + index]) return false;
  }
  return true;
}
