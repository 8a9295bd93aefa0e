import { Plugin } from "prosemirror-state";
import type { EditorView } from "prosemirror-view";
import { OBJECT_SELECTOR, readObject } from "../binding/objects.js";
import { revealSelection } from "../binding/viewport.js";
import { selectLine } from "../structure/caret.js";
import { findObjectTarget } from "./object-commands.js";

/** Moves the caret to the clause or note that the object `element` names. */
function followObject(view: EditorView, element: Element): boolean {
  const lineIndex = findObjectTarget(view.state.doc, readObject(element) ?? {});
  if (lineIndex === null) return false;
  view.dispatch(selectLine(view.state.tr, lineIndex));
  revealSelection(view);
  return true;
}

/**
 * Opens a link, or follows a cross-reference or a note's mark, on Ctrl-click or Cmd-click. In read-only text a click
 * suffices, and the browser follows links by itself.
 */
export function createLinkClickPlugin(): Plugin {
  return new Plugin({
    props: {
      handleClick(view, _position, { target, ctrlKey, metaKey }) {
        const object = target instanceof Element ? target.closest(OBJECT_SELECTOR) : null;
        if (object !== null && (ctrlKey || metaKey || !view.editable) && followObject(view, object)) return true;
        const anchor = target instanceof Element ? target.closest("a") : null;
        if (anchor === null || !view.editable || !(ctrlKey || metaKey)) return false;
        window.open(anchor.href, "_blank", "noopener,noreferrer");
        return true;
      },
    },
  });
}
