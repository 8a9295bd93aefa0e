import { Plugin } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { computeClauseNumbers } from "./clause-numbers.js";

function writeClauseNumbers(view: EditorView): void {
  let element = view.dom.firstElementChild;
  for (const clauseNumber of computeClauseNumbers(view.state.doc)) {
    if (element === null) return;
    if (clauseNumber !== null && element.getAttribute("data-number") !== clauseNumber) {
      element.setAttribute("data-number", clauseNumber);
    }
    element = element.nextElementSibling;
  }
}

/**
 * Keeps the `data-number` attribute of each clause current, for the style sheet to display.
 * CSS counters cannot do this: `content-visibility` scopes a counter to its own line.
 */
export function createClauseNumberPlugin(): Plugin {
  return new Plugin({
    view(initialView) {
      writeClauseNumbers(initialView);
      return { update: writeClauseNumbers };
    },
  });
}
