import type { Op } from "../delta/delta.js";
import { createRun } from "../delta/runs.js";
import { getAttributeScope } from "../delta/schema.js";
import type { Layout } from "./layout.js";
import { BOOKMARK_PREFIX, getNoteId } from "./lines.js";
import { isSuggestedDeletion } from "../suggestions/marks.js";

const ID_CHARACTERS = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_";
const ID_LENGTH = 8;

/** Returns a random ID of 48 bits, for a bookmark, a note, or a table, row or column. */
export function createId(): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(ID_LENGTH)), (byte) => ID_CHARACTERS[byte & 63]).join("");
}

/**
 * Prepares copied inserts for the document of `layout`. Tables and notes that it already has get new IDs. Bookmarks that it
 * has are dropped, so that references keep their target, and so is `template`. A note's mark without its body keeps its ID.
 */
export function renewIds(ops: readonly Op[], layout: Layout): Op[] {
  const usedIds = new Set<string>();
  for (const { runs, attributes } of layout.lines) {
    usedIds.add(`table ${(attributes.cell as string | undefined)?.split("/", 1)[0]}`);
    for (const run of runs) usedIds.add(`note ${getNoteId(run.attributes)}`);
    usedIds.add(`note ${attributes.note as string | undefined}`);
  }
  const copiedBodyIds = new Set(ops.map(({ attributes }) => attributes?.note));
  const newIds = new Map<string, string>();
  const renewId = (kind: string, id: string) => {
    const key = `${kind} ${id}`;
    if (!newIds.has(key)) newIds.set(key, usedIds.has(key) ? createId() : id);
    return newIds.get(key)!;
  };
  return ops.map(({ insert, attributes = {} }) => {
    const entries = Object.entries(attributes).flatMap(([key, value]): [string, unknown][] => {
      if (key === "cell") return [[key, (value as string).replace(/^[^/]+/, (id) => renewId("table", id))]];
      if (["note", "footnote", "endnote"].includes(key) && copiedBodyIds.has(value)) {
        return [[key, renewId("note", value as string)]];
      }
      const isDuplicate = key.startsWith(BOOKMARK_PREFIX) && hasLastingBookmark(layout, key);
      return isDuplicate || getAttributeScope(key) === "document" ? [] : [[key, value]];
    });
    return createRun(insert as string, entries.length === 0 ? undefined : Object.fromEntries(entries));
  });
}

/** A suggested move leaves its bookmark on the deleted text, and needs it on the inserted text too. */
function hasLastingBookmark(layout: Layout, key: string): boolean {
  const line = layout.lines[layout.findBookmark(key.slice(BOOKMARK_PREFIX.length)) ?? -1];
  return (
    line !== undefined &&
    [...line.runs, line].some(({ attributes }) => attributes?.[key] && !isSuggestedDeletion(attributes))
  );
}
