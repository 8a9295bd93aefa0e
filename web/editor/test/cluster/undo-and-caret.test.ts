import { Delta } from "@lattice-docs/client";
import { describe, expect } from "vitest";
import { getBrowserName } from "../support/browser.js";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

describe("undo", () => {
  test("does not revert a remote edit", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("ab\n");
    await remote.submit(new Delta().insert("R"));
    await editor.waitForText("Rab\n");

    await editor.press("Mod+z");

    await scenario.expectConvergence(editor, "Rab\n");
  });

  test("keeps remote text inside the undone paste, and redo restores the paste", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("ab\n");
    await editor.select(1);
    await editor.paste({ "text/plain": "XY" });
    await scenario.expectConvergence(editor, "aXYb\n");
    await remote.submit(new Delta().retain(2).insert("R"));
    await editor.waitForText("aXRYb\n");

    await editor.press("Mod+z");
    await scenario.expectConvergence(editor, "aRb\n");
    await editor.press("Mod+Shift+z");
    await scenario.expectConvergence(editor, "aXRYb\n");
  });

  test("transforms a remote edit through each step", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("abc\n");
    await editor.select(3);
    await editor.paste({ "text/plain": "11" });
    await editor.select(1);
    await editor.paste({ "text/plain": "2222" });
    await scenario.expectConvergence(editor, "a2222bc11\n");
    await remote.submit(new Delta().retain(6).insert("R"));
    await editor.waitForText("a2222bRc11\n");

    await editor.press("Mod+z");
    await scenario.expectConvergence(editor, "abRc11\n");
    await editor.press("Mod+z");
    await scenario.expectConvergence(editor, "abRc\n");
  });

  test("restores another user's text under the name of the user who undoes", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("\n");
    await remote.submit(new Delta().insert("theirs", { bold: true }));
    await editor.waitForText("theirs\n");

    await editor.press("Mod+a", "Backspace");
    await scenario.expectConvergence(editor, "\n");
    await editor.press("Mod+z");

    await scenario.expectConvergence(editor, new Delta().insert("theirs", { bold: true }).insert("\n"));
    expect((await scenario.readLog()).at(-1)?.user).toBe("alice");
  });
});

describe("caret", () => {
  test("stays before remote inserts, so that typing does not interleave", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("ab\n");
    await editor.select(1);
    for (const [index, letter] of ["X", "Y", "Z"].entries()) {
      await editor.type(letter);
      await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain(letter);
      await remote.submit(new Delta().retain(index + 2).insert(String(index)));
      await editor.waitForText(remote.getText());
    }
    await scenario.expectConvergence(editor, "aXYZ210b\n");
  });

  test("keeps a format chosen for the next keystroke across a remote edit", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("ab\n");
    await editor.select(2);
    await editor.press("Mod+b");
    await remote.submit(new Delta().insert("R"));
    await editor.waitForText("Rab\n");

    await editor.type("X");

    await scenario.expectConvergence(editor, new Delta().insert("Rab").insert("X", { bold: true }).insert("\n"));
  });

  test("loses no arrow key while remote edits arrive in every frame", async ({ scenario }) => {
    const keyCount = 120;
    // Firefox takes a key of its own to cross a wrap, so it gets narrow letters that fit one line.
    const letter = getBrowserName() === "firefox" ? "i" : "a";
    const { editor, remote } = await scenario.start(`${letter.repeat(keyCount)}b\n`);
    await editor.select(0);
    const timer = setInterval(() => void remote.submit(new Delta().retain(remote.getLength() - 1).insert("r")), 4);
    await editor.press(...Array<string>(keyCount).fill("ArrowRight"), "X").finally(() => clearInterval(timer));
    await remote.waitUntilSaved();

    expect((await editor.getText()).indexOf("X")).toBe(keyCount);
  });

  test("inserts and deletes whole code points beside an emoji with the same high surrogate", async ({ scenario }) => {
    const { editor } = await scenario.start("🐈\n");
    await editor.select(0);

    await editor.type("😎");
    await scenario.expectConvergence(editor, "😎🐈\n");
    await editor.press("Backspace");
    await scenario.expectConvergence(editor, "🐈\n");

    const deltas = (await scenario.readLog()).slice(1).map(({ delta }) => delta.ops);
    expect(deltas).toEqual([[{ insert: "😎" }], [{ delete: 2 }]]);
  });
});

describe("rendering", () => {
  test("transforms a keystroke against remote edits that await a frame", async ({ scenario }) => {
    const { editor, remote } = await scenario.start("ab\n");
    await editor.select(2);
    const resumeFrames = await editor.suspendFrames();
    await remote.submit(new Delta().insert("R"));
    // An acknowledgement follows all earlier entries, so "R" is in the render buffer after it.
    await editor.type("X");
    await editor.waitForStatus("Saved");

    await editor.type("Y");

    expect(await editor.getText()).toBe("abXY\n");
    await resumeFrames();
    await scenario.expectConvergence(editor, "RabXY\n");
  });

  test("bounds the render buffer and acknowledges edits without animation frames", async ({ scenario }) => {
    const editCount = 900;
    const { editor, remote } = await scenario.start("\n");
    const resumeFrames = await editor.suspendFrames();
    for (let index = 0; index < editCount; index++) void remote.submit(new Delta().insert("r"), { startsEntry: true });
    await remote.waitUntilSaved();
    await expect.poll(async () => (await editor.getText()).length, POLL_OPTIONS).toBeGreaterThan(editCount - 500);

    await editor.type("X");

    await editor.waitForStatus("Saved");
    await resumeFrames();
    await expect.poll(() => remote.getText(), POLL_OPTIONS).toContain("X");
    await scenario.expectConvergence(editor, remote.getText());
  });

  test("a window that joins during a stream of edits misses none", async ({ scenario }) => {
    const { remote } = await scenario.start("\n");
    // The timer outpaces the commits, and the SDK refuses a further edit while 1,000 wait.
    const maxPendingCount = 1000;
    const submissions: Promise<number>[] = [];
    let pendingCount = 0;
    let expectedText = "\n";
    const timer = setInterval(() => {
      for (let index = 0; index < 3 && pendingCount < maxPendingCount; index++) {
        const digit = String(submissions.length % 10);
        expectedText = digit + expectedText;
        pendingCount++;
        submissions.push(remote.submit(new Delta().insert(digit), { startsEntry: true }).finally(() => pendingCount--));
      }
    }, 2);
    const lateEditor = await scenario.openWindow({ user: "carol" }).finally(() => clearInterval(timer));
    await Promise.all(submissions);

    await scenario.expectConvergence(lateEditor, expectedText);
  });
});
