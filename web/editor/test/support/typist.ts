import type { EditorWindow } from "./editor-window.js";

const KEY_DELAY_MILLIS = 20;

/** Types numbered words until stopped, so that a lost, duplicated or reordered key changes the text. */
export function startTyping({ page }: EditorWindow, prefix: string) {
  const stopController = new AbortController();
  let typedText = "";
  const completion = (async () => {
    for (let wordIndex = 0; !stopController.signal.aborted; wordIndex++) {
      const word = `${prefix}${wordIndex} `;
      await page.keyboard.type(word, { delay: KEY_DELAY_MILLIS });
      typedText += word;
    }
  })();
  return {
    getText: () => typedText,
    stop: () => (stopController.abort(), completion),
  };
}
