// Each message's fields are read in the order in which its object literal lists them.
import { INITIAL_SCHEMA_VERSION } from "../delta/schema.js";
import type { Role } from "../types.js";
import { readAuthor } from "./authors.js";
import { ByteReader } from "./byte-reader.js";

/** EDITS has no decoder here, because `FrameReader` reads it entry by entry. */
export const EDITS = 18;

export const UPLOADED = 30;

const DECODERS = {
  16: (reader: ByteReader) => ({
    type: "opened" as const,
    user: reader.readString(),
    role: reader.readString() as Role,
    expiresInMillis: reader.readVarint(),
    generation: reader.readVarint(),
    headSeq: reader.readVarint(),
    resumeToken: new Uint8Array(reader.readBytes()),
    sendsSnapshot: reader.readBoolean(),
    featureLevel: readAppendedVarint(reader, 1),
    schemaVersion: readAppendedVarint(reader, INITIAL_SCHEMA_VERSION),
    snapshotOffset: readAppendedVarint(reader, 0),
  }),
  17: (reader: ByteReader) => ({
    type: "snapshot" as const,
    seq: reader.readVarint(),
    checksum: reader.readUint32(),
    totalBytes: reader.readVarint(),
    part: reader.readBytes(),
  }),
  19: (reader: ByteReader) => ({
    type: "heartbeat" as const,
    seq: reader.readVarint(),
    intervalMillis: reader.readVarint(),
    hasChecksum: reader.readBoolean(),
    checksum: reader.readUint32(),
  }),
  20: (reader: ByteReader) => ({
    type: "resend" as const,
    attempt: reader.readVarint(),
    minBaseSeq: reader.readVarint(),
    retryAfterMillis: reader.readVarint(),
  }),
  21: (reader: ByteReader) => ({ type: "reset" as const, headSeq: reader.readVarint() }),
  22: (reader: ByteReader) => ({
    type: "rejected" as const,
    code: reader.readString(),
    message: reader.readString(),
    clientId: reader.readString(),
    lastClientSeq: reader.readVarint(),
    lastSeq: reader.readVarint(),
  }),
  23: (reader: ByteReader) => ({
    type: "error" as const,
    code: reader.readString(),
    message: reader.readString(),
    retryable: reader.readBoolean(),
    retryAfterMillis: reader.readVarint(),
  }),
  25: (reader: ByteReader) => ({
    type: "presence" as const,
    updates: readPresenceUpdates(reader),
    startsList: readAppendedVarint(reader, 0) === 1,
    endsList: readAppendedVarint(reader, 0) === 1,
  }),
  26: (reader: ByteReader) => ({
    type: "tokenAccepted" as const,
    role: reader.readString() as Role,
    expiresInMillis: reader.readVarint(),
  }),
  27: (reader: ByteReader) => ({ type: "frozen" as const, seq: reader.readVarint() }),
  32: (reader: ByteReader) => ({
    type: "route" as const,
    redirects: reader.readBoolean(),
    urls: Array.from({ length: reader.readVarint() }, () => reader.readString()),
    key: reader.readVarint(),
    movesNow: readAppendedVarint(reader, 0) === 1,
  }),
  29: (reader: ByteReader) => ({
    type: "pong" as const,
    id: reader.readVarint(),
    queueingMillis: readAppendedVarint(reader, 0),
  }),
  [UPLOADED]: (reader: ByteReader) => ({
    type: "uploaded" as const,
    uploadId: reader.readVarint(),
    byteCount: reader.readVarint(),
  }),
  31: (reader: ByteReader) => ({
    type: "editsPart" as const,
    seq: reader.readVarint(),
    totalBytes: reader.readVarint(),
    offset: reader.readVarint(),
    part: reader.readBytes(),
  }),
  33: (reader: ByteReader) => ({ type: "resumeToken" as const, resumeToken: new Uint8Array(reader.readBytes()) }),
  40: (reader: ByteReader) => ({ type: "conflictsChanged" as const, users: readStrings(reader) }),
  41: (reader: ByteReader) => ({
    type: "marks" as const,
    seq: reader.readVarint(),
    marks: readList(reader, () => readMark(new ByteReader(reader.readBytes()))),
    removedIds: readStrings(reader),
  }),
  42: (reader: ByteReader) => ({ type: "comments" as const, ...readThreadChanges(new ByteReader(reader.readBytes())) }),
  43: () => ({ type: "commentsChanged" as const }),
};

export type ServerMessage = ReturnType<(typeof DECODERS)[keyof typeof DECODERS]>;
export type MessageOf<Type extends ServerMessage["type"]> = Extract<ServerMessage, { type: Type }>;
export type PresenceUpdate = ReturnType<typeof readPresenceUpdate>;

/** Returns undefined for a type from a newer protocol version. */
export function readServerMessage(type: number, reader: ByteReader): ServerMessage | undefined {
  return (DECODERS as Partial<Record<number, (reader: ByteReader) => ServerMessage>>)[type]?.(reader);
}

function readAppendedVarint(reader: ByteReader, defaultValue: number): number {
  return reader.position < reader.limit ? reader.readVarint() : defaultValue;
}

function readList<Item>(reader: ByteReader, readItem: () => Item): Item[] {
  const items: Item[] = [];
  for (let remainingCount = reader.readVarint(); remainingCount > 0; remainingCount--) items.push(readItem());
  return items;
}

function readStrings(reader: ByteReader): string[] {
  return readList(reader, () => reader.readString());
}

function readMark(reader: ByteReader) {
  return {
    id: reader.readString(),
    start: reader.readVarint(),
    end: reader.readVarint(),
    users: readStrings(reader),
    hasWordings: reader.readBoolean(),
  };
}

function readThreadChanges(reader: ByteReader) {
  return { seq: reader.readVarint(), threads: readList(reader, () => readThread(new ByteReader(reader.readBytes()))) };
}

function readThread(reader: ByteReader) {
  const fields = {
    id: reader.readString(),
    private: reader.readString() !== "",
    revision: reader.readVarint(),
    start: reader.readVarint(),
    end: reader.readVarint(),
    resolved: reader.readBoolean(),
  };
  const [first, ...replies] = readList(reader, () => readComment(new ByteReader(reader.readBytes())));
  return first
    ? { ...first, ...fields, replies }
    : { id: fields.id, revision: fields.revision, deleted: true as const };
}

function readComment(reader: ByteReader) {
  return {
    id: reader.readString(),
    user: reader.readString(),
    name: reader.readString(),
    time: reader.readVarint(),
    text: reader.readString(),
    edited: reader.readBoolean(),
  };
}

function readPresenceUpdates(reader: ByteReader): PresenceUpdate[] {
  return readList(reader, () => readPresenceUpdate(new ByteReader(reader.readBytes())));
}

function readPresenceUpdate(reader: ByteReader) {
  return {
    author: readAuthor(reader),
    name: reader.readString(),
    isPresent: reader.readBoolean(),
    seq: reader.readVarint(),
    anchor: reader.readVarint(),
    head: reader.readVarint(),
    needsReport: readAppendedVarint(reader, 0) === 1,
  };
}
