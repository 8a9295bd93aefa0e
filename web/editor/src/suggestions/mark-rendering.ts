import { type Attributes, listSuggestionMarks, type SuggestionMark } from "@lattice-docs/client";
import { getParticipantColor } from "../presence/participant-color.js";

/** The kinds of marks, from the one that a character displays first. */
const KINDS = ["deletion", "insertion", "format"] as const;

/** Returns the mark that text or a newline with `attributes` displays. The target of a suggested cross-reference shows none. */
export function findDisplayedMark(attributes: Attributes): SuggestionMark | undefined {
  return listSuggestionMarks(attributes)
    .filter(({ kind, changes }) => kind !== "format" || [...changes.keys()].some((key) => !key.startsWith("bookmark:")))
    .sort((first, second) => KINDS.indexOf(first.kind) - KINDS.indexOf(second.kind))[0];
}

export function getAuthorColor(author: string): string {
  return getParticipantColor({ clientId: author });
}

/** Renders the element around text that has the one mark in `attributes`. */
export function renderSuggestedText(attributes: Attributes): HTMLElement {
  const element = document.createElement("span");
  const mark = findDisplayedMark(attributes);
  element.dataset.attributes = JSON.stringify(attributes);
  element.dataset.suggestion = mark?.kind ?? "";
  if (mark && mark.kind !== "format") element.role = mark.kind;
  // The page's Content-Security-Policy forbids a `style` attribute, but not this method.
  if (mark) element.style.setProperty("--author-color", getAuthorColor(mark.author));
  return element;
}
