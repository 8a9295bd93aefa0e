import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { getBrowserName } from "../support/browser.js";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

test("after its own Enter, a caret stays with its line when another user adds one above", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("The Seller\nEnd\n");
  await editor.select(0);
  await editor.type("Heading");
  await editor.press("Enter");
  await expect.poll(() => remote.getText(), POLL_OPTIONS).toBe("Heading\nThe Seller\nEnd\n");
  await remote.submit(new Delta().retain("Heading\n".length).insert("Clause\n"));
  await editor.waitForText("Heading\nClause\nThe Seller\nEnd\n");

  await editor.type("Now ");

  await scenario.expectConvergence(editor, "Heading\nClause\nNow The Seller\nEnd\n");
});

test.for(["Heading", ""])(
  "right after its own %j and Enter, a caret stays with its line through another user's Enter above",
  async (heading, { scenario }) => {
    const { editor: alice } = await scenario.start("Intro\nThe Seller\nEnd\n");
    const bob = await scenario.openWindow({ user: "bob" });
    await alice.select("Intro\n".length);
    await alice.type(heading);
    await alice.press("Enter");
    await bob.waitForText(`Intro\n${heading}\nThe Seller\nEnd\n`);
    await bob.select(`Intro\n${heading}`.length);
    await bob.press("Enter");
    await alice.waitForText(`Intro\n${heading}\n\nThe Seller\nEnd\n`);
    await bob.type("Clause");
    await alice.waitForText(`Intro\n${heading}\nClause\nThe Seller\nEnd\n`);

    await alice.type("Now ");

    await scenario.expectConvergence(alice, `Intro\n${heading}\nClause\nNow The Seller\nEnd\n`);
  },
);

test.for([
  { index: 7, expected: "Second.\nAlice\nBob\n" },
  { index: 3, expected: "Sec\nAlice\nBobond.\n" },
])("two users who press Enter at index $index get a line each", async ({ index, expected }, { scenario }) => {
  const { editor, remote } = await scenario.start("Second.\n");
  await editor.select(index);
  await editor.press("Enter");
  await expect.poll(() => remote.getLength(), POLL_OPTIONS).toBe(9);
  await remote.submit(new Delta().retain(index + 1).insert("\n"));
  await editor.waitForText(remote.getText());
  await remote.submit(new Delta().retain(index + 2).insert("Bob"));
  await editor.waitForText(remote.getText());

  await editor.type("Alice");

  await scenario.expectConvergence(editor, expected);
});

test("other users see a selection without the text that is typed at its start", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("shall deliver goods\n");
  const getSelection = () => remote.getParticipants().find(({ user }) => user === "alice")?.selection;
  await editor.select(6, 13);
  await expect.poll(getSelection, POLL_OPTIONS).toEqual({ anchor: 6, head: 13 });

  await remote.submit(new Delta().retain(6).insert("not "));

  await expect.poll(getSelection, POLL_OPTIONS).toEqual({ anchor: 10, head: 17 });
});

test("a line stays in position while others add and delete lines just above the window", async ({ scenario }) => {
  const lineLength = "line 0000\n".length;
  const lines = Array.from({ length: 400 }, (_, index) => `line ${String(index).padStart(4, "0")}\n`);
  const { editor, remote } = await scenario.start(lines.join(""));
  const measureTop = (scrolls: boolean) =>
    editor.page.evaluate(async (scrolls) => {
      const { children } = document.querySelector(".lattice-document")!;
      const line = [...children].find(({ textContent }) => textContent === "line 0200")!;
      for (let frameCount = 0; frameCount < 6; frameCount++) {
        if (scrolls && frameCount < 3) line.scrollIntoView();
        await new Promise(requestAnimationFrame);
      }
      return line.getBoundingClientRect().top;
    }, scrolls);
  const initialTop = await measureTop(true);

  for (const edit of [
    new Delta().retain(195 * lineLength).insert("new line.\n".repeat(5)),
    new Delta().retain(170 * lineLength).delete(25 * lineLength),
    new Delta().retain(175 * lineLength).insert("new line.\n".repeat(40)),
  ]) {
    await remote.submit(edit);
    await editor.waitForText(remote.getText());
    expect(Math.abs((await measureTop(false)) - initialTop)).toBeLessThan(2);
  }
});

// Only Chromium has groups.
test.skipIf(getBrowserName() === "firefox")(
  "a line stays in position while inserts above it split its group",
  async ({ scenario }) => {
    // The wrapped lines are much higher than the estimate for lines that were never laid out.
    const lines = Array.from({ length: 400 }, (_, index) => `line ${index} ${"and more words ".repeat(40)}\n`);
    const { editor, remote } = await scenario.start(lines.join(""));
    const initialTop = await measureLineTop(editor, "line 205 ", true);
    const index = remote.getText().indexOf("line 193 ");

    for (let editCount = 0; editCount < 12; editCount++) {
      await remote.submit(new Delta().retain(index).insert("new\n".repeat(3)));
      await editor.waitForText(remote.getText());
      expect(Math.abs((await measureLineTop(editor, "line 205 ", false)) - initialTop)).toBeLessThan(10);
    }
  },
);

/** Returns the top of the line that starts with `prefix` after several frames, in the first of which it `scrolls` to it. */
function measureLineTop({ textbox }: EditorWindow, prefix: string, scrolls: boolean): Promise<number> {
  return textbox.evaluate(
    async ({ children }, { prefix, scrolls }) => {
      const line = [...children].find(({ textContent }) => textContent.startsWith(prefix))!;
      for (let frameCount = 0; frameCount < (scrolls ? 12 : 6); frameCount++) {
        if (scrolls && frameCount < 6) line.scrollIntoView({ block: "center" });
        await new Promise(requestAnimationFrame);
      }
      return line.getBoundingClientRect().top;
    },
    { prefix, scrolls },
  );
}
