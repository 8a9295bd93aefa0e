// The form in which addresses travel on a clipboard. Any program can write there, so a capture is untrusted input.
import { MAX_DOCUMENT_LENGTH } from "../delta/schema.js";
import type { Address, Source } from "../protocol/declaration-codec.js";
import { requireArgument } from "../settings.js";
import type { EditSource } from "../types.js";
import { AddressReader, createSources } from "./addresses.js";

const FORMAT_VERSION = "1";
/** Neither a document ID nor a client ID contains these. */
const FIELD_SEPARATOR = "/";
const NUMBER_SEPARATOR = ",";
const CLIENT_ID = /^[\w.-]{1,64}$/;
const ADDRESS = /^\d{1,15},\d{1,15},\d{1,9},\d{1,9}$/;

export interface CaptureContext {
  readonly documentId: string;
  readonly generation: number;
  readonly clientId: string;
}

export function encodeCapture(
  { documentId, generation, clientId }: CaptureContext,
  addresses: readonly Address[],
): string {
  const fields = addresses.map(({ seq, clientSeq, index, length }) =>
    [seq, clientSeq, index, length].join(NUMBER_SEPARATOR),
  );
  return [FORMAT_VERSION, documentId, generation, clientId, ...fields].join(FIELD_SEPARATOR);
}

/** Returns the declared sources of an edit that inserts `insertedLength` code units. */
export function resolveSources(
  context: CaptureContext,
  parts: readonly EditSource[],
  insertedLength: number,
): Source[] {
  const sources: Source[][] = [];
  const addressesByCapture = new Map<string, Address[]>();
  let previousEnd = 0;
  for (const part of parts.toSorted((left, right) => (left.insertOffset ?? 0) - (right.insertOffset ?? 0))) {
    const { capture, insertOffset = 0, captureOffset = 0, length = insertedLength, isCopy = false } = part;
    requireArgument(
      [insertOffset, captureOffset, length].every((value) => Number.isSafeInteger(value) && value >= 0),
      `insertOffset=${insertOffset}, captureOffset=${captureOffset} and length=${length} must be non-negative integers`,
    );
    const addresses = addressesByCapture.get(capture) ?? decodeCapture(context, capture);
    addressesByCapture.set(capture, addresses);
    const partAddresses = new AddressReader(addresses).readRange(
      captureOffset,
      Math.min(length, insertedLength - insertOffset),
    );
    const partSources = createSources(partAddresses, insertOffset, isCopy);
    const last = partSources.at(-1);
    if (last === undefined) continue;
    requireArgument(
      insertOffset >= previousEnd,
      `The source at insertOffset=${insertOffset} overlaps one that ends at ${previousEnd}`,
    );
    previousEnd = last.insertOffset + last.address.length;
    sources.push(partSources);
  }
  return sources.flat();
}

/** Returns no address if `capture` is malformed or belongs to other content. */
function decodeCapture(context: CaptureContext, capture: unknown): Address[] {
  if (typeof capture !== "string") return [];
  const [version, documentId, generation, clientId = "", ...fields] = capture.split(FIELD_SEPARATOR);
  const isForContent =
    version === FORMAT_VERSION && documentId === context.documentId && generation === String(context.generation);
  if (!isForContent || !CLIENT_ID.test(clientId) || !fields.every((field) => ADDRESS.test(field))) return [];
  const addresses = fields.map((field): Address => {
    const [seq, clientSeq, index, length] = field.split(NUMBER_SEPARATOR).map(Number) as [
      number,
      number,
      number,
      number,
    ];
    return { seq, clientSeq, index, length, ...(clientSeq !== 0 && clientId !== context.clientId && { clientId }) };
  });
  return addresses.every(({ index, length }) => index + length <= MAX_DOCUMENT_LENGTH) ? addresses : [];
}
