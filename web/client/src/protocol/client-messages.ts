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
const SUBMIT_PART = 6;
const LATENCY_REPORT = 15;

const HAS_ALTERNATIVES = 1;
const LAST_RESORT = 2;

export type EncodedMessage = Uint8Array<ArrayBuffer>;

/** The first `receivedBytes` of a snapshot or an EDITS message, from an earlier connection. */
export interface PartialDownload {
  readonly seq: number;
  readonly totalBytes: number;
  readonly receivedBytes: number;
  /** From the OPENED that announced the snapshot, or null for entries. */
  readonly opened: { readonly generation: number; readonly resumeToken: Uint8Array } | null;
}

export interface Submission {
  readonly clientSeq: number;
  readonly baseSeq: number;
  readonly attempt: number;
  /** The encoded edit, followed by `originalsBytes` of originals and `declarationBytes` of a declaration. */
  readonly delta: Uint8Array;
  readonly isContinuation: boolean;
  readonly originalsBytes: number;
  readonly declarationBytes: number;
}

/** A client's pending edits as they applied to the version `baseSeq`. */
export interface Original {
  readonly baseSeq: number;
  readonly firstClientSeq: number;
  readonly edits: readonly { readonly edit: Edit; readonly isContinuation: boolean }[];
}

export interface OpenRequest {
  readonly clientId: string;
  readonly generation: number;
  readonly seq: number;
  readonly resumeToken: Uint8Array;
  readonly acceptsSnapshot: boolean;
  readonly download: PartialDownload | null;
}

function encodeMessage(type: number, fields: ByteWriter): EncodedMessage {
  return new ByteWriter().writeByte(type).writeBytes(fields.toBytes()).toBytes();
}

export function encodeOpen(
  token: string,
  request: OpenRequest,
  routeKey: number,
  isLastResort: boolean,
): EncodedMessage {
  const { download } = request;
  const fields = new ByteWriter()
    .writeVarint(INITIAL_SCHEMA_VERSION)
    .writeString(token)
    .writeString(request.clientId)
    .writeVarint(request.generation)
    .writeVarint(request.seq)
    .writeBytes(request.resumeToken)
    .writeBoolean(request.acceptsSnapshot)
    .writeVarint(HIGHEST_FEATURE_LEVEL)
    .writeVarint(SCHEMA_VERSION)
    .writeVarint(download?.seq ?? 0)
    .writeVarint(download?.totalBytes ?? 0)
    .writeVarint(download?.receivedBytes ?? 0)
    .writeVarint(download?.opened?.generation ?? 0)
    .writeBytes(download?.opened?.resumeToken ?? new Uint8Array(0))
    .writeVarint(routeKey)
    .writeVarint(isLastResort ? LAST_RESORT : HAS_ALTERNATIVES);
  return encodeMessage(OPEN, fields);
}

export function encodeSubmit(submission: Submission): EncodedMessage {
  return encodeMessage(SUBMIT, writeSubmission(new ByteWriter(), submission));
}

/** `part.delta` holds the bytes from `offset`. */
export function encodeSubmitPart(
  uploadId: number,
  totalBytes: number,
  offset: number,
  part: Submission,
): EncodedMessage {
  const fields = new ByteWriter().writeVarint(uploadId).writeVarint(totalBytes).writeVarint(offset);
  return encodeMessage(SUBMIT_PART, writeSubmission(fields, part));
}

function writeSubmission(fields: ByteWriter, submission: Submission): ByteWriter {
  fields
    .writeVarint(submission.clientSeq)
    .writeVarint(submission.baseSeq)
    .writeVarint(submission.attempt)
    .writeBytes(submission.delta)
    .writeBoolean(submission.isContinuation)
    .writeVarint(submission.originalsBytes);
  return submission.declarationBytes > 0 ? fields.writeVarint(submission.declarationBytes) : fields;
}

/** @param clientId of the edits, or empty for the client that reports them */
export function encodeOriginal({ baseSeq, firstClientSeq, edits }: Original, clientId: string): Uint8Array {
  const writer = new ByteWriter().writeVarint(baseSeq).writeVarint(firstClientSeq).writeVarint(edits.length);
  for (const { edit, isContinuation } of edits) writer.writeBoolean(isContinuation).writeBytes(encodeEdit(edit, true));
  return writer.writeString(clientId).toBytes();
}

export function encodeSetPresence(seq: number, anchor: number, head: number): EncodedMessage {
  return encodeMessage(SET_PRESENCE, new ByteWriter().writeVarint(seq).writeVarint(anchor).writeVarint(head));
}

export function encodeRefreshToken(token: string): EncodedMessage {
  return encodeMessage(REFRESH_TOKEN, new ByteWriter().writeString(token));
}

/** An `id` other than 0 asks for a PONG. */
export function encodePing(id = 0): EncodedMessage {
  return encodeMessage(PING, new ByteWriter().writeVarint(id));
}

export function encodeLatencyReport(
  clientSeq: number,
  roundTripMicros: number,
  keystrokeMicros: readonly number[],
): EncodedMessage {
  const fields = new ByteWriter()
    .writeVarint(clientSeq)
    .writeVarint(roundTripMicros)
    .writeVarint(keystrokeMicros.length);
  for (const micros of keystrokeMicros) fields.writeVarint(micros);
  return encodeMessage(LATENCY_REPORT, fields);
}
