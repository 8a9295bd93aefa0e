import { Delta, type LatticeError } from "@lattice-docs/client";
import { expect } from "vitest";
import { advanceClocks } from "../support/clock.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { type Scenario, test } from "../support/scenario.js";

// Each edit applies to "one\nabnicd\n", in which "ni" is being composed.
const REMOTE_EDITS = [
  { name: "in another paragraph", edit: new Delta().retain(1).insert("R"), expected: "oRne\nab你好cd\n" },
  { name: "before the caret", edit: new Delta().retain(5).insert("R"), expected: "one\naRb你好cd\n" },
  { name: "after the caret", edit: new Delta().retain(9).insert("R"), expected: "one\nab你好cRd\n" },
  {
    name: "on both sides",
    edit: new Delta().retain(5).insert("R").retain(4).insert("S"),
    expected: "one\naRb你好cSd\n",
  },
  { name: "that makes it bold", edit: new Delta().retain(4).retain(6, { bold: true }), expected: "one\nab你好cd\n" },
  { name: "that splits the paragraph", edit: new Delta().retain(5).insert("\n"), expected: "one\na\nb你好cd\n" },
  { name: "that joins the paragraph", edit: new Delta().retain(3).delete(1), expected: "oneab你好cd\n" },
  { name: "that deletes the paragraph's text", edit: new Delta().retain(4).delete(6), expected: "one\n你好\n" },
];

test.for(REMOTE_EDITS)("a composition survives a remote edit $name", async ({ edit, expected }, { scenario }) => {
  const { editor, remote } = await scenario.start("one\nabcd\n");
  await editor.select(6);
  await editor.compose("ni");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe("one\nabnicd\n");

  await remote.submit(edit);
  // A later edit to the first paragraph is displayed during the composition, which shows that `edit` has arrived.
  await remote.submit(new Delta().insert("M"));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).toMatch(/^M/);
  await editor.compose("nih");
  await editor.commitComposition("你好");

  await scenario.expectConvergence(editor, `M${expected}`);
});

test("a composition survives paragraphs inserted and deleted around it", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("one\ntwo\nabcd\nthree\n");
  await editor.select(10);
  await editor.compose("ni");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain("abnicd");

  await remote.submit(new Delta().delete(4).retain(11).insert("x\ny\n"));
  await editor.waitForText("two\nabnicd\nx\ny\nthree\n");
  await editor.compose("nih");
  await editor.commitComposition("你好");

  await scenario.expectConvergence(editor, "two\nab你好cd\nx\ny\nthree\n");
});

test("one undo reverts a composition over a selection of several lines", async ({ scenario }) => {
  const { editor } = await scenario.start("The Seller\nRisk passes\n");
  await editor.select(4, 16);
  await editor.compose("ni");
  await editor.commitComposition("你");
  await scenario.expectConvergence(editor, "The 你passes\n");

  await editor.press("Mod+z");

  await scenario.expectConvergence(editor, "The Seller\nRisk passes\n");
});

/** Returns "frozen", or the code of the refusal. */
function freezeLatestVersion(scenario: Scenario): Promise<string> {
  const history = scenario.createClient("operator").getHistory(scenario.documentId);
  return history.freezeDocument("latest").then(
    () => "frozen",
    (error: unknown) => (error as LatticeError).code,
  );
}

// Each edit applies to "Pay 250wan USD now.\nEnd\n", in which "wan" is being composed.
test.for([
  { name: "replaces the number", edit: new Delta().retain(4).insert("300").delete(3), expected: ["万"] },
  { name: "deletes the words", edit: new Delta().retain(4).delete(10), expected: ["万"] },
  { name: "deletes the line", edit: new Delta().delete(20), expected: ["万"] },
  { name: "strikes the line", edit: new Delta().retain(19, { strike: true }), expected: ["万"] },
  { name: "replaces another word", edit: new Delta().retain(15).insert("soon").delete(3), expected: [] },
])("a commit after a withheld edit that $name has the marks $expected", async ({ edit, expected }, { scenario }) => {
  const { editor, remote } = await scenario.start("Pay 250 USD now.\nEnd\nLast\n");
  await editor.select(7);
  await editor.compose("wan");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain("250wan");

  await remote.submit(edit);
  await remote.submit(new Delta().retain(remote.getLength() - 1).insert("!"));
  await expect.poll(() => editor.getText(), POLL_OPTIONS).toContain("Last!");
  // The withheld edit stays unseen, however long the composition lasts.
  await advanceClocks(editor);
  await editor.commitComposition("万");

  await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain("万");
  await editor.waitForStatus("Saved");
  const freeze = await freezeLatestVersion(scenario);
  expect(freeze).toBe(expected.length > 0 ? "open_conflicts" : "frozen");
  await expect
    .poll(() => remote.getConflicts().map(({ text }) => text), POLL_OPTIONS)
    .toEqual(expected.map((text): unknown => expect.stringContaining(text)));
});

test("a freeze during a composition displays the withheld edits", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Do not pay.\nEnd\n");
  await editor.select(11);
  await editor.compose("mei");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain("pay.mei");
  await remote.submit(new Delta().retain(2).delete(4));

  expect(await freezeLatestVersion(scenario)).toBe("frozen");

  await editor.waitForText("Do pay.mei\nEnd\n");
});
