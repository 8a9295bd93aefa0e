import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { Edit } from "../../src/delta/edit.js";
import { Layout } from "../../src/layout/layout.js";
import { splitLines } from "../../src/layout/lines.js";
import { convertToSuggestion } from "../../src/suggestions/conversion.js";
import { listSuggestions } from "../../src/suggestions/listing.js";
import { getSuggestionId } from "../../src/suggestions/marks.js";
import { type Decision, resolveSuggestions } from "../../src/suggestions/resolution.js";
import { isSuggesterEdit } from "../../src/suggestions/suggester-rules.js";
import { trackEdit } from "../../src/suggestions/tracking.js";
import { SyncState } from "../../src/sync/sync-state.js";
import { RandomEdits } from "../support/random-edits.js";
import { SeededRuntime } from "../support/seeded-runtime.js";

const TABLE = ["t/0/0", "t/0/1", "t/1/0", "t/1/1"].reduce(
  (table, cell) => table.insert("c").insert("\n", { cell }),
  new Delta(),
);

const getText = ({ ops }: Delta) => ops.map(({ insert }) => insert as string).join("");
const createReader = (content: Delta) => (start: number, end: number) => content.slice(start, end).ops;
const track = (content: Delta, edit: Delta, author: string, id?: string) =>
  trackEdit(edit, createReader(content), author, id);
const isPermitted = (content: Delta, edit: Delta) =>
  isSuggesterEdit(Edit.fromOps(edit.ops), createReader(content), "sam");
const resolveOwn = (content: Delta, decision: Decision) =>
  resolveSuggestions(content.ops, decision, ({ author }) => author === "sam");

/** Returns an edit that inserts cells anywhere, even into a line, changes the cell of a line, or deletes a character. */
function drawCellEdit(random: RandomEdits, text: string): Delta {
  const indexes = [...text.matchAll(random.drawItem([/\n/g, /^/gm, /[ -~]/g]))].map(({ index }) => index);
  const index = Math.min(random.drawItem(indexes), text.length - 1);
  const drawCell = () => ({
    cell: random.drawItem(["t/0/0", "t/0/2", "t/3/0", "t/3/1", "u/0/0", "t/0/0/v/0/0", null]),
  });
  const edit = new Delta().retain(index);
  const kind = index < text.length - 1 && text[index] === "\n" ? random.drawInteger(4) : 0;
  if (kind === 2) return edit.delete(1);
  if (kind === 3) return edit.retain(1, drawCell());
  for (let count = random.drawInteger(3); count >= 0; count--)
    edit.insert(random.drawItem(["", "n"])).insert("\n", Delta.AttributeMap.compose({}, drawCell(), false));
  return edit;
}

/** Returns a content with suggestions of two authors, and a plain edit of it. */
function drawCase(
  seed: number,
  editsCells = false,
): { original: Delta; content: Delta; edit: Delta; random: RandomEdits } {
  const random = new RandomEdits(seed);
  const original = new Delta()
    .insert("Pay 250\n")
    .concat(seed % 3 === 0 ? TABLE : new Delta())
    .insert("now.\n");
  let content = original;
  const drawEdit = () =>
    editsCells && random.drawInteger(2) === 0
      ? drawCellEdit(random, getText(content))
      : random.drawEdit(getText(content));
  if (seed % 6 === 0) {
    const row = new Delta().retain(8).insert("\n", { cell: "t/2/0" }).insert("\n", { cell: "t/2/1" });
    content = content.compose(track(content, row, "sam", "row").edit);
  }
  for (let index = 0; index < seed % 5; index++) {
    const author = random.drawItem(["ann", "sam"]);
    content = content.compose(track(content, drawEdit(), author, `s${index}`).edit);
  }
  return { original, content, edit: drawEdit(), random };
}

it("tracks an edit so that the rules permit it, and withdrawing leaves the other suggestions", () => {
  for (let seed = 0; seed < 2000; seed++) {
    const { content, edit } = drawCase(seed);

    const tracked = track(content, edit, "sam");

    const result = content.compose(tracked.edit);
    expect(isPermitted(content, tracked.edit), `seed=${seed}`).toBe(true);
    expect(content.compose(edit).compose(tracked.correction), `seed=${seed}`).toEqual(result);
    expect(result.compose(resolveOwn(result, "withdraw"))).toEqual(content.compose(resolveOwn(content, "withdraw")));
    expect(track(content, tracked.edit, "sam").correction.ops, `seed=${seed}`).toEqual([]);
  }
});

