import { DOMSerializer } from "prosemirror-model";
import { Plugin } from "prosemirror-state";
import type { EditorView, NodeViewConstructor } from "prosemirror-view";
import { computeClauseNumbers } from "./clause-numbers.js";

/** Renders a line as the schema does, but does not treat a changed attribute as user input. */
const createLineView: NodeViewConstructor = (line, view) => ({
  ...DOMSerializer.renderSpec(view.dom.ownerDocument, line.type.spec.toDOM!(line)),
  ignoreMutation: (mutation) => mutation.type === "attributes",
});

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
    props: { nodeViews: { line: createLineView } },
    view(initialView) {
      writeClauseNumbers(initialView);
      return { update: writeClauseNumbers };
    },
  });
}
