import type { Node } from "prosemirror-model";
import { TextSelection } from "prosemirror-state";
import { findHeadingType, getLineFormat } from "../binding/schema.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import type { EditorContext } from "./context.js";
import { createElement, throttleCalls } from "./dom.js";

const UPDATE_DELAY_MILLIS = 500;
const MAX_ENTRIES = 500;
const MAX_TITLE_LENGTH = 80;

interface OutlineEntry {
  readonly position: number;
  readonly clauseNumber: string;
  readonly title: string;
}

/** Lists the headings and the top-level clauses. */
function collectEntries(doc: Node): OutlineEntry[] {
  const clauseNumbers = computeClauseNumbers(doc);
  const entries: OutlineEntry[] = [];
  doc.forEach((line, offset, lineIndex) => {
    const { block, indent } = getLineFormat(line);
    const isListed = findHeadingType(block) !== null || (block === "ordered" && indent === null);
    if (!isListed || line.content.size === 0 || entries.length === MAX_ENTRIES) return;
    const title = line.textContent.slice(0, MAX_TITLE_LENGTH);
    entries.push({ position: offset + 1, clauseNumber: clauseNumbers[lineIndex] ?? "", title });
  });
  return entries;
}

export function createOutline({ binding }: EditorContext): HTMLElement {
  const { view } = binding;
  const list = createElement("div");

  const moveToEntry = (entryIndex: number) => {
    const { doc } = view.state;
    const entry = collectEntries(doc)[entryIndex];
    if (!entry) return;
    view.dispatch(view.state.tr.setSelection(TextSelection.create(doc, entry.position)));
    view.focus();
    view.dom.children[doc.resolve(entry.position).index(0)]?.scrollIntoView();
  };
  // Buttons are reused, so that a remote edit does not take the focus from one.
  const updateList = () => {
    const entries = collectEntries(view.state.doc);
    while (list.children.length > entries.length) list.lastElementChild!.remove();
    entries.forEach(({ clauseNumber, title }, entryIndex) => {
      const button =
        list.children[entryIndex] ??
        list.appendChild(createElement("button", { type: "button", onclick: () => moveToEntry(entryIndex) }));
      if (button.textContent !== title) button.textContent = title;
      if (button.getAttribute("data-clause") !== clauseNumber) button.setAttribute("data-clause", clauseNumber);
    });
  };
  binding.onUpdate(throttleCalls(updateList, UPDATE_DELAY_MILLIS));
  updateList();
  return createElement("nav", { className: "outline", ariaLabel: "Outline" }, createElement("h2", {}, "Outline"), list);
}
