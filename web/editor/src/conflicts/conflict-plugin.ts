import type { LatticeDocument } from "@lattice-docs/client";
import { Plugin } from "prosemirror-state";
import { Decoration, DecorationSet } from "prosemirror-view";
import { convertIndexToPosition } from "../binding/conversion.js";

function formatRanges(decorations: readonly Decoration[]): string {
  return decorations
    .filter(({ from, to }) => from < to)
    .map(({ from, to }) => `${from}-${to}`)
    .sort()
    .join();
}

/** Highlights the passage of each open conflict with the class `lattice-conflict`. */
export function createConflictPlugin(liveDocument: LatticeDocument): Plugin {
  const plugin: Plugin<DecorationSet> = new Plugin<DecorationSet>({
    state: {
      init: () => DecorationSet.empty,
      apply: (transaction, decorations) =>
        (transaction.getMeta(plugin) as DecorationSet | undefined) ??
        decorations.map(transaction.mapping, transaction.doc),
    },
    props: { decorations: (state) => plugin.getState(state) },
    view(view) {
      let frameRequestId: number | null = null;
      const updateDecorations = () => {
        frameRequestId = null;
        // Redrawing a line can end a composition in it.
        if (view.composing) {
          scheduleUpdate();
          return;
        }
        // The update would otherwise restore a selection that the browser has moved and not yet reported.
        if (view.hasFocus()) view.dom.ownerDocument.dispatchEvent(new Event("selectionchange"));
        const { doc, tr: transaction } = view.state;
        const decorations = liveDocument.getConflicts().map(({ start, end }) =>
          Decoration.inline(convertIndexToPosition(doc, start), convertIndexToPosition(doc, end), {
            class: "lattice-conflict",
          }),
        );
        // Mapping has usually moved the decorations already, and a second update would double the cost of a frame.
        if (formatRanges(decorations) === formatRanges(plugin.getState(view.state)!.find())) return;
        view.dispatch(transaction.setMeta(plugin, DecorationSet.create(doc, decorations)));
      };
      const scheduleUpdate = () => {
        frameRequestId ??= requestAnimationFrame(updateDecorations);
      };
      const unsubscribe = liveDocument.on("conflicts", scheduleUpdate);
      if (liveDocument.getConflicts().length > 0) scheduleUpdate();
      return {
        // The SDK's indexes are ahead of the screen while remote edits await rendering, so each edit corrects them.
        update(_view, previous) {
          if (previous.doc !== view.state.doc && plugin.getState(previous) !== DecorationSet.empty) scheduleUpdate();
        },
        destroy() {
          unsubscribe();
          if (frameRequestId !== null) cancelAnimationFrame(frameRequestId);
        },
      };
    },
  });
  return plugin;
}
