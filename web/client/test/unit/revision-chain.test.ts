import fc from "fast-check";
import { expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { Delta } from "../../src/delta/delta.js";
import type { StoredEdits } from "../../src/storage/edit-store.js";
import { type CompactRecord, expandRecord, RevisionChain } from "../../src/storage/revision-chain.js";
import { applyPatch, createPatch, type Patch } from "../../src/storage/value-patch.js";

const copyAsJson = <Value>(value: Value) => JSON.parse(JSON.stringify(value)) as Value;

function createRecord(revision: number, edit: Delta): StoredEdits {
  const header = { user: "alice", clientId: "client", generation: 1, baseSeq: 5, firstClientSeq: 1 };
  return { ...header, formatVersion: 2, revision, resumeToken: Uint8Array.of(1), edits: [edit.ops], rejections: [] };
}

it("a patch turns any value into any other, also after JSON", () => {
  const { value } = fc.letrec((tie) => ({
    value: fc.oneof(
      { maxDepth: 3 },
      fc.string({ unit: fc.constantFrom("a", "😀", "😁"), maxLength: 5 }),
      fc.constantFrom(1, true, null),
      fc.array(tie("value"), { maxLength: 4 }),
      fc.dictionary(fc.constantFrom("insert", "retain"), tie("value"), { noNullPrototype: true }),
    ),
  }));
  const property = fc.property(value, value, (base, next) => {
    expect(applyPatch(base, copyAsJson<Patch>(createPatch(base, next)))).toStrictEqual(next);
  });
  fc.assert(property, { seed: TEST_SEED + 1, numRuns: 5000 });
});

it("a compact record expands from the stored revision, and from one whose write has not been confirmed", () => {
  const step = fc.record({
    index: fc.nat(300_000),
    insertedLength: fc.constantFrom(0, 1, 1, 300_000),
    deletedLength: fc.constantFrom(0, 0, 1, 1_000_000),
    attributes: fc.constantFrom(undefined, { bold: true }),
    action: fc.constantFrom("writeSync", "writeSync", "startWrite", "finishWrite"),
  });
  const property = fc.property(fc.array(step, { minLength: 20, maxLength: 20 }), (steps) => {
    const chain = new RevisionChain();
    let edit = new Delta();
    let possibleRecords: (StoredEdits | undefined)[] = [undefined];
    for (const [revision, { action, insertedLength, deletedLength, attributes, ...position }] of steps.entries()) {
      const index = Math.min(position.index, edit.length());
      const change = new Delta().retain(index).insert(String(revision % 10).repeat(insertedLength), attributes);
      edit = edit.compose(change.delete(Math.min(deletedLength, edit.length() - index)));
      const record = createRecord(revision, edit);
      if (action === "finishWrite") {
        possibleRecords = possibleRecords.slice(-1);
        if (possibleRecords[0]) chain.confirmRevision(possibleRecords[0]);
      } else if (action === "startWrite") {
        chain.addRevision(record);
        possibleRecords.push(record);
      } else {
        const item = copyAsJson<CompactRecord>(chain.addRevision(record));
        for (const stored of possibleRecords)
          expect(expandRecord(item, stored)).toMatchObject({ revision, edits: [edit.ops] });
      }
    }
  });
  fc.assert(property, { seed: TEST_SEED + 1, numRuns: 50 });
});
