// Expected results: operations from quill-delta, and the encoding and checksum written from docs/integrators/protocol.md alone.
import { writeFileSync } from "node:fs";
import Delta from "quill-delta";
import { RandomDeltas } from "./random-deltas.js";

export function createOperationCases(seed, caseCount) {
  const random = new RandomDeltas(seed);
  return Array.from({ length: caseCount }, () => {
    const content = random.createContent(7);
    const first = random.createEdit(content);
    const concurrent = random.createEdit(content);
    const afterFirst = content.compose(first);
    const next = random.createEdit(afterFirst);
    const index = random.nextInteger(content.length());
    // A continuation's inserts come first but its attributes lose, and quill-delta has one priority for both.
    const formatsOfFirst = new Delta(
      first.ops.filter((op) => !("insert" in op)).map((op) => ("delete" in op ? { retain: op.delete } : op)),
    );
    const continuation = formatsOfFirst.transform(concurrent, true);
    return {
      content: content.ops,
      first: first.ops,
      concurrent: concurrent.ops,
      next: next.ops,
      index,
      afterFirst: afterFirst.ops,
      inverse: first.invert(content).ops,
      composed: first.compose(next).ops,
      transformedWithPriority: first.transform(concurrent, true).ops,
      transformedWithoutPriority: first.transform(concurrent, false).ops,
      continuationAfterFirst: first.transform(continuation, false).ops,
      firstAfterContinuation: continuation.transform(first, true).ops,
      indexWithPriority: first.transformPosition(index, true),
      indexWithoutPriority: first.transformPosition(index, false),
    };
  });
}

export function encodeDeltaAsHex(ops) {
  return Buffer.from([...encodeVarint(ops.length), ...ops.flatMap(encodeComponent)]).toString("hex");
}

export function computeChecksum(ops) {
  let checksum = 0;
  for (const op of ops) {
    const description = getSortedAttributes(op)
      .map(([key, value]) => `${key}=${value};`)
      .join("");
    const attributeHash = description === "" ? 0 : computeFnv1a(description);
    for (let index = 0; index < op.insert.length; index++) {
      checksum = (Math.imul(checksum, 0x01000193) + op.insert.charCodeAt(index) + attributeHash) >>> 0;
    }
  }
  return checksum;
}

/** Writes a JSON array with one case on each line. */
export function writeCases(path, cases) {
  writeFileSync(path, `[\n${cases.map((testCase) => JSON.stringify(testCase)).join(",\n")}\n]\n`);
}

function computeFnv1a(text) {
  return Buffer.from(text).reduce((hash, byte) => Math.imul(hash ^ byte, 0x01000193) >>> 0, 0x811c9dc5);
}

function getSortedAttributes(op) {
  return Object.entries(op.attributes ?? {}).sort(([left], [right]) => (left < right ? -1 : 1));
}

function encodeComponent(op) {
  const attributes = getSortedAttributes(op);
  const text = Buffer.from(op.insert ?? "");
  const kind = ["retain", "insert", "delete"].findIndex((name) => name in op);
  const length = op.retain ?? op.delete ?? text.length;
  const bytes = [...encodeVarint(length * 8 + (attributes.length > 0 ? 4 : 0) + kind), ...text];
  if (attributes.length > 0) {
    bytes.push(
      attributes.length,
      ...attributes.flatMap(([key, value]) => [...encodeString(key), ...encodeValue(value)]),
    );
  }
  return bytes;
}

function encodeValue(value) {
  if (typeof value === "string") {
    return [2, ...encodeString(value)];
  }
  return typeof value === "number" ? [3, ...encodeVarint(value)] : [value === null ? 0 : 1];
}

function encodeString(text) {
  const bytes = Buffer.from(text);
  return [...encodeVarint(bytes.length), ...bytes];
}

function encodeVarint(value) {
  return value < 128 ? [value] : [(value % 128) + 128, ...encodeVarint(Math.floor(value / 128))];
}
