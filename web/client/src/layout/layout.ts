import type { Attributes, Op } from "../delta/delta.js";
import { getRunText } from "../delta/runs.js";
import { OBJECT_CHARACTER } from "../delta/schema.js";
import { type Block, buildBlocks, visitLines } from "./blocks.js";
import { ClauseCounter, type Label } from "./labels.js";
import { BOOKMARK_PREFIX, getBookmarkIds, getNoteId, type Line } from "./lines.js";
import { LEVEL_COUNT } from "./list-definition.js";
import { formatCount } from "./number-formats.js";
import { isSuggestedDeletion } from "../suggestions/marks.js";

/** What a cross-reference shows once its target is gone. */
export const MISSING_REFERENCE_TEXT = "[Reference not found]";

const MAX_REFERENCE_TEXT_LENGTH = 255;

interface Bookmark {
  readonly lineIndex: number;
  readonly isOnText: boolean;
}

/** An editor passes the same lines to each new layout. */
const bookmarksByLine = new WeakMap<Line, readonly (readonly [id: string, isOnText: boolean])[]>();

function listBookmarks(line: Line) {
  let bookmarks = bookmarksByLine.get(line);
  if (bookmarks === undefined) {
    bookmarks = [...line.runs, line].flatMap((part) =>
      getBookmarkIds(part.attributes).map((id) => [id, part !== line] as const),
    );
    bookmarksByLine.set(line, bookmarks);
  }
  return bookmarks;
}

/**
 * What a content displays beyond its characters: labels, tables, cross-references and the numbers of notes. Each part is
 * computed on first use, in time linear in the number of lines and runs. `lines` must not change.
 */
export class Layout {
  #blocks: Block[] | undefined;
  #labels: (Label | null)[] | undefined;
  #lineStarts: number[] | undefined;
  #bookmarks: Map<string, Bookmark> | undefined;
  #notes: Map<string, { label: string; lineIndex: number }> | undefined;

  constructor(readonly lines: readonly Line[]) {}

  /** The displayed lines and tables. Any other line is empty: it is left from a removed or merged cell, or from a note without a mark. */
  get blocks(): readonly Block[] {
    return (this.#blocks ??= buildBlocks(this.lines).filter((block) => {
      const line = typeof block === "number" ? this.lines[block]! : undefined;
      const noteId = line?.attributes.note as string | undefined;
      return noteId === undefined || line!.runs.length > 0 || this.getNoteLabel(noteId) !== null;
    }));
  }

  /** The number or bullet of each line. */
  get labels(): readonly (Label | null)[] {
    if (this.#labels) return this.#labels;
    const labels = new Array<Label | null>(this.lines.length).fill(null);
    const counter = new ClauseCounter();
    visitLines(this.blocks, (index) => (labels[index] = counter.countLine(this.lines[index]!.attributes)));
    return (this.#labels = labels);
  }

  /** Returns the index in the content at which a line starts, or the content's length for `lines.length`. */
  getLineStart(lineIndex: number): number {
    if (!this.#lineStarts) {
      let index = 0;
      const ends = this.lines.map(
        ({ runs }) => (index += runs.reduce((length, { insert }) => length + (insert as string).length, 1)),
      );
      this.#lineStarts = [0].concat(ends);
    }
    return this.#lineStarts[lineIndex]!;
  }

  /** Returns the index of the line that a bookmark names, or null. */
  findBookmark(id: string): number | null {
    return this.#getBookmarks().get(id)?.lineIndex ?? null;
  }

  /** Returns the number of a note, or null if it has no mark. */
  getNoteLabel(noteId: string): string | null {
    return this.#getNotes().get(noteId)?.label ?? null;
  }

  /** Returns the index of the line with a note's first mark, or null. */
  findNoteMark(noteId: string): number | null {
    return this.#getNotes().get(noteId)?.lineIndex ?? null;
  }

  /** Returns the text of a note's mark or of a cross-reference in that line. Returns null for a reference whose target is gone. */
  getObjectLabel(attributes: Attributes, lineIndex: number): string | null {
    const noteId = getNoteId(attributes);
    if (noteId !== undefined) return this.getNoteLabel(noteId);
    const bookmark = this.#getBookmarks().get(attributes.ref as string);
    if (!bookmark) return null;
    const form = attributes.refForm;
    if (form === "position") return bookmark.lineIndex <= lineIndex ? "above" : "below";
    if (form === "text" || form === "note") {
      const key = BOOKMARK_PREFIX + (attributes.ref as string);
      const hasBookmark = (run: Op) => !bookmark.isOnText || run.attributes?.[key];
      const lineRuns = this.lines[bookmark.lineIndex]!.runs;
      const runs = lineRuns.slice(lineRuns.findIndex(hasBookmark), lineRuns.findLastIndex(hasBookmark) + 1);
      if (form === "note") return this.getNoteLabel(runs.map((run) => getNoteId(run.attributes)).find(Boolean) ?? "");
      const text = getRunText(runs.filter((run) => !isSuggestedDeletion(run.attributes)))
        .replaceAll(OBJECT_CHARACTER, "")
        .slice(0, MAX_REFERENCE_TEXT_LENGTH);
      return text.replace(/[\ud800-\udbff]$/, "") || null;
    }
    const label = this.labels[bookmark.lineIndex];
    if (!label) return null;
    const firstLevel =
      form === "relative"
        ? label.countCommonLevels(this.labels[lineIndex] ?? null)
        : form === "label"
          ? LEVEL_COUNT
          : 0;
    return label.formatReference(firstLevel, attributes.refNumeric === true) || null;
  }

  #getBookmarks(): Map<string, Bookmark> {
    if (this.#bookmarks) return this.#bookmarks;
    const bookmarks = new Map<string, Bookmark>();
    visitLines(this.blocks, (lineIndex) => {
      for (const [id, isOnText] of listBookmarks(this.lines[lineIndex]!)) {
        const existing = bookmarks.get(id);
        if (!existing || (isOnText && !existing.isOnText)) bookmarks.set(id, { lineIndex, isOnText });
      }
    });
    return (this.#bookmarks = bookmarks);
  }

  /** A mark within a note's body, which Word does not allow, starts no note. */
  #getNotes(): Map<string, { label: string; lineIndex: number }> {
    if (this.#notes) return this.#notes;
    const notes = new Map<string, { label: string; lineIndex: number }>();
    const counts = { footnote: 0, endnote: 0 };
    this.lines.forEach(({ runs, attributes: lineAttributes }, lineIndex) => {
      if (lineAttributes.note !== undefined) return;
      for (const { attributes } of runs) {
        const id = getNoteId(attributes);
        if (id === undefined || notes.has(id)) continue;
        const { footnote, noteMark, noteStart, noteFormat } = attributes!;
        const kind = footnote === undefined ? "endnote" : "footnote";
        if (noteMark === undefined) counts[kind] = (noteStart as number | undefined) ?? counts[kind] + 1;
        const format = (noteFormat as string | undefined) ?? (kind === "footnote" ? "decimal" : "lowerRoman");
        notes.set(id, { label: (noteMark as string | undefined) ?? formatCount(counts[kind], format), lineIndex });
      }
    });
    return (this.#notes = notes);
  }
}
