import type { EditorWindow } from "./editor-window.js";

/** Stops the clock by which the SDK ages edits, so that no edit is late on a machine of any speed. */
export async function stopClock({ page }: EditorWindow): Promise<() => Promise<void>> {
  await page.evaluate(() => {
    const nowMillis = performance.now();
    performance.now = () => nowMillis;
  });
  return () => page.evaluate(() => void Reflect.deleteProperty(performance, "now"));
}
