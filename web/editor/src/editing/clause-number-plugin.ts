import { Plugin } from "prosemirror-state";
import { presentLineLabel } from "../structure/structure-dom.js";
import { watchStructure } from "../structure/structure-plugin.js";

/**
 * Keeps the `data-number` attribute of each clause current, for the style sheet to display.
 * CSS counters cannot do this: `content-visibility` scopes a counter to its own line.
 */
export function createClauseNumberPlugin(): Plugin {
  return new Plugin({
    view: (view) =>
      watchStructure(view, ({ structure: { layout }, lineElements }) =>
        layout.labels.forEach((label, lineIndex) => presentLineLabel(lineElements[lineIndex]!, label)),
      ),
  });
}