it("composes a suggester's offline edits only into edits that the rules permit", () => {
  for (let seed = 0; seed < 3000; seed++) {
    const { content: base, random } = drawCase(seed, true);
    const state = new SyncState(new SeededRuntime(seed));
    let content = base;
    for (let count = 0; count < 6; count++) {
      const text = getText(content);
      const plain = random.drawInteger(2) === 0 ? drawCellEdit(random, text) : random.drawEdit(text);
      const edit =
        random.drawInteger(8) === 0
          ? resolveOwn(content, "withdraw")
          : track(content, plain, "sam", `n${count % 3}`).edit;
      state.addLocalEdit(Edit.fromOps(edit.ops), { seenSeq: 0, references: {}, isTyped: true, isSuggester: true });
      content = content.compose(edit);
    }

    content = base;
    for (const edit of state.getUnsavedEdits()) {
      expect(isPermitted(content, edit.toDelta()), `seed=${seed}`).toBe(true);
      content = content.compose(edit.toDelta());
    }
  }
});

it("converts an editor's edits and decisions into a permitted edit, and omits nothing without saying so", () => {
  for (let seed = 0; seed < 2000; seed++) {
    const { content, edit: plain, random } = drawCase(seed, true);
    const edited = content.compose(plain);
    const decision = resolveSuggestions(edited.ops, random.drawItem(["accept", "reject"]), ({ id }) => id === "s0");
    const refused = plain.compose(decision);

    const { edit, correction, omitted } = convertToSuggestion(
      Edit.fromOps(refused.ops),
      createReader(content),
      "sam",
      "new",
    );

    const result = content.compose(edit);
    expect([isPermitted(content, edit), content.compose(refused).compose(correction)], `seed=${seed}`).toEqual([
      true,
      result,
    ]);
    const acceptOwn = (base: Delta) => base.compose(resolveOwn(base, "accept"));
    // A suggested cell may get a newline before it, and the newline of a deleted one stays.
    if (omitted.ops.length > 0 || JSON.stringify([content, refused]).includes("cell")) continue;
    expect(acceptOwn(result), `seed=${seed}`).toEqual(acceptOwn(content.compose(refused)));
  }
});

it("converts each deletion and format that an editor makes after a decision", () => {
  const listCharacters = ({ ops }: Delta) =>
    ops.flatMap(({ insert, attributes }) => Array.from(insert as string, (text) => ({ text, attributes })));
  for (let seed = 0; seed < 2000; seed++) {
    const random = new RandomEdits(seed);
    const drawRange = (content: Delta) => {
      const index = random.drawInteger(content.length() - 1);
      return [new Delta().retain(index), Math.min(1 + random.drawInteger(3), content.length() - 1 - index)] as const;
    };
    const original = new Delta().insert("abcdef\n");
    const [suggestion, suggestedLength] = drawRange(original);
    suggestion.insert(random.drawItem(["", "UVWX"])).delete(random.drawItem([0, suggestedLength]));
    const content = original.compose(track(original, suggestion.chop(), "ann", "s0").edit);
    const decision = resolveSuggestions(content.ops, random.drawItem(["accept", "reject"]), () => true);
    const decided = content.compose(decision);
    const [plain, length] = drawRange(decided);
    const changedText = getText(decided).slice(plain.length(), plain.length() + length);
    const isDeletion = random.drawInteger(2) === 0;
    const refused = decision.compose(
      isDeletion ? plain.insert("1").delete(length) : plain.retain(length, { bold: true }),
    );

    const { edit } = convertToSuggestion(Edit.fromOps(refused.ops), createReader(content), "sam", "new");

    const unchanged = listCharacters(content.compose(edit)).filter(
      ({ text, attributes }) => changedText.includes(text) && !attributes?.[isDeletion ? "del:new" : "format:new"],
    );
    expect(unchanged, `seed=${seed}`).toEqual([]);
  }
});

