import type { Conflict, LatticeDocument } from "@lattice-docs/client";
import { createElement } from "../app/dom.js";
import { formatQuote } from "../suggestions/screen-suggestions.js";

const CONTEXT_LENGTH = 40;

/** Returns the passage of `conflict` in a `<mark>`, between the adjacent text of its lines. */
export function renderPassage(liveDocument: LatticeDocument, { start, end }: Conflict): (Node | string)[] {
  const readText = (from: number, to: number) => formatQuote(liveDocument.getContents(from, to).ops);
  const before = readText(Math.max(start - CONTEXT_LENGTH, 0), start);
  const after = readText(end, end + CONTEXT_LENGTH);
  return [
    before.slice(before.lastIndexOf("\n") + 1),
    createElement("mark", {}, describeText(readText(start, end))),
    after.split("\n")[0]!,
  ];
}

/** A passage without visible characters would be an invisible mark. */
function describeText(text: string): string {
  if (text === "") return "(nothing)";
  return text.trim() === "" ? text.replaceAll("\n", "¶") : text;
}
