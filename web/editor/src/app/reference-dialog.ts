import { OBJECT_CHARACTER } from "@lattice-docs/client";
import type { Node } from "prosemirror-model";
import type { Transaction } from "prosemirror-state";
import type { EditorBinding } from "../binding/editor-binding.js";
import { findHeadingType, getLineFormat } from "../binding/schema.js";
import { addReference } from "../editing/object-commands.js";
import { getStructure } from "../structure/structure.js";
import { createField } from "./dialog.js";
import { createElement } from "./dom.js";
import { showCommandDialog } from "./insert-dialogs.js";
import { readProposedText } from "../suggestions/screen-suggestions.js";

const MAX_LISTED_COUNT = 500;
/** Counts code points, so that no surrogate pair is split. */
const TITLE = /^.{0,70}/su;

interface Target {
  /** The start of the line's text. Null once another user has deleted the line. */
  position: number | null;
  readonly number: string;
  readonly text: string;
}

/** Lists the clauses and the headings. */
function listTargets(doc: Node): Target[] {
  const { labels } = getStructure(doc).layout;
  const targets: Target[] = [];
  doc.forEach((line, offset, lineIndex) => {
    const label = labels[lineIndex];
    const number = label && !label.isBullet ? label.fullText : "";
    const isHeading = findHeadingType(getLineFormat(line).block) !== null && line.childCount > 0;
    const text = readProposedText(line).replaceAll(OBJECT_CHARACTER, "…");
    if (number !== "" || isHeading) targets.push({ position: offset + 1, number, text });
  });
  return targets;
}

/** Lists the targets whose number starts with `query`, and then those whose text contains it. */
function filterTargets(targets: readonly Target[], query: string): Target[] {
  const words = query.trim().toLowerCase();
  const byNumber = targets.filter(({ number }) => ` ${number.toLowerCase()}`.includes(` ${words}`));
  const byText = targets.filter(({ text }) => text.toLowerCase().includes(words));
  return [...new Set([...byNumber, ...byText])].slice(0, MAX_LISTED_COUNT);
}

export function showReferenceDialog(binding: EditorBinding): void {
  const { view } = binding;
  const targets = listTargets(view.state.doc);
  let listedTargets: Target[] = [];
  const query = createElement("input", { autocomplete: "off", placeholder: "4.2, or words of the clause" });
  const list = createElement("select", { size: 10, required: true, className: "reference-targets" });
  const form = createElement(
    "select",
    {},
    new Option("Full number, such as 4.2(a)", ""),
    new Option("Own number, such as (a)", "label"),
    new Option("Text", "text"),
  );
  const updateList = () => {
    listedTargets = filterTargets(targets, query.value);
    list.replaceChildren(
      ...listedTargets.map(({ number, text }) => new Option(`${number}\u2002${TITLE.exec(text)![0]}`)),
    );
    list.selectedIndex = 0;
  };
  updateList();
  query.addEventListener("input", updateList);
  query.addEventListener("keydown", (event) => {
    if (event.key !== "ArrowDown" && event.key !== "ArrowUp") return;
    event.preventDefault();
    list.selectedIndex = Math.max(
      0,
      Math.min(list.selectedIndex + (event.key === "ArrowUp" ? -1 : 1), list.length - 1),
    );
  });
  const stopMapping = binding.onUpdate((transactions) => {
    for (const transaction of transactions.filter(({ docChanged }) => docChanged))
      for (const target of targets) target.position = mapLineStart(transaction, target.position);
  });
  const content = [createField("Find a clause", query), createField("Clause", list), createField("Display", form)];
  const createCommand = () => {
    const { position, number } = listedTargets[list.selectedIndex]!;
    if (position === null) throw new Error("Someone else has deleted this clause.");
    const refForm = number === "" ? "text" : form.value;
    return addReference(position, refForm === "" ? {} : { refForm });
  };
  showCommandDialog(view, { title: "Cross-reference", content }, createCommand, stopMapping);
}

/** Maps a position at the start of a line's text, or returns null if all of the line is deleted. */
function mapLineStart({ before, mapping }: Transaction, position: number | null): number | null {
  if (position === null) return null;
  const start = mapping.mapResult(position, 1);
  if (!start.deletedAfter) return start.pos;
  const end = mapping.mapResult(before.resolve(position).end(), -1);
  const isDeleted = end.deletedBefore && (start.deletedBefore || end.deletedAfter);
  return isDeleted ? null : start.pos;
}
