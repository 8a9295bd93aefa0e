import { DOMSerializer } from "prosemirror-model";
import { Plugin } from "prosemirror-state";
import type { EditorView, NodeViewConstructor } from "prosemirror-view";
import { getTextDirection } from "./text-direction.js";

/** More lines than Page Up and Page Down pass on a tall screen. */
const NEAR_CARET_LINE_COUNT = 100;
const NEAR_CARET_ATTRIBUTE = "data-near-caret";
const CARET_ATTRIBUTE = "data-caret";

const drawnLineCounts = new WeakMap<EditorView, number>();

/** While this count and the number of lines stay the same, so do the elements of the lines. */
export function getDrawnLineCount(view: EditorView): number {
  return drawnLineCounts.get(view) ?? 0;
}

/** Renders a line as the schema does, but does not treat a changed attribute as user input. */
const createLineView: NodeViewConstructor = (line, view) => {
  drawnLineCounts.set(view, getDrawnLineCount(view) + 1);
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

/**
 * Exempts the lines around a caret from `content-visibility` while a key moves it. The browser
 * passes over skipped lines, so Down would take a caret outside the viewport to the last line.
 */
function bindCaretKeys(view: EditorView, signal: AbortSignal): void {
  let markedLines: Element[] = [];
  const unmarkLines = () => {
    for (const line of markedLines) line.removeAttribute(NEAR_CARET_ATTRIBUTE);
    markedLines = [];
  };
  const markLines = ({ key }: KeyboardEvent) => {
    if (!/^(Arrow|Page)/.test(key)) return;
    const lineIndex = view.state.selection.$head.index(0);
    const lines = [...view.dom.children].slice(
      Math.max(0, lineIndex - NEAR_CARET_LINE_COUNT),
      lineIndex + NEAR_CARET_LINE_COUNT,
    );
    unmarkLines();
    markedLines = lines;
    for (const line of markedLines) line.setAttribute(NEAR_CARET_ATTRIBUTE, "");
  };
  view.dom.addEventListener("keydown", markLines, { signal, capture: true });
  view.dom.addEventListener("keyup", unmarkLines, { signal });
}

/**
 * Returns a function that exempts the caret's line from `content-visibility`. The browser skips a
 * new line until its next frame, and leaves the caret before a letter that is typed there meanwhile.
 */
function createCaretLineMarker(view: EditorView): () => void {
  let markedLine: Element | undefined;
  return () => {
    const line = view.dom.children[view.state.selection.$head.index(0)];
    if (line === markedLine) return;
    markedLine?.removeAttribute(CARET_ATTRIBUTE);
    line?.setAttribute(CARET_ATTRIBUTE, "");
    markedLine = line;
  };
}

/** Lets plugins set presentational attributes on line elements, and keeps the caret working on skipped lines. */
export function createLineViewPlugin(): Plugin {
  return new Plugin({
    props: { nodeViews: { line: createLineView } },
    view(view) {
      const listeners = new AbortController();
      bindCaretKeys(view, listeners.signal);
      return { update: createCaretLineMarker(view), destroy: () => listeners.abort() };
    },
  });
}
