import { DOMSerializer } from "prosemirror-model";
import { Plugin } from "prosemirror-state";
import type { EditorView, NodeViewConstructor } from "prosemirror-view";
import { ChildGroups, findGroup } from "./child-groups.js";
import { getTextDirection } from "./text-direction.js";

/** More lines than Page Up and Page Down pass on a tall screen. */
const NEAR_CARET_LINE_COUNT = 100;

const drawnNodeCounts = new WeakMap<EditorView, number>();

/** While this count and the structure stay the same, so do the elements of lines, tables and objects. */
export function getDrawnNodeCount(view: EditorView): number {
  return drawnNodeCounts.get(view) ?? 0;
}

export function countDrawnNode(view: EditorView): void {
  drawnNodeCounts.set(view, getDrawnNodeCount(view) + 1);
}

/** Returns the element of the line at `position`, which is within that line. */
export function findLineElement(view: EditorView, position: number): HTMLElement {
  const { doc } = view.state;
  const $position = doc.resolve(Math.max(1, Math.min(position, doc.content.size - 1)));
  return view.nodeDOM($position.before(1)) as HTMLElement;
}

/** Returns the child of `view.dom` that has the caret: its line, or the table around that. */
function findCaretChild(view: EditorView): Element {
  let element = findLineElement(view, view.state.selection.head);
  while (element.parentElement !== view.dom) element = element.parentElement!;
  return element;
}

function isChromium(): boolean {
  return navigator.userAgent.includes("Chrome/");
}

/** Renders a line as the schema does, but does not treat a changed attribute as user input. */
const createLineView: NodeViewConstructor = (line, view) => {
  countDrawnNode(view);
  const { dom, contentDOM } = DOMSerializer.renderSpec(view.dom.ownerDocument, line.type.spec.toDOM!(line));
  return {
    dom,
    contentDOM,
    ignoreMutation: (mutation) => mutation.type === "attributes",
    update(updatedLine) {
      if (!updatedLine.sameMarkup(line)) return false;
      const direction = getTextDirection(updatedLine.textContent);
      if (dom.dir !== direction) dom.dir = direction;
      return true;
    },
  };
};

const createObjectView: NodeViewConstructor = (object, view) => {
  countDrawnNode(view);
  return DOMSerializer.renderSpec(view.dom.ownerDocument, object.type.spec.toDOM!(object));
};

/** Returns a function that exempts `lines` and their groups from `content-visibility`, instead of the previous ones. */
function createLineMarker(name: "caret" | "near-caret"): (lines: readonly Element[]) => void {
  let markedElements = new Set<Element>();
  const toggleMark = (element: Element, isMarked: boolean) =>
    element.localName === "slot"
      ? element.part.toggle(name, isMarked)
      : element.toggleAttribute(`data-${name}`, isMarked);
  return (lines) => {
    const elements = new Set(lines.flatMap((line) => [line, findGroup(line) ?? line]));
    for (const element of markedElements) if (!elements.has(element)) toggleMark(element, false);
    for (const element of elements) if (!markedElements.has(element)) toggleMark(element, true);
    markedElements = elements;
  };
}

/**
 * Exempts the lines around a caret from `content-visibility` while a key moves it. The browser
 * passes over skipped lines, so Down would take a caret outside the viewport to the last line.
 */
function bindCaretKeys(view: EditorView, signal: AbortSignal): void {
  const setMarkedLines = createLineMarker("near-caret");
  const unmarkLines = () => setMarkedLines([]);
  const markLines = ({ key }: KeyboardEvent) => {
    if (!/^(Arrow|Page)/.test(key)) return;
    const children = [...view.dom.children];
    const index = children.indexOf(findCaretChild(view));
    setMarkedLines(children.slice(Math.max(0, index - NEAR_CARET_LINE_COUNT), index + NEAR_CARET_LINE_COUNT));
  };
  view.dom.addEventListener("keydown", markLines, { signal, capture: true });
  view.dom.addEventListener("keyup", unmarkLines, { signal });
}

/** Returns a function that groups the lines, and exempts the caret's line from `content-visibility`. */
function createLineUpdater(view: EditorView): () => void {
  // Firefox's arrow keys move the caret to a wrong line at the edge of a group, and Safari is untested.
  const groups = isChromium() ? new ChildGroups(view.dom) : null;
  const setCaretLines = createLineMarker("caret");
  let [drawnNodeCount, lineCount] = [-1, -1];
  return () => {
    const { doc } = view.state;
    if (drawnNodeCount !== getDrawnNodeCount(view) || lineCount !== doc.childCount) groups?.assignChildren();
    [drawnNodeCount, lineCount] = [getDrawnNodeCount(view), doc.childCount];
    // The browser skips a new line until its next frame, and leaves the caret before a letter that is typed there meanwhile.
    setCaretLines([findCaretChild(view)]);
  };
}

/** Lets plugins set presentational attributes on line elements, and keeps the caret working on skipped lines. */
export function createLineViewPlugin(): Plugin {
  return new Plugin({
    props: {
      nodeViews: { line: createLineView, object: createObjectView },
      attributes: ({ doc, selection }): Record<string, string> =>
        isChromium() && selection.from <= 1 && selection.to >= doc.content.size - 1 ? { "data-all-selected": "" } : {},
    },
    view(view) {
      const listeners = new AbortController();
      bindCaretKeys(view, listeners.signal);
      const update = createLineUpdater(view);
      update();
      return { update, destroy: () => listeners.abort() };
    },
  });
}
