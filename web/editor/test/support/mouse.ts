import { getBrowserName } from "./browser.js";
import type { EditorWindow } from "./editor-window.js";

/** Moves the mouse to the boundary `offset` code units into the first occurrence of `text`, within one line. */
export async function moveMouseToText(editor: EditorWindow, text: string, offset = 0): Promise<void> {
  const { x, y } = await findTextPoint(editor, text, offset);
  await editor.page.mouse.move(x, y, { steps: 5 });
}

export async function clickText(editor: EditorWindow, text: string, offset = 0): Promise<void> {
  const { x, y } = await findTextPoint(editor, text, offset);
  await editor.page.mouse.click(x, y);
}

export async function tripleClickText(editor: EditorWindow, text: string): Promise<void> {
  const point = await findTextPoint(editor, text, 1);
  await editor.page.mouse.click(point.x, point.y, { clickCount: 3 });
  // WebDriver BiDi reports each of them as a first click.
  if (getBrowserName() === "firefox") {
    await editor.page.evaluate(({ x, y }) => {
      const options = { clientX: x, clientY: y, detail: 3, bubbles: true, cancelable: true };
      const target = document.elementFromPoint(x, y)!;
      for (const type of ["mousedown", "mouseup"]) target.dispatchEvent(new MouseEvent(type, options));
    }, point);
  }
}

/** Starts to drag the selection at `text`. It moves pixel by pixel, since ProseMirror takes a jump for a new selection. */
export async function startDrag(editor: EditorWindow, text: string): Promise<void> {
  const { x, y } = await findTextPoint(editor, text, 1);
  await editor.page.mouse.move(x, y);
  await editor.page.mouse.down();
  await editor.page.mouse.move(x + 12, y, { steps: 12 });
}

/** Ends a drag of text `offset` code units into `text`. */
export async function dropOnText(editor: EditorWindow, text: string, offset = 0): Promise<void> {
  await moveMouseToText(editor, text, offset);
  // WebDriver BiDi starts and moves a native drag in Firefox, but its release fires no drop.
  if (getBrowserName() === "firefox") {
    await editor.textbox.evaluate(
      (root, { x, y }) => {
        const options = { clientX: x, clientY: y, dataTransfer: new DataTransfer(), bubbles: true, cancelable: true };
        for (const type of ["drop", "dragend"]) root.dispatchEvent(new DragEvent(type, options));
      },
      await findTextPoint(editor, text, offset),
    );
  }
  await editor.page.mouse.up();
}

/** Returns the viewport coordinates of the boundary `offset` code units into the first occurrence of `text`. */
export function findTextPoint(editor: EditorWindow, text: string, offset = 0): Promise<{ x: number; y: number }> {
  return editor.textbox.evaluate(
    (root, target) => {
      const walker = document.createTreeWalker(root, NodeFilter.SHOW_TEXT);
      for (let node = walker.nextNode() as Text | null; node; node = walker.nextNode() as Text | null) {
        const index = node.data.indexOf(target.text);
        if (index < 0) continue;
        const range = new Range();
        range.setStart(node, index + target.offset);
        range.collapse(true);
        const { left, top, height } = range.getBoundingClientRect();
        return { x: left, y: top + height / 2 };
      }
      throw new Error(`No text node contains text=${target.text}`);
    },
    { text, offset },
  );
}
