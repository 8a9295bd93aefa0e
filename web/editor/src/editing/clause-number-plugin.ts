import { Plugin } from "prosemirror-state";
import { listLineElements, presentLineLabel } from "../structure/structure-dom.js";
import { watchStructure } from "../structure/structure-plugin.js";

/**
 * Keeps the `data-number` attribute of each clause current, for the style sheet to display.
 * CSS counters cannot do this: `content-visibility` scopes a counter to its own line.
 */
export function createClauseNumberPlugin(): Plugin {
  /** Reading the attributes back would cost more than all the rest. */
  const writtenLabels = new WeakMap<Element, string>();
  return new Plugin({
    view: (view) =>
      watchStructure(view, ({ layout: { labels } }) =>
        listLineElements(view.dom).forEach((element, lineIndex) => {
          const label = labels[lineIndex] ?? null;
          const text = label === null ? undefined : label.text + (label.isBold ? "\n" : "");
          if (writtenLabels.get(element) === text) return;
          presentLineLabel(element, label);
          if (text === undefined) writtenLabels.delete(element);
          else writtenLabels.set(element, text);
        }),
      ),
  });
}
