import { Delta, isSuggestedDeletion, isSuggestionKey } from "@lattice-docs/client";
import { Fragment, type Node } from "prosemirror-model";
import { SearchQuery } from "prosemirror-search";
import { EditorState, TextSelection, type Transaction } from "prosemirror-state";
import { convertIndexToPosition, convertPositionToIndex, getInlineAttributes } from "../binding/conversion.js";
import { applyDelta } from "../binding/delta-step.js";
import type { TextRange } from "../editing/text-range.js";
import { filterAttributes } from "../binding/objects.js";

export interface SearchOptions {
  readonly matchesCase: boolean;
  readonly matchesWholeWords: boolean;
}

/** A keyboard has only the first character of each class, and a word processor substitutes the others. */
const EQUIVALENTS: Record<string, string> = { "'": "['‘’]", '"': '["“”„]', " ": "[ \u00a0\u202f]", "-": "[\\-\u2011]" };
const WORD_CHARACTER = "[\\p{L}\\p{M}\\p{N}]";

function createPattern(text: string, { matchesWholeWords }: SearchOptions): string {
  // The library represents every inline node as U+FFFC, which is therefore not text.
  if (text.includes("\ufffc")) return "";
  const pattern = text.replace(/[$()*+./?[\\\]^{|}]/g, "\\$&").replace(/['" -]/g, (key) => EQUIVALENTS[key]!);
  return matchesWholeWords && text !== "" ? `(?<!${WORD_CHARACTER})${pattern}(?!${WORD_CHARACTER})` : pattern;
}

/** Finds literal text, and skips text whose deletion is suggested. It searches each version of a line once, so an edit costs a search of the changed lines only. */
export class TextSearch {
  readonly #query: SearchQuery;
  readonly #matchesByLine = new WeakMap<Node, readonly TextRange[]>();

  constructor(text: string, options: SearchOptions) {
    // The library's literal mode searches a lowercase copy of a line, in which each "İ" shifts the later offsets.
    const search = createPattern(text, options);
    this.#query = new SearchQuery({ search, regexp: true, caseSensitive: options.matchesCase });
  }

  /** Returns the matches in the lines that `range` touches, in order. */
  findMatches(doc: Node, range: TextRange = { from: 0, to: doc.content.size }): TextRange[] {
    const matches: TextRange[] = [];
    doc.nodesBetween(range.from, range.to, (line, position) => {
      for (const { from, to } of this.#searchLine(line))
        matches.push({ from: position + 1 + from, to: position + 1 + to });
      return false;
    });
    return matches;
  }

  #searchLine(line: Node): readonly TextRange[] {
    const cached = this.#matchesByLine.get(line);
    if (cached) return cached;
    const nodes: Node[] = [];
    const gaps: { readonly offset: number; readonly length: number }[] = [];
    let skippedLength = 0;
    line.forEach((node, offset) => {
      if (!isSuggestedDeletion(getInlineAttributes(node))) {
        nodes.push(node);
        return;
      }
      gaps.push({ offset: offset - skippedLength, length: node.nodeSize });
      skippedLength += node.nodeSize;
    });
    const restoreOffset = (offset: number) =>
      gaps.reduce((sum, gap) => sum + (gap.offset <= offset ? gap.length : 0), offset);
    const state = EditorState.create({ doc: gaps.length === 0 ? line : line.copy(Fragment.fromArray(nodes)) });
    const matches: TextRange[] = [];
    for (let match = this.#query.findNext(state); match; match = this.#query.findNext(state, match.to))
      matches.push({ from: restoreOffset(match.from), to: restoreOffset(match.to - 1) + 1 });
    this.#matchesByLine.set(line, matches);
    return matches;
  }
}

/**
 * Replaces each of the ascending `matches` by `text`, with the formats of its first character, in one edit. A single match
 * leaves the caret after it.
 */
export function replaceMatches(state: EditorState, matches: readonly TextRange[], text: string): Transaction {
  const { doc } = state;
  const edit = new Delta();
  let [lineIndex, linePosition, endIndex] = [0, 0, 0];
  for (const { from, to } of matches) {
    // Resolving each position would take quadratic time.
    while (linePosition + doc.child(lineIndex).nodeSize < from) linePosition += doc.child(lineIndex++).nodeSize;
    const [line, offset] = [doc.child(lineIndex), from - linePosition - 1];
    if (line.textBetween(offset, offset + to - from) === text) continue;
    edit.retain(from - lineIndex - 1 - endIndex);
    const formats = filterAttributes(getInlineAttributes(line.nodeAt(offset)!), (key) => !isSuggestionKey(key));
    edit.insert(text, formats).delete(to - from);
    endIndex = to - lineIndex - 1;
  }
  const transaction = applyDelta(state.tr, edit);
  if (matches.length !== 1) return transaction;
  const caretIndex = convertPositionToIndex(doc, matches[0]!.from) + text.length;
  const caret = convertIndexToPosition(transaction.doc, caretIndex);
  return transaction.setSelection(TextSelection.create(transaction.doc, caret));
}
