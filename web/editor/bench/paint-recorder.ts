import type { JSHandle, Page } from "playwright-core";

/** The remote typist's keystroke number `n` is the character with this code plus `n % PROBE_CODE_COUNT`: a Hangul syllable. */
export const FIRST_PROBE_CODE = 0xac00;
export const PROBE_CODE_COUNT = 11_000;

/** For each keystroke in order, the Unix time in milliseconds at which it was painted. A reader removes what it reads. */
export interface PaintRecord {
  remote: number[];
  local: number[];
}

/**
 * Records paints in `page`. A paint's time is that of the first task or frame after its own, so it includes
 * style, layout and paint, but not the compositor or the display.
 */
export function startPaintRecorder(page: Page): Promise<JSHandle<PaintRecord>> {
  return page.evaluateHandle(
    ({ firstCode, codeCount }) => {
      const record: PaintRecord = { remote: [], local: [] };
      const root = document.querySelector(".lattice-document")!;
      const probePattern = new RegExp(
        `[${String.fromCharCode(firstCode)}-${String.fromCharCode(firstCode + codeCount)}]`,
      );
      let displayedIndex = -1;
      const countNewProbeKeys = () => {
        for (let line = root.firstElementChild; line; line = line.nextElementSibling) {
          const match = probePattern.exec(line.textContent);
          if (!match) continue;
          const previousIndex = displayedIndex;
          displayedIndex = match[0].charCodeAt(0) - firstCode;
          return (displayedIndex - previousIndex + codeCount) % codeCount;
        }
        return 0;
      };
      let keyCount = 0;
      root.addEventListener("keydown", () => keyCount++);

      let frameKeyCount: number | null = null;
      const recordPaint = () => {
        if (frameKeyCount === null) return;
        for (let count = countNewProbeKeys(); count > 0; count--) record.remote.push(Date.now());
        for (let count = frameKeyCount; count > 0; count--) record.local.push(Date.now());
        frameKeyCount = null;
      };
      const { port1: receiver, port2: sender } = new MessageChannel();
      receiver.onmessage = recordPaint;
      // This callback precedes the editor's in each frame, because it is requested a frame ahead.
      const startFrame = () => {
        // A busy page may start the next frame before it runs any task.
        recordPaint();
        frameKeyCount = keyCount;
        keyCount = 0;
        sender.postMessage(null);
        requestAnimationFrame(startFrame);
      };
      requestAnimationFrame(startFrame);
      return record;
    },
    { firstCode: FIRST_PROBE_CODE, codeCount: PROBE_CODE_COUNT },
  );
}
