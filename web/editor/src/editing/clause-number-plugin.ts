import type { Node } from "prosemirror-model";
import { Plugin, type PluginView } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { getDrawnLineCount } from "../binding/line-view-plugin.js";
import { computeClauseNumbers } from "./clause-numbers.js";

/** An edit within a line keeps the line's `attrs` object. */
function haveSameLineFormats(left: Node, right: Node): boolean {
  const rightLines = right.children;
  return (
    left.childCount === right.childCount &&
    left.children.every(({ attrs }, index) => attrs === rightLines[index]!.attrs)
  );
}

function createClauseNumberView(view: EditorView): PluginView {
  let numberedDoc = view.state.doc;
  let clauseNumbers = computeClauseNumbers(numberedDoc);
  let drawnLineCount = -1;
  /** Reading an attribute back would cost more than all the rest. */
  const writtenNumbers = new WeakMap<Element, string>();
  const update = () => {
    const { doc } = view.state;
    const hasSameFormats = haveSameLineFormats(doc, numberedDoc);
    numberedDoc = doc;
    // ProseMirror may redraw any line, even an unchanged one.
    if (hasSameFormats && drawnLineCount === getDrawnLineCount(view)) return;
    if (!hasSameFormats) clauseNumbers = computeClauseNumbers(doc);
    drawnLineCount = getDrawnLineCount(view);
    let lineIndex = 0;
    for (let element = view.dom.firstElementChild; element; element = element.nextElementSibling) {
      const clauseNumber = clauseNumbers[lineIndex++];
      if (!clauseNumber || writtenNumbers.get(element) === clauseNumber) continue;
      element.setAttribute("data-number", clauseNumber);
      writtenNumbers.set(element, clauseNumber);
    }
  };
  update();
  return { update };
}

/**
 * Keeps the `data-number` attribute of each clause current, for the style sheet to display.
 * CSS counters cannot do this: `content-visibility` scopes a counter to its own line.
 */
export function createClauseNumberPlugin(): Plugin {
  return new Plugin({ view: createClauseNumberView });
}
