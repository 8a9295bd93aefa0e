import type { Transaction } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";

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
  const anchor = bounds.top < top ? view.posAtCoords({ left: bounds.left + bounds.width / 2, top }) : null;
  if (anchor === null) {
    update();
    return;
  }
  const previousTop = view.coordsAtPos(anchor.pos).top;
  update();
  const { pos, deletedAcross } = transaction.mapping.mapResult(anchor.pos);
  const shift = deletedAcross ? 0 : view.coordsAtPos(pos).top - previousTop;
  // Any assignment would end a smooth scroll.
  if (Math.abs(shift) >= 1) scroller.scrollTop += shift;
}
