import type { Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { locateInLine } from "./line-search.js";
import { findRowStart } from "./viewport.js";

/** In code units. The first word of a row would move to the previous row after a small deletion before it. */
const ANCHOR_ROW_OFFSET = 30;

/**
 * Runs `update`, which displays `transaction`, and scrolls so that the first visible text keeps its position.
 * Chromium's own scroll anchoring follows the top of a group of lines, and misses changes within that group.
 */
export function preserveVisibleText(view: EditorView, transaction: Transaction, update: () => void): void {
  let scroller = view.dom.parentElement;
  while (scroller !== null && scroller.scrollTop === 0) scroller = scroller.parentElement;
  if (scroller === null) {
    update();
    return;
  }
  const bounds = view.dom.getBoundingClientRect();
  const top = Math.max(0, scroller.getBoundingClientRect().top) + 1;
  if (top <= bounds.top || bounds.bottom < top) {
    update();
    return;
  }
  const { line, start, offset } = locateInLine(view.state.doc, findRowStart(view, top));
  const anchor = start + offset + Math.min(ANCHOR_ROW_OFFSET, (line.content.size - offset) >> 1);
  const previousTop = view.coordsAtPos(anchor).top;
  update();
  const { pos, deletedAcross } = transaction.mapping.mapResult(anchor);
  const shift = deletedAcross ? 0 : view.coordsAtPos(pos).top - previousTop;
  // Any assignment would end a smooth scroll.
  if (Math.abs(shift) >= 1) scroller.scrollTop += shift;
}
