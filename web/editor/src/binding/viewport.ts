import type { EditorView } from "prosemirror-view";
import { findGroup } from "./child-groups.js";

/** Calls `listener` whenever other text may have become visible without an update of `view`. */
export function watchViewport(view: EditorView, listener: () => void, signal?: AbortSignal): void {
  window.addEventListener("scroll", listener, { signal, capture: true, passive: true });
  window.addEventListener("resize", listener, { signal });
  // Lines move when those that were skipped outside the viewport get their real heights.
  view.dom.addEventListener("contentvisibilityautostatechange", listener, { signal, capture: true });
}

/**
 * Returns the positions around the children of `view.dom` that are in the viewport. Measures only those elements, since
 * measuring text would lay out lines that `content-visibility` skips.
 */
export function findVisibleText(view: EditorView): { from: number; to: number } {
  const [first, last] = [findChildAt(view, 0), findChildAt(view, window.innerHeight)];
  return { from: view.posAtDOM(first, 0), to: view.posAtDOM(last, last.childNodes.length) };
}

/**
 * Returns the position at which the first row of text at or below `viewportY` starts. `EditorView.posAtCoords` would lay
 * out every skipped line whenever the point is not on a line.
 */
export function findRowStart(view: EditorView, viewportY: number): number {
  const child = findChildAt(view, viewportY);
  const [from, to] = [view.posAtDOM(child, 0), view.posAtDOM(child, child.childNodes.length)];
  return skipWhile(from, to, (position) => view.coordsAtPos(position).bottom < viewportY);
}

function findChildAt({ dom: { children } }: EditorView, viewportY: number): Element {
  return children[skipWhile(0, children.length - 1, (index) => isAbove(children[index]!, viewportY))]!;
}

/** Returns by binary search the first integer from `low` for which `isSkipped` is false, or else `high`. */
function skipWhile(low: number, high: number, isSkipped: (value: number) => boolean): number {
  while (low < high) {
    const middle = (low + high) >> 1;
    if (isSkipped(middle)) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** Measures `child` only if its group is at `viewportY`, since that lays out a skipped group. */
function isAbove(child: Element, viewportY: number): boolean {
  const { top, bottom } = (findGroup(child) ?? child).getBoundingClientRect();
  return bottom < viewportY || (top < viewportY && child.getBoundingClientRect().bottom < viewportY);
}

export function createDomRange(view: EditorView, from: number, to: number): Range {
  const [start, end] = [view.domAtPos(from, 1), view.domAtPos(to, -1)];
  const range = new Range();
  range.setStart(start.node, start.offset);
  range.setEnd(end.node, end.offset);
  return range;
}

/** Scrolls the selection to the middle of the page, unless it is visible. ProseMirror scrolls only while it has the focus. */
export function revealSelection(view: EditorView): void {
  let scroller = view.dom.parentElement;
  while (scroller !== null && scroller.scrollHeight <= scroller.clientHeight) scroller = scroller.parentElement;
  if (scroller === null) return;
  const { top, bottom } = view.coordsAtPos(view.state.selection.from);
  const visibleTop = Math.max(0, scroller.getBoundingClientRect().top);
  if (top < visibleTop || bottom > visibleTop + scroller.clientHeight)
    scroller.scrollTop += top - visibleTop - scroller.clientHeight / 2;
}
