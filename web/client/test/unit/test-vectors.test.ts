import { expect, it } from "vitest";
import { declareEdit, encodeSubmittedDeclaration } from "../../src/declarations/declare-edit.js";
import type { Op } from "../../src/delta/delta.js";
import { Edit } from "../../src/delta/edit.js";
import { prepareEdit } from "../../src/delta/prepare-edit.js";
import { splitWords } from "../../src/delta/words.js";
import { ByteReader } from "../../src/protocol/byte-reader.js";
import type { References } from "../../src/protocol/declaration-codec.js";
import { encodeEdit, readEdit } from "../../src/protocol/edit-codec.js";
import { Rope } from "../../src/rope/rope.js";
import { readVectors } from "../support/test-vectors.js";

type OperationVector = Record<
  | "content"
  | "first"
  | "concurrent"
  | "next"
  | "afterFirst"
  | "inverse"
  | "composed"
  | "transformedWithPriority"
  | "continuationAfterFirst"
  | "firstAfterContinuation",
  Op[]
>;

/** The server rejects these edits. The SDK canonicalizes or rewrites them instead. */
const REPAIRED_EDIT_NAMES = [
  "retain of zero",
  "empty insert",
  "empty attributes",
  "delete before insert",
  "unmerged inserts",
  "unmerged deletes",
  "trailing retain",
  "delete of the final newline",
  "insert after the final newline",
  "newline after the final newline",
  "delete of the second of two final newlines",
  "replacement of the final newline",
];

it("encodes and decodes the shared deltas", () => {
  for (const { ops, hex } of readVectors<{ ops: Op[]; hex: string }>("delta-codec")) {
    expect(Buffer.from(encodeEdit(Edit.fromOps(ops))).toString("hex")).toBe(hex);
    expect(readEdit(new ByteReader(Buffer.from(hex, "hex"))).toOps()).toEqual(ops);
  }
});

it("encodes the shared declarations", () => {
  type Vector = References & { screenSeq: number; seenSeq: number; outline?: Op[]; hex: string };
  for (const { screenSeq, seenSeq, outline, hex, ...references } of readVectors<Vector>("declarations")) {
    const declaration = declareEdit(Edit.fromOps(outline ?? []), screenSeq, seenSeq, { references });
    expect(Buffer.from(encodeSubmittedDeclaration(declaration, Edit.fromOps([]))).toString("hex")).toBe(hex);
  }
});

it("splits the shared words", () => {
  for (const { words } of readVectors<{ words: string[] }>("words")) expect(splitWords(words.join(""))).toEqual(words);
});

it("computes the shared checksums", () => {
  for (const { ops, checksum } of readVectors<{ ops: Op[]; checksum: number }>("checksum")) {
    expect(new Rope(ops).getChecksum()).toBe(checksum);
  }
});

it("applies, inverts, composes and transforms the shared deltas", () => {
  for (const vector of readVectors<OperationVector>("delta-operations")) {
    const [first, concurrent] = [Edit.fromOps(vector.first), Edit.fromOps(vector.concurrent)];
    const rope = new Rope(vector.content);
    expect(first.invert((start, end) => rope.readRange(start, end)).toOps()).toEqual(vector.inverse);
    expect(first.compose(Edit.fromOps(vector.next)).toOps()).toEqual(vector.composed);
    rope.applyEdit(first);
    expect(rope.readRange(0, rope.length)).toEqual(vector.afterFirst);
    const [logged, continuation] = [first.clone(), concurrent.clone()];
    Edit.transformPair(logged, continuation, true);
    expect([logged.toOps(), continuation.toOps()]).toEqual([
      vector.firstAfterContinuation,
      vector.continuationAfterFirst,
    ]);
    Edit.transformPair(first, concurrent);
    expect(concurrent.toOps()).toEqual(vector.transformedWithPriority);
  }
});

it.each(readVectors<{ name: string; text: string; ops: Op[]; code: string }>("invalid-edits"))(
  "does not send the invalid edit: $name",
  ({ name, text, ops, code }) => {
    const prepareOps = () =>
      prepareEdit({ ops }, text.length, (start, end) => [{ insert: text.slice(start, end) }]).toOps();
    if (REPAIRED_EDIT_NAMES.includes(name)) expect(prepareOps()).not.toEqual(ops);
    else expect(prepareOps).toThrow(expect.objectContaining({ code }));
  },
);
