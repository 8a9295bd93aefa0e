import { OBJECT_CHARACTER } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import { TextSelection } from "prosemirror-state";
import { ChildGroups } from "../binding/child-groups.js";
import { locateInLine } from "../binding/line-search.js";
import { findLineElement } from "../binding/line-view-plugin.js";
import { findHeadingType, getLineFormat, SOFT_BREAK } from "../binding/schema.js";
import { getTextDirection } from "../binding/text-direction.js";
import { computeClauseNumbers } from "../editing/clause-numbers.js";
import { isInBody } from "../structure/containers.js";
import type { EditorContext } from "./context.js";
import { createElement, throttleCalls } from "./dom.js";
import { readProposedText } from "../suggestions/screen-suggestions.js";

const UPDATE_DELAY_MILLIS = 500;
const MAX_ENTRIES = 500;
/** Counts code points, so that no surrogate pair is split. */
const TITLE = /^.{0,80}/su;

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
    const isListed = findHeadingType(block) !== null || (block === "ordered" && indent === null && isInBody(line));
    if (!isListed || line.content.size === 0 || entries.length === MAX_ENTRIES) return;
    const title = TITLE.exec(readProposedText(line))![0].replaceAll(SOFT_BREAK, " ").replaceAll(OBJECT_CHARACTER, "");
    entries.push({ position: offset + 1, clauseNumber: clauseNumbers[lineIndex] ?? "", title });
  });
  return entries;
}

/** Returns a test for a pointer that is down on `element`. Firefox sets no `:active` after a cancelled `mousedown`. */
function watchPointerPress(element: HTMLElement): () => boolean {
  let isPressed = false;
  element.addEventListener("pointerdown", ({ button }) => (isPressed = button === 0));
  for (const type of ["pointerup", "pointercancel", "contextmenu"]) {
    window.addEventListener(type, () => (isPressed = false), { capture: true });
  }
  return () => isPressed;
}

/** Each button stays with its line through all edits, although the list itself is updated only periodically. */
export function createOutline({ binding }: EditorContext): HTMLElement {
  const { view } = binding;
  const list = createElement("div");
  const groups = new ChildGroups(list);
  const positionsByButton = new Map<HTMLElement, number>();
  const isPressed = watchPointerPress(list);

  const moveToLine = (button: HTMLElement) => {
    const { doc, tr } = view.state;
    const selection = TextSelection.create(doc, locateInLine(doc, positionsByButton.get(button)!).start);
    view.dispatch(tr.setSelection(selection));
    view.focus();
    findLineElement(view, selection.head).scrollIntoView();
  };
  const createEntryButton = () => {
    const button = createElement("button", { type: "button", onclick: () => moveToLine(button) });
    return button;
  };
  const updateList = () => {
    // A button that moved between the press and the release of the mouse button would not be clicked.
    if (isPressed()) {
      scheduleUpdate();
      return;
    }
    const { doc } = view.state;
    const oldButtons = new Map(
      [...positionsByButton].map(([button, position]) => [locateInLine(doc, position).start, button]),
    );
    positionsByButton.clear();
    for (const { position, clauseNumber, title } of collectEntries(doc)) {
      const button = oldButtons.get(position) ?? createEntryButton();
      if (button.textContent !== title) Object.assign(button, { textContent: title, dir: getTextDirection(title) });
      if (button.dataset.clause !== clauseNumber) button.dataset.clause = clauseNumber;
      positionsByButton.set(button, position);
    }
    for (const button of list.querySelectorAll("button")) if (!positionsByButton.has(button)) button.remove();
    // Only new buttons are inserted, since moving a button takes the focus from it.
    let nextButton = list.firstElementChild;
    for (const button of positionsByButton.keys()) {
      if (button === nextButton) nextButton = button.nextElementSibling;
      else list.insertBefore(button, nextButton);
    }
    groups.assignChildren();
  };
  const scheduleUpdate = throttleCalls(updateList, UPDATE_DELAY_MILLIS);
  binding.onUpdate((transactions) => {
    for (const { mapping } of transactions) {
      for (const [button, position] of positionsByButton) positionsByButton.set(button, mapping.map(position));
    }
    list.toggleAttribute("data-all-selected", view.dom.hasAttribute("data-all-selected"));
    scheduleUpdate();
  });
  updateList();
  return createElement("nav", { className: "outline", ariaLabel: "Outline" }, createElement("h2", {}, "Outline"), list);
}
