// Outside editable text, the browser selects and copies the whole page, with its controls and without clause numbers.
import { keydownHandler } from "prosemirror-keymap";
import { TextSelection } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { convertIndexToPosition } from "../binding/conversion.js";
import { OBJECT_SELECTOR } from "../binding/objects.js";
import { LINE_SELECTOR } from "../binding/schema.js";
import { writeSelection } from "../clipboard/copy.js";
import { selectInVersion } from "../history/redline-selection.js";
import type { VersionPreview } from "../history/version-preview.js";

/** These confine a selection themselves. */
const FIELD_SELECTOR = "input:not([type=checkbox]), textarea, [contenteditable=true], dialog";

/** Confines Select All and Copy to the displayed document: the version in `preview`, or else that of `view`. */
export function confineCopyToDocument(view: EditorView, preview: VersionPreview): void {
  const findRoot = () => {
    if (document.activeElement?.closest(FIELD_SELECTOR)) return null;
    return preview.element.hidden ? view.dom : preview.element.querySelector(".redline");
  };
  const handleKey = keydownHandler({
    "Mod-a"() {
      const root = findRoot();
      if (root) getSelection()!.selectAllChildren(root);
      return root !== null;
    },
  });
  document.addEventListener("keydown", (event) => {
    if (handleKey(view, event)) event.preventDefault();
  });
  const handleCopy = (event: ClipboardEvent) => {
    const root = findRoot();
    const range = root && findSelectedRange(root);
    if (!range || event.clipboardData === null) return;
    const { doc } = view.state;
    const selection = preview.element.hidden
      ? TextSelection.create(doc, convertIndexToPosition(doc, range.from), convertIndexToPosition(doc, range.to))
      : selectInVersion(preview.passages, range.from, range.to);
    writeSelection(selection, event.clipboardData);
    event.preventDefault();
  };
  document.addEventListener("copy", handleCopy, { capture: true });
}

/** Returns the Delta indexes of the selected part of `root`, or null if there is none. */
function findSelectedRange(root: Element): { from: number; to: number } | null {
  const selection = getSelection()!;
  if (selection.rangeCount === 0) return null;
  // Firefox splits a selection around elements that are not selectable.
  const [first, last] = [selection.getRangeAt(0), selection.getRangeAt(selection.rangeCount - 1)];
  const from = convertPointToIndex(root, first.startContainer, first.startOffset);
  const to = convertPointToIndex(root, last.endContainer, last.endOffset);
  return from < to ? { from, to } : null;
}

/** A point outside `root` converts to its nearer end. */
function convertPointToIndex(root: Element, node: Node, offset: number): number {
  const range = new Range();
  range.selectNodeContents(root);
  const side = range.comparePoint(node, offset);
  if (side < 0) return 0;
  if (side === 0) range.setEnd(node, offset);
  const prefix = range.cloneContents();
  for (const marker of prefix.querySelectorAll("[data-clause-number]")) marker.remove();
  for (const object of prefix.querySelectorAll(OBJECT_SELECTOR)) object.replaceChildren();
  const { endContainer } = range;
  const line = (endContainer instanceof Element ? endContainer : endContainer.parentElement!).closest(LINE_SELECTOR);
  const newlineCount = prefix.querySelectorAll(LINE_SELECTOR).length - Number(root.contains(line));
  return (
    prefix.textContent.length + prefix.querySelectorAll(`[data-soft-break], ${OBJECT_SELECTOR}`).length + newlineCount
  );
}
