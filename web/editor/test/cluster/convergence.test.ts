import { Delta } from "@lattice-docs/client";
import fc from "fast-check";
import { expect, vi } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import sampleContract from "../../sample-contract.json" with { type: "json" };
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

const LONG_LINE = `${"The Supplier shall provide the Services. ".repeat(8)}\n`;
const TYPED_TEXT = ["a", "a", "a", " ", "é", "😎", "🐈"];
const KEYS = [
  ...["Enter", "Enter", "Backspace", "Backspace", "Delete", "Mod+Backspace"],
  ...["ArrowLeft", "ArrowRight", "ArrowUp", "ArrowDown", "Home", "End", "Mod+End"],
  ...["Shift+ArrowLeft", "Shift+ArrowUp", "Shift+ArrowDown"],
  ...["Mod+b", "Mod+i", "Mod+.", "Mod+]", "Mod+Shift+Digit7", "Mod+Alt+1", "Mod+Shift+KeyE", "Mod+z", "Mod+y"],
];

test("two windows under random keys end with the markup of a freshly opened window", async ({ scenario }) => {
  await scenario.createDocument(new Delta(sampleContract).slice(0, 200).insert("\n"));
  const editors = await Promise.all([
    scenario.openWindow({ user: "alice", gatewayIndex: 0 }),
    scenario.openWindow({ user: "carol", gatewayIndex: 1 }),
  ]);

  await Promise.all(
    editors.map(async (editor, index) => {
      const seed = 2 * TEST_SEED + index;
      for (const key of fc.sample(fc.noBias(fc.constantFrom(...TYPED_TEXT, ...KEYS)), { seed, numRuns: 400 })) {
        await (TYPED_TEXT.includes(key) ? editor.type(key) : editor.press(key));
      }
      await editor.waitForStatus("Saved");
    }),
  );

  const readMarkup = async (editor: EditorWindow) => (await editor.getMarkup()).replace(' data-caret=""', "");
  const reference = await scenario.openWindow({ user: "bob" });
  for (const editor of editors) {
    // Random keys cause conflicts, whose highlights reach every window within seconds.
    await vi.waitFor(async () => expect(await readMarkup(editor)).toBe(await readMarkup(reference)), POLL_OPTIONS);
    expect(await editor.page.getByText("was not made").count()).toBe(0);
  }
});

test("a long contract is edited at its end, formatted and deleted as a whole, and restored", async ({ scenario }) => {
  const text = LONG_LINE.repeat(1000);
  const { editor, remote } = await scenario.start(text);

  await editor.press("Mod+End", "X");
  await remote.submit(new Delta().insert("new\n".repeat(50)));
  const editedText = `${"new\n".repeat(50)}${text.slice(0, -1)}X\n`;
  await scenario.expectConvergence(editor, editedText);
  const isInViewport = (line: Element) => line.getBoundingClientRect().top < window.innerHeight;
  await expect.poll(() => editor.lines.last().evaluate(isInViewport), POLL_OPTIONS).toBe(true);

  await editor.press("Mod+a", "Mod+b", "Mod+Shift+KeyE", "Mod+z", "Mod+z");
  await scenario.expectConvergence(editor, new Delta().insert(editedText));
  await editor.press("Mod+a", "Backspace");
  await scenario.expectConvergence(editor, "\n");
  await editor.press("Mod+z");
  await scenario.expectConvergence(editor, editedText);
});

test.for([
  { key: "ArrowLeft", offset: 0, expectedMovement: -1 },
  { key: "ArrowRight", offset: -1, expectedMovement: 1 },
  { key: "ArrowDown", offset: 0, expectedMovement: 2 },
  { key: "ArrowUp", offset: 0, expectedMovement: -2 },
])("$key moves a caret that is far outside the viewport", async ({ key, offset, expectedMovement }, { scenario }) => {
  const text = "a\n".repeat(1000);
  const { editor } = await scenario.start(text);
  await editor.select(1000 + offset);

  await editor.press(key, "X");

  expect((await editor.getText()).indexOf("X")).toBe(1000 + offset + expectedMovement);
});
