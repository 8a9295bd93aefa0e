import type { Edit } from "../delta/edit.js";
import { INITIAL_SCHEMA_VERSION, SCHEMA_VERSION } from "../delta/schema.js";
import { ByteWriter } from "./byte-writer.js";
import { encodeEdit } from "./edit-codec.js";
import { HIGHEST_FEATURE_LEVEL } from "./feature-level.js";

export const SUBPROTOCOL = "lattice.v1";

const OPEN = 1;
const SUBMIT = 2;
const SET_PRESENCE = 3;
const REFRESH_TOKEN = 4;
const PING = 5;

export type EncodedMessage = Uint8Array<ArrayBuffer>;

export interface OpenRequest {
  readonly clientId: string;
  readonly generation: number;
  readonly seq: number;
  readonly resumeToken: Uint8Array;
  readonly acceptsSnapshot: boolean;
}

function encodeMessage(type: number, fields: ByteWriter): EncodedMessage {
  return new ByteWriter().writeByte(type).writeBytes(fields.toBytes()).toBytes();
}

export function encodeOpen(token: string, request: OpenRequest): EncodedMessage {
  const fields = new ByteWriter()
    .writeVarint(INITIAL_SCHEMA_VERSION)
    .writeString(token)
    .writeString(request.clientId)
    .writeVarint(request.generation)
    .writeVarint(request.seq)
    .writeBytes(request.resumeToken)
    .writeBoolean(request.acceptsSnapshot)
    .writeVarint(HIGHEST_FEATURE_LEVEL)
    .writeVarint(SCHEMA_VERSION);
  return encodeMessage(OPEN, fields);
}

export function encodeSubmit(
  clientSeq: number,
  baseSeq: number,
  attempt: number,
  edit: Edit,
  isContinuation: boolean,
): EncodedMessage {
  const fields = new ByteWriter().writeVarint(clientSeq).writeVarint(baseSeq).writeVarint(attempt);
  return encodeMessage(SUBMIT, fields.writeBytes(encodeEdit(edit)).writeBoolean(isContinuation));
}

export function encodeSetPresence(seq: number, anchor: number, head: number): EncodedMessage {
  return encodeMessage(SET_PRESENCE, new ByteWriter().writeVarint(seq).writeVarint(anchor).writeVarint(head));
}

export function encodeRefreshToken(token: string): EncodedMessage {
  return encodeMessage(REFRESH_TOKEN, new ByteWriter().writeString(token));
}

export function encodePing(): EncodedMessage {
  return encodeMessage(PING, new ByteWriter());
}
