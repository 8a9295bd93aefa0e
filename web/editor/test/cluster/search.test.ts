import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { test } from "../support/scenario.js";

function expectSearchStatus({ page }: EditorWindow, expected: string): Promise<void> {
  return expect.poll(() => page.locator(".search-status").textContent(), POLL_OPTIONS).toBe(expected);
}

test("Replace all merges with an edit that is not displayed yet, and is one undo step", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("Acme pays.\nACME signs. Acme ships.\n");
  await editor.press("Mod+f");
  await editor.type("acme");
  await expectSearchStatus(editor, "1 of 3");
  await editor.press("Mod+h");
  await editor.type("Bolt");
  await editor.press("Enter");
  await expectSearchStatus(editor, "1 of 2");
  await scenario.expectConvergence(editor, "Bolt pays.\nACME signs. Acme ships.\n");
  const resumeFrames = await editor.suspendFrames();
  await remote.submit(new Delta().retain(21).insert(" today"));

  await editor.page.getByRole("button", { name: "Replace all" }).dispatchEvent("click");
  await resumeFrames();

  await scenario.expectConvergence(editor, "Bolt pays.\nBolt signs today. Bolt ships.\n");
  await expectSearchStatus(editor, "Replaced 2 matches");
  await editor.press("Mod+z");
  await scenario.expectConvergence(editor, "Bolt pays.\nACME signs today. Acme ships.\n");
});

test("a viewer finds a match outside the viewport, and cannot replace it", async ({ scenario }) => {
  const content = `Acme\n${"Other text.\n".repeat(300)}Acme\n${"Other text.\n".repeat(100)}`;
  const { editor, remote } = await scenario.start(content, { user: "victor" });
  await editor.press("Mod+f");
  await editor.type("Acme");
  await editor.press("Enter");
  await expectSearchStatus(editor, "2 of 2");
  await remote.submit(new Delta().insert("Acme, "));
  await expectSearchStatus(editor, "3 of 3");

  const readVisibleMatch = () =>
    editor.page.evaluate(() => {
      const [range] = CSS.highlights.get("lattice-current-match")! as unknown as Set<Range>;
      const top = range?.getBoundingClientRect().top ?? -1;
      return top > 0 && top < innerHeight ? range!.toString() : null;
    });
  await expect.poll(readVisibleMatch, POLL_OPTIONS).toBe("Acme");
  expect(await editor.page.getByRole("button", { name: "Replace all" }).count()).toBe(0);
});
