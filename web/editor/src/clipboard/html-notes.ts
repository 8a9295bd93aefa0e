import type { StyleReader } from "./html-styles.js";
import { NOTES } from "./paste-conversions.js";

/** The link from a note to its mark, as Word, Google Docs, LibreOffice and Markdown converters write it. */
const BACK_LINK = /#(_(ftn|edn)ref|ftnt_ref|sd(foot|end)note\d+anc|(user-content-)?fnref)/;

export function isBackLink(element: Element): boolean {
  return (
    element.matches("[role=doc-backlink]") ||
    (element.localName === "a" && BACK_LINK.test(element.getAttribute("href") ?? ""))
  );
}

export function isEndnote(note: Element): boolean {
  return /^(edn|sdendnote)/.test(note.id);
}

/** Returns the body of each footnote and endnote in `body`, by the link that is its mark. */
export function findNoteBodies(body: HTMLElement, readStyle: StyleReader): Map<Element, HTMLElement> {
  const findNote = (element: Element | null | undefined): Element | null =>
    !element || NOTES.matches!(element, readStyle(element)) ? (element ?? null) : findNote(element.parentElement);
  const targets = new Map<string | null, Element>();
  for (const target of body.querySelectorAll("[id], a[name]"))
    targets.set(target.id, target).set(target.getAttribute("name"), target);
  const bodiesByMark = new Map<Element, HTMLElement>();
  const usedBodies = new Set<Element>();
  for (const link of body.querySelectorAll("a[href*='#']")) {
    const name = link.getAttribute("href")!.replace(/.*#/, "");
    const target = name === "" ? undefined : (targets.get(name) ?? targets.get(name.replace(/^_|sym$/, "")));
    const container = findNote(target);
    // A longer link is a phrase that refers to a note.
    if (container === null || findNote(link) !== null || link.textContent.trim().length > 8) continue;
    const item = target!.closest("li");
    const note = item && container.contains(item) ? item : container;
    if (!usedBodies.has(note)) bodiesByMark.set(link, note as HTMLElement);
    usedBodies.add(note);
  }
  return bodiesByMark;
}
