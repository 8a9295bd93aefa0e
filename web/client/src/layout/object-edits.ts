// Edits that insert cross-references and footnotes. Each returns a delta of the layout's whole content.
import { type Attributes, Delta, type Op } from "../delta/delta.js";
import { OBJECT_CHARACTER } from "../delta/schema.js";
import { EditBuilder } from "./edit-builder.js";
import { createId } from "./ids.js";
import type { Layout } from "./layout.js";
import { BOOKMARK_PREFIX, getBookmarkIds, getNoteId } from "./lines.js";

/** The `note` of an empty line that ends the bodies. New bodies go before it, so they do not change the final newline. */
const END_NOTE_ID = "end";

/** Inserts a reference to a line at `index`. `attributes` may have `refForm`, `refNumeric` and inline formats. */
export function insertReference(
  layout: Layout,
  index: number,
  targetLineIndex: number,
  attributes: Attributes = {},
): Delta {
  const target = layout.lines[targetLineIndex]!;
  const parts = target.runs.length > 0 ? target.runs : [target];
  const existingId = getBookmarkIds(parts[0]!.attributes).find(
    (id) =>
      layout.findBookmark(id) === targetLineIndex && parts.every((part) => part.attributes?.[BOOKMARK_PREFIX + id]),
  );
  // Word hides a bookmark whose name starts with an underscore.
  const id = existingId ?? `_${createId()}`;
  const bookmarking = new Delta();
  if (existingId === undefined) {
    const start = layout.getLineStart(targetLineIndex);
    const textLength = layout.getLineStart(targetLineIndex + 1) - 1 - start;
    bookmarking.retain(start).retain(Math.max(textLength, 1), { [BOOKMARK_PREFIX + id]: true });
  }
  return bookmarking.compose(new Delta().retain(index).insert(OBJECT_CHARACTER, { ...attributes, ref: id }));
}

/** Inserts a footnote's mark at `index`, which must not be within a note, and its body among the others. */
export function insertFootnote(layout: Layout, index: number, text: string): Delta {
  const { lines } = layout;
  const id = createId();
  const builder = new EditBuilder(layout);
  const style = lines.find(({ attributes }) => attributes.note !== undefined && attributes.style)?.attributes.style;
  const numbering = lines.flatMap(({ runs }) => runs).find(({ attributes }) => attributes?.footnote)?.attributes;
  const format = numbering?.noteFormat === undefined ? {} : { noteFormat: numbering.noteFormat };
  builder.addChange(index, { insert: OBJECT_CHARACTER, attributes: { footnote: id, ...format } });
  const attributes = style === undefined ? { note: id } : { note: id, style };
  const body = text.split("\n").flatMap((line) => [{ insert: line }, { insert: "\n", attributes }]);
  addNoteBodies(builder, layout, index, body);
  return builder.build();
}

/** Inserts the lines `bodies` before those of the notes whose marks are at or after `markIndex`. */
export function insertNoteBodies(layout: Layout, markIndex: number, bodies: readonly Op[]): Delta {
  const builder = new EditBuilder(layout);
  addNoteBodies(builder, layout, markIndex, bodies);
  return builder.build();
}

function addNoteBodies(builder: EditBuilder, layout: Layout, markIndex: number, bodies: readonly Op[]): void {
  const { lines } = layout;
  const laterNoteIds = new Set<unknown>();
  lines.forEach(({ runs }, lineIndex) => {
    let index = layout.getLineStart(lineIndex);
    for (const { insert, attributes } of runs) {
      if (index >= markIndex) laterNoteIds.add(getNoteId(attributes));
      index += (insert as string).length;
    }
  });
  let bodyIndex = lines.length;
  for (let lineIndex = lines.length - 1; lines[lineIndex]?.attributes.note !== undefined; lineIndex--) {
    const note = lines[lineIndex]!.attributes.note as string;
    if (layout.findNoteMark(note) === null ? bodyIndex === lines.length : laterNoteIds.has(note)) bodyIndex = lineIndex;
  }
  builder.insertLines(bodyIndex, bodies);
  if (bodyIndex === lines.length) builder.insertLines(bodyIndex, [{ insert: "\n", attributes: { note: END_NOTE_ID } }]);
}
