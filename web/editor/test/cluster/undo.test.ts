import { Delta } from "@lattice-docs/client";
import { FaultyNetwork } from "../support/faulty-network.js";
import { test } from "../support/scenario.js";

const createDelayedLink = () => ({ network: new FaultyNetwork({ roundTripMillis: 150 }) });

test("two undos recover a deleted clause after a long sentence, while another user types", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Title\nThe buyer pays.\nEnd\n", createDelayedLink());
  await editor.select(6);
  await editor.press("Shift+End", "Backspace");
  const sentence = "The seller delivers the goods within thirty days. ".repeat(3).trim();
  await Promise.all([editor.type(sentence), remote.submit(new Delta().insert("A "))]);
  await scenario.expectConvergence(editor, `A Title\n${sentence}\nEnd\n`);

  await editor.press("Mod+z");
  await editor.waitForText("A Title\n\nEnd\n");
  await editor.press("Mod+z", "X");

  await scenario.expectConvergence(editor, "A Title\nThe buyer pays.X\nEnd\n");
});

test("typing after a paste is a step of its own", async ({ scenario }) => {
  const { editor } = await scenario.start("\n", createDelayedLink());
  await editor.type("ab");
  await editor.paste({ "text/plain": "PASTED" });
  await editor.type("cd");

  await editor.press("Mod+z");
  await editor.waitForText("abPASTED\n");
  await editor.press("Mod+z");
  await scenario.expectConvergence(editor, "ab\n");
});

test("a composition is undone as a whole", async ({ scenario }) => {
  const { editor } = await scenario.start("\n", createDelayedLink());
  await editor.type("ab");
  for (const text of ["n", "ni", "nih"]) await editor.compose(text);
  await editor.commitComposition("你好");
  await scenario.expectConvergence(editor, "ab你好\n");

  await editor.press("Mod+z");

  await scenario.expectConvergence(editor, "ab\n");
});

test("the caret stays in the paragraph whose text and line end return", async ({ scenario }) => {
  const { editor } = await scenario.start("one\ntwo\nthree\n", createDelayedLink());
  await editor.select(4, 8);

  await editor.press("Backspace", "Mod+z", "X");

  await scenario.expectConvergence(editor, "one\ntwoX\nthree\n");
});

test("the caret stays in the paragraph whose format is undone", async ({ scenario }) => {
  const { editor } = await scenario.start("one\ntwo\n", createDelayedLink());
  await editor.select(3);
  await editor.press("Mod+Alt+1");
  await scenario.expectConvergence(editor, new Delta().insert("one").insert("\n", { block: "h1" }).insert("two\n"));

  await editor.press("Mod+z", "X");

  await scenario.expectConvergence(editor, new Delta().insert("oneX\ntwo\n"));
});

test.for(["link dialog", "version preview"])(
  "Ctrl+Z in the %s leaves the document unchanged",
  async (target, { scenario }) => {
    const { editor } = await scenario.start("Pay\n", { user: "operator" });
    const { page } = editor;
    await editor.select(3);
    await editor.type(" 500");
    await scenario.expectConvergence(editor, "Pay 500\n");
    if (target === "link dialog") {
      await editor.press("Mod+k");
      await page.getByRole("dialog").waitFor();
      await editor.type("exmple");
    } else {
      await editor.clickButton("History");
      await page
        .getByRole("button", { name: /^Version / })
        .first()
        .click();
      await page.locator(".redline").waitFor();
    }

    await editor.press("Mod+z", "Mod+z", "Mod+z");
    await editor.clickButton(target === "link dialog" ? "Cancel" : "Back to document");

    await scenario.expectConvergence(editor, "Pay 500\n");
  },
);

test.for([
  { gesture: "start", keys: ["ArrowUp", "Mod+z"], expected: "one\nXtwo\nthree\n" },
  { gesture: "start", keys: ["Mod+z", "Mod+y"], expected: "one\n\nXtwo\nthree\n" },
  { gesture: "start", keys: ["Mod+z", "Mod+y", "Mod+z"], expected: "one\nXtwo\nthree\n" },
  { gesture: "start", keys: ["ArrowUp", "Enter", "Mod+z", "Mod+z"], expected: "one\nXtwo\nthree\n" },
  { gesture: "end", keys: ["Mod+End", "Mod+z"], expected: "oneX\ntwo\nthree\n" },
  { gesture: "end", keys: ["Mod+z", "Mod+y"], expected: "one\nX\ntwo\nthree\n" },
])(
  "after Enter at a line's $gesture and $keys, the caret is where that step left it",
  async ({ gesture, keys, expected }, { scenario }) => {
    const { editor } = await scenario.start("one\ntwo\nthree\n");
    await editor.select(gesture === "start" ? 4 : 3);

    await editor.press("Enter", ...keys, "X");

    await scenario.expectConvergence(editor, expected);
  },
);
