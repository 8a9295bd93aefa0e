/** The WebSocket messages of docs/integrators/protocol.md, without presence and token refresh. */
import { ByteReader, ByteWriter } from "./bytes.js";
import { decodeDelta, type Delta, encodeDelta } from "./delta.js";

const SCHEMA_VERSION = 1;

export interface EditId {
  user: string;
  clientId: string;
  clientSeq: number;
}

export interface Entry extends EditId {
  time: number;
  delta: Delta;
}

export interface ResumePoint {
  generation: number;
  seq: number;
  resumeToken: Buffer;
}

export const FIRST_OPEN: ResumePoint = { generation: 0, seq: 0, resumeToken: Buffer.alloc(0) };

export type ServerMessage = NonNullable<ReturnType<typeof decodeFields>>;

function encodeMessage(type: number, fields: ByteWriter): Buffer {
  return new ByteWriter().writeByte(type).writeBytes(fields.toBuffer()).toBuffer();
}

export function encodeOpen(token: string, clientId: string, point: ResumePoint, routeKey: number): Buffer {
  const fields = new ByteWriter().writeVarint(SCHEMA_VERSION).writeString(token).writeString(clientId);
  const acceptsSnapshot = 0;
  fields.writeVarint(point.generation).writeVarint(point.seq).writeBytes(point.resumeToken).writeByte(acceptsSnapshot);
  if (routeKey !== 0) {
    // Feature level 1, and no partial download.
    [1, SCHEMA_VERSION, 0, 0, 0, 0].forEach((value) => fields.writeVarint(value));
    fields.writeBytes(Buffer.alloc(0)).writeVarint(routeKey);
  }
  return encodeMessage(1, fields);
}

export function encodeSubmit(clientSeq: number, baseSeq: number, attempt: number, delta: Delta): Buffer {
  const fields = new ByteWriter().writeVarint(clientSeq).writeVarint(baseSeq).writeVarint(attempt);
  return encodeMessage(2, fields.writeBytes(encodeDelta(delta)));
}

export function encodePing(): Buffer {
  return encodeMessage(5, new ByteWriter());
}

export function decodeMessages(frame: Buffer): ServerMessage[] {
  const reader = new ByteReader(frame);
  const messages = [];
  while (reader.hasRemaining()) {
    messages.push(decodeFields(reader.readByte(), new ByteReader(reader.readBytes())));
  }
  return messages.filter((message) => message !== undefined);
}

/** Object literals are evaluated in source order, which is the order of the fields on the wire. */
function decodeFields(type: number, reader: ByteReader) {
  switch (type) {
    case 16:
      return {
        type: "OPENED",
        user: reader.readString(),
        role: reader.readString(),
        expiresInMillis: reader.readVarint(),
        generation: reader.readVarint(),
        headSeq: reader.readVarint(),
        resumeToken: reader.readBytes(),
        sendsSnapshot: reader.readBoolean(),
      } as const;
    case 17:
      return {
        type: "SNAPSHOT",
        seq: reader.readVarint(),
        checksum: reader.readUint32(),
        totalBytes: reader.readVarint(),
        part: reader.readBytes(),
      } as const;
    case 18:
      return {
        type: "EDITS",
        firstSeq: reader.readVarint(),
        entries: reader.readList(() => reader.readBytes()),
      } as const;
    case 19:
      return {
        type: "HEARTBEAT",
        seq: reader.readVarint(),
        intervalMillis: reader.readVarint(),
        hasChecksum: reader.readBoolean(),
        checksum: reader.readUint32(),
      } as const;
    case 20:
      return {
        type: "RESEND",
        attempt: reader.readVarint(),
        minBaseSeq: reader.readVarint(),
        retryAfterMillis: reader.readVarint(),
      } as const;
    case 21:
      return { type: "RESET", headSeq: reader.readVarint() } as const;
    case 22:
      return {
        type: "REJECTED",
        code: reader.readString(),
        message: reader.readString(),
        clientId: reader.readString(),
        lastClientSeq: reader.readVarint(),
        lastSeq: reader.readVarint(),
      } as const;
    case 23:
      return {
        type: "ERROR",
        code: reader.readString(),
        message: reader.readString(),
        retryable: reader.readBoolean(),
        retryAfterMillis: reader.readVarint(),
      } as const;
    case 24:
      return { type: "MOVE" } as const;
    case 32:
      return {
        type: "ROUTE",
        redirects: reader.readBoolean(),
        urls: reader.readList(() => reader.readString()),
        key: reader.readVarint(),
      } as const;
    default:
      return undefined;
  }
}

export function decodeEntry(bytes: Buffer): Entry {
  const reader = new ByteReader(bytes);
  return {
    user: reader.readString(),
    clientId: reader.readString(),
    clientSeq: reader.readVarint(),
    time: reader.readVarint(),
    delta: decodeDelta(reader.readBytes()),
  };
}
