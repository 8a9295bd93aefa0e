// Remote edits are not displayed while the mouse button is held, so the SDK's indexes differ from the screen's.
import { Delta } from "@lattice-docs/client";
import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { findTextPoint, moveMouseToText } from "../support/mouse.js";
import { test } from "../support/scenario.js";

test("a remote caret and a conflict are drawn at their text while the mouse button is held", async ({ scenario }) => {
  const { editor, remote } = await scenario.start("first line\nsecond line\nthird line\n");
  await moveMouseToText(editor, "first", 1);
  await editor.page.mouse.down();

  const seq = await remote.submit(new Delta().insert("A prefix "));
  const start = remote.getText().indexOf("second");
  remote.setSelection(start + 3);
  await scenario.createClient("bob").requestJson(`/v1/documents/${scenario.documentId}/conflicts/1`, {
    method: "PUT",
    body: { seq, start, end: start + "second".length },
  });

  await expect.poll(() => editor.page.locator(".lattice-conflict").allTextContents(), POLL_OPTIONS).toEqual(["second"]);
  const expected = await findTextPoint(editor, "second", 3);
  const measureDistance = async () => {
    const bounds = await editor.page.locator(".lattice-caret").boundingBox();
    return Math.hypot(bounds!.x - expected.x, bounds!.y + bounds!.height / 2 - expected.y);
  };
  await expect.poll(measureDistance, POLL_OPTIONS).toBeLessThan(3);
  expect(await editor.getText()).toBe("first line\nsecond line\nthird line\n");
});
