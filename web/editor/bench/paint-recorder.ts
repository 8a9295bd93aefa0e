import type { JSHandle, Page } from "playwright-core";

/** The remote typist's keystroke number `n` is the character with this code plus `n`: a Hangul syllable. */
export const FIRST_PROBE_CODE = 0xac00;
export const MAX_PROBE_KEY_COUNT = 11_000;

export interface PaintRecord {
  /** For each of the remote typist's keystrokes, the Unix time in milliseconds at which it was painted. */
  remotePaintTimes: number[];
  /** For each local keystroke, the milliseconds from the key event to its paint. */
  localLatencies: number[];
}

/**
 * Records paints in `page`. A paint's time is that of the first task or frame after its own, so it includes
 * style, layout and paint, but not the compositor or the display.
 */
export function startPaintRecorder(page: Page): Promise<JSHandle<PaintRecord>> {
  return page.evaluateHandle(
    ({ firstCode, maxKeyCount }) => {
      const record: PaintRecord = { remotePaintTimes: [], localLatencies: [] };
      const root = document.querySelector(".lattice-document")!;
      const probePattern = new RegExp(
        `[${String.fromCharCode(firstCode)}-${String.fromCharCode(firstCode + maxKeyCount)}]`,
      );
      const findDisplayedKeyCount = () => {
        for (let line = root.firstElementChild; line; line = line.nextElementSibling) {
          const match = probePattern.exec(line.textContent);
          if (match) return match[0].charCodeAt(0) - firstCode + 1;
        }
        return 0;
      };
      let keyTimes: number[] = [];
      // The event's time stamp is taken before the event waits for the main thread.
      root.addEventListener("keydown", (event) => keyTimes.push(event.timeStamp));

      let frameKeyTimes: number[] | null = null;
      const recordPaint = () => {
        if (frameKeyTimes === null) return;
        const keyCount = findDisplayedKeyCount();
        while (record.remotePaintTimes.length < keyCount) record.remotePaintTimes.push(Date.now());
        record.localLatencies.push(...frameKeyTimes.map((keyTime) => performance.now() - keyTime));
        frameKeyTimes = null;
      };
      const { port1: receiver, port2: sender } = new MessageChannel();
      receiver.onmessage = recordPaint;
      // This callback precedes the editor's in each frame, because it is requested a frame ahead.
      const startFrame = () => {
        // A busy page may start the next frame before it runs any task.
        recordPaint();
        frameKeyTimes = keyTimes;
        keyTimes = [];
        sender.postMessage(null);
        requestAnimationFrame(startFrame);
      };
      requestAnimationFrame(startFrame);
      return record;
    },
    { firstCode: FIRST_PROBE_CODE, maxKeyCount: MAX_PROBE_KEY_COUNT },
  );
}
