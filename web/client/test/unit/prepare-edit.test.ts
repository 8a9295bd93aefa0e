import { describe, expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { Delta, type DeltaLike } from "../../src/delta/delta.js";
import { prepareEdit } from "../../src/delta/prepare-edit.js";
import { normalizeText } from "../../src/delta/schema.js";
import { getDeltaText } from "../support/fake-log.js";
import { RandomEdits } from "../support/random-edits.js";

function prepareOn(content: string | Delta, ops: unknown): Delta {
  const base = typeof content === "string" ? new Delta().insert(content) : content;
  return prepareEdit({ ops } as DeltaLike, base.length(), (start, end) => base.slice(start, end).ops).toDelta();
}

describe("prepareEdit", () => {
  it("canonicalizes", () => {
    const ops = [{ retain: 0 }, { delete: 1 }, { insert: "X", attributes: {} }, { insert: "" }, { retain: 1 }];
    expect(prepareOn("ab\n", ops).ops).toEqual([{ insert: "X" }, { delete: 1 }]);
  });

  it.each([
    ["a missing ops array", undefined, "invalid_delta"],
    ["a null component", [null], "invalid_delta"],
    ["two kinds in one component", [{ retain: 1, delete: 1 }], "invalid_delta"],
    ["a fractional length", [{ retain: 1.5 }], "invalid_delta"],
    ["a negative length", [{ delete: -1 }], "invalid_delta"],
    ["an object retain", [{ retain: {} }], "invalid_delta"],
    ["an index past the end", [{ retain: 9 }, { insert: "X" }], "invalid_delta"],
    ["an insert inside an emoji", [{ retain: 2 }, { insert: "X" }], "invalid_delta"],
    ["a delete of half an emoji", [{ delete: 2 }], "invalid_delta"],
    ["an unpaired surrogate", [{ insert: "\ud83d" }], "invalid_delta"],
    ["a carriage return", [{ insert: "\r\n" }], "schema_violation"],
    ["an embed", [{ insert: { image: "a.png" } }], "schema_violation"],
    ["an unknown attribute", [{ insert: "X", attributes: { color: "red" } }], "schema_violation"],
    ["a false attribute", [{ retain: 1, attributes: { bold: false } }], "schema_violation"],
    ["null on an insert", [{ insert: "X", attributes: { bold: null } }], "schema_violation"],
    ["a script link", [{ insert: "X", attributes: { link: "javascript:alert(1)" } }], "schema_violation"],
    ["a line attribute on text", [{ retain: 1, attributes: { block: "h1" } }], "schema_violation"],
    ["an inline attribute on a newline", [{ retain: 4, attributes: { bold: true } }], "schema_violation"],
    ["an oversized insert", [{ insert: "x".repeat(4_000_001) }], "edit_too_large"],
  ])("refuses %s", (_, ops, code) => {
    expect(() => prepareOn("a😀\n", ops)).toThrow(expect.objectContaining({ code }));
  });

  it("refuses a diff that splits an emoji, and accepts the whole code point", () => {
    const insideEmoji = [{ retain: 1 }, { insert: "\ude0e\ud83d" }];
    expect(() => prepareOn("🐈\n", insideEmoji)).toThrow("splits a surrogate pair");
    expect(prepareOn("🐈\n", [{ insert: "😎" }]).ops).toEqual([{ insert: "😎" }]);
  });

  it.each([
    ["deleting the final newline", [{ retain: 2 }, { delete: 1 }], []],
    ["deleting everything", [{ delete: 3 }], [{ delete: 2 }]],
    ["Enter at the end", [{ retain: 3 }, { insert: "\n" }], [{ retain: 2 }, { insert: "\n" }]],
    ["text after the final newline", [{ retain: 3 }, { insert: "X" }], [{ retain: 2 }, { insert: "\nX" }]],
  ])("rewrites %s", (_, ops, expectedOps) => {
    expect(prepareOn("ab\n", ops).ops).toEqual(expectedOps);
  });

  it("keeps the requested content and the final newline, for any edit of the end", () => {
    const random = new RandomEdits(TEST_SEED + 3);
    const content = new Delta().insert("a").insert("\n", { align: "center" }).insert("\n", { block: "h1" });
    const inserts = [{ insert: "X" }, { insert: "\n" }, { insert: "\n", attributes: { block: "quote" } }];
    for (let caseIndex = 0; caseIndex < 3000; caseIndex++) {
      const requested = new Delta();
      for (let index = 0; index <= 3; index++) {
        while (random.drawInteger(3) === 0) requested.push(random.drawItem(inserts));
        const format = index > 0 ? [{ retain: 1, attributes: { indent: 1 } }] : [];
        if (index < 3) requested.push(random.drawItem([{ retain: 1 }, { delete: 1 }, ...format]));
      }
      const prepared = prepareOn(content, requested.ops);
      const expected = content.compose(requested);
      const actual = content.compose(prepared);
      const endsInNewline = getDeltaText(expected).endsWith("\n");
      expect(endsInNewline ? actual : actual.slice(0, actual.length() - 1)).toEqual(expected);
      expect(prepared.transformPosition(2, false)).toBe(actual.length() - 1);
      expect(prepared.transformPosition(3, true)).toBe(actual.length());
      expect(prepareOn(content, prepared.ops)).toEqual(prepared);
    }
  });
});

it("normalizes pasted text and keeps no-break spaces", () => {
  expect(normalizeText("USD\u00a0100\r\nb\rc\vd\0\t😀\ud83d\ufeff")).toBe("USD\u00a0100\nb\nc\nd\t😀\ufffd\ufeff");
});

describe("the limit on formatting", () => {
  /** Each link counts 2,000 bytes: 8 for its run, and `link=` and `;` around 1,986 bytes of URL. */
  function createLinks(linkCount: number): Delta {
    const createUrl = (index: number) => `https://é.test/${String(index).padStart(1970, "0")}`;
    return new Delta(
      Array.from({ length: linkCount }, (_, index) => ({ insert: "xx", attributes: { link: createUrl(index) } })),
    );
  }

  it("refuses an edit that exceeds it", () => {
    expect(() => prepareOn("\n", createLinks(4001).ops)).toThrow("formatBytes=8002000 exceeds");
  });

  it("refuses an edit that takes the document past it, and accepts others", () => {
    const content = createLinks(3999).insert("\n");
    expect(() => prepareOn(content, [{ retain: 1 }, { insert: "splits a link" }])).toThrow(
      "formatBytes=8000016 exceeds",
    );
    expect(prepareOn(content, [{ retain: 2 }, { insert: "between links" }]).ops).toHaveLength(2);
  });
});
