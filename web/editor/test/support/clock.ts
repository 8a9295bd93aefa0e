import type { EditorWindow } from "./editor-window.js";

/**
 * Every window's editing clock is stopped, so its keys are one undo step and its user has seen no remote edit, on a
 * machine of any speed. This lets 5 s pass: each user has then seen what is displayed, and starts a new step.
 */
export async function advanceClocks(...editors: EditorWindow[]): Promise<void> {
  for (const { page } of editors) await page.evaluate(() => void (globalThis.latticeEditingTimeMillis! += 5000));
}
