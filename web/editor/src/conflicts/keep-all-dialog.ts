import type { Conflict } from "@lattice-docs/client";
import type { EditorContext } from "../app/context.js";
import { showDialog } from "../app/dialog.js";
import { createElement } from "../app/dom.js";
import { renderPassage } from "./passage-view.js";

/** Lists every open conflict, and on confirmation keeps those that still read as they were listed. */
export function showKeepAllDialog({ liveDocument, binding }: EditorContext): void {
  const conflicts = liveDocument.getConflicts();
  const textsById = new Map(conflicts.map(({ id, text }) => [id, text]));
  const isListed = ({ id, text }: Conflict) => textsById.get(id) === text;
  const rows = conflicts.map((conflict) => createElement("li", {}, ...renderPassage(liveDocument, conflict)));
  const run = () => {
    const listedConflicts = liveDocument.getConflicts().filter(isListed);
    liveDocument.keepConflicts(listedConflicts.map(({ id }) => id));
  };
  showDialog({
    title: "Keep all as they read",
    content: [
      createElement("p", {}, "These passages stay as they are, and are no longer marked for anyone."),
      createElement("ul", { className: "conflict-list", tabIndex: 0, ariaLabel: "Open conflicts" }, ...rows),
    ],
    submit: { label: "Keep all", run },
    onClose: () => binding.view.focus(),
  });
}