it("gives the original when an editor rejects the suggestions in any order", () => {
  for (let seed = 0; seed < 4000; seed++) {
    const { original, random, edit, content: base } = drawCase(seed, true);
    const tracked = track(base, edit, "sam", "new");
    let content = base.compose(tracked.edit);
    expect([isPermitted(base, tracked.edit), base.compose(edit).compose(tracked.correction)]).toEqual([true, content]);
    expect(content.compose(resolveSuggestions(content.ops, "reject", () => true)), `seed=${seed}`).toEqual(original);

    for (let count = 0; count < 6 && listSuggestions(content.ops).length > 0; count++) {
      const { id } = random.drawItem(listSuggestions(content.ops));
      content = content.compose(resolveSuggestions(content.ops, "reject", (mark) => getSuggestionId(mark) === id));
    }

    expect(content, `seed=${seed}`).toEqual(original);
  }
});

it("permits a suggester to withdraw any one of its suggestions", () => {
  for (let seed = 0; seed < 2000; seed++) {
    const { content } = drawCase(seed, true);
    for (const { id } of listSuggestions(content.ops).filter(({ author }) => author === "sam")) {
      const edit = resolveSuggestions(content.ops, "withdraw", (mark) => getSuggestionId(mark) === id);
      expect(isPermitted(content, edit), `seed=${seed}`).toBe(true);
    }
  }
});

it.for(["a", "z"])("rejects a reopened format together with the later one, %s, that is based on it", (id) => {
  // An editor has accepted the level 1, and has undone that after the level 2 was suggested.
  const marks = { "format:m": "sam\tindent\t\t1", [`format:${id}`]: "sam\tindent\t1\t2" };
  const content = new Delta().insert("\n", { indent: 2, ...marks });

  expect(content.compose(resolveOwn(content, "reject"))).toEqual(new Delta().insert("\n"));
  for (const withdrawnId of ["m", id]) {
    const edit = resolveSuggestions(content.ops, "withdraw", (mark) => mark.id === withdrawnId);
    expect(isPermitted(content, edit)).toBe(true);
  }
});

it("starts a suggested cell on a line of its own", () => {
  const content = new Delta().insert("Pay 250\n");
  const cell = new Delta().retain(4).insert("\n", { cell: "t/0/0", ins: "a:sam" });

  expect(isPermitted(content, cell)).toBe(false);
  expect(track(content, cell, "sam", "a").edit).toEqual(
    new Delta().retain(4).insert("\n", { ins: "a:sam" }).concat(cell.slice(4)),
  );
});

it("makes one suggestion of adjacent keys, with the deleted text first", () => {
  const edits = [
    new Delta().retain(4).insert("3").delete(3),
    new Delta().retain(8).insert("0"),
    new Delta().retain(3).delete(1),
  ];

  const content = edits.reduce(
    (base, edit) => base.compose(track(base, edit, "sam").edit),
    new Delta().insert("Pay 250\n"),
  );

  expect(getText(content)).toBe("Pay 25030\n");
  expect(listSuggestions(content.ops)).toMatchObject([
    { author: "sam", start: 3, end: 9, deletedText: " 250", insertedText: "30" },
  ]);
});

it("numbers the clauses after a suggested deletion as if it were accepted", () => {
  const content = new Delta()
    .insert("\n", { block: "ordered" })
    .insert("\n", { block: "ordered", "del:a": "sam" })
    .insert("\n", { block: "ordered" });

  expect(new Layout(splitLines(content.ops)).labels.map((label) => label?.text)).toEqual(["1", "2", "2"]);
});

it("has the cases that the Java implementation also passes", async () => {
  const cases = Array.from({ length: 300 }, (_, seed) => {
    const { content, edit } = drawCase(seed, seed >= 150);
    const tracked = track(content, edit, "sam", "new").edit;
    const result = content.compose(tracked);
    return JSON.stringify({
      content: content.ops,
      edit: edit.ops,
      isPermitted: isPermitted(content, edit),
      tracked: tracked.ops,
      suggestions: listSuggestions(result.ops),
      accept: resolveOwn(result, "accept").ops,
      reject: resolveOwn(result, "reject").ops,
      withdraw: resolveOwn(result, "withdraw").ops,
    });
  });

  await expect(`[\n${cases.join(",\n")}\n]\n`).toMatchFileSnapshot("../../../../test-vectors/suggestions.json");
});
