import { Edit } from "../../src/delta/edit.js";
import type { ByteReader } from "../../src/protocol/byte-reader.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { encodeEdit } from "../../src/protocol/edit-codec.js";
import { EDITS } from "../../src/protocol/server-messages.js";
import type { LogEntry } from "./fake-log.js";

export function encodeMessage(type: number, fields: ByteWriter): Uint8Array {
  return new ByteWriter().writeByte(type).writeBytes(fields.toBytes()).toBytes();
}

export function encodeEdits(firstSeq: number, entries: readonly LogEntry[]): Uint8Array {
  const fields = new ByteWriter().writeVarint(firstSeq).writeVarint(entries.length);
  for (const { user, clientId, clientSeq, delta } of entries) {
    const entry = new ByteWriter()
      .writeString(user)
      .writeString(clientId)
      .writeVarint(clientSeq)
      .writeVarint(Date.now());
    fields.writeBytes(entry.writeBytes(encodeEdit(Edit.fromOps(delta.ops))).toBytes());
  }
  return encodeMessage(EDITS, fields);
}

export function readSubmit(reader: ByteReader) {
  return {
    clientSeq: reader.readVarint(),
    baseSeq: reader.readVarint(),
    attempt: reader.readVarint(),
    delta: reader.readBytes(),
    isContinuation: reader.readBoolean(),
    originalsBytes: reader.readVarint(),
    declarationBytes: reader.position < reader.limit ? reader.readVarint() : 0,
  };
}

export function writeUint32(writer: ByteWriter, value: number): ByteWriter {
  return [24, 16, 8, 0].reduce((result, shift) => result.writeByte((value >>> shift) & 0xff), writer);
}
