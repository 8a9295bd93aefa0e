import { Delta, type Attributes, type Op } from "./delta.js";
import { Edit, getOpLength, type RangeReader } from "./edit.js";
import { readEditedRange } from "./edited-range.js";
import { getAttributeScope } from "./schema.js";

/**
 * Rewrites an edit that deletes the final newline, or inserts after it, to act before that newline. The resulting
 * content is the same, except that a newline is appended if it would not end in one.
 *
 * `edit` must lie within the `length` code units of the content.
 */
export function preserveFinalNewline(edit: Edit, length: number, readBase: RangeReader): Edit {
  if (edit.index + edit.baseLength < length) return edit;
  const ops = edit.toOps();
  const consumerIndex = ops.findLastIndex((op) => op.insert === undefined);
  const consumer = ops[consumerIndex]!;
  const trailingInserts = ops.slice(consumerIndex + 1);
  if (consumer.delete === undefined && trailingInserts.length === 0) return edit;

  // First leave the final newline alone. If the edit retains it, insert a copy in its place.
  const finalAttributes = readBase(length - 1, length)[0]!.attributes;
  const rewritten = new Delta(ops.slice(0, consumerIndex));
  if (consumer.delete === undefined) {
    rewritten.retain(getOpLength(consumer) - 1, consumer.attributes);
    const copiedAttributes = Delta.AttributeMap.compose(finalAttributes, consumer.attributes, false);
    rewritten.insert("\n", omitDocumentAttributes(copiedAttributes));
  } else {
    rewritten.delete(consumer.delete - 1);
  }
  trailingInserts.forEach((op) => rewritten.push(op));
  const withExtraNewline = Edit.fromOps(rewritten.chop().ops);

  // That yields the requested content plus the final newline. If the requested content ends in a newline of its own,
  // remove that one and move its attributes to the final newline.
  const requestedLength = length + edit.lengthChange;
  const [lastRun] = readEditedRange(edit, readBase, Math.max(requestedLength - 1, 0), requestedLength);
  const endsInNewline = lastRun?.insert === "\n";
  if (!endsInNewline && consumer.delete !== undefined) return withExtraNewline;
  const removedLength = endsInNewline ? 1 : 0;
  const correction = new Delta()
    .retain(requestedLength - removedLength)
    .delete(removedLength)
    .retain(1, getAttributeChanges(finalAttributes, endsInNewline ? lastRun : undefined));
  return withExtraNewline.compose(Edit.fromOps(correction.chop().ops));
}

function getAttributeChanges(current: Attributes | undefined, expectedRun: Op | undefined): Attributes | undefined {
  const changes = Object.entries(Delta.AttributeMap.diff(current, expectedRun?.attributes) ?? {});
  // Replacing the last line keeps what describes the whole document.
  return toAttributes(changes.filter(([key, value]) => value !== null || getAttributeScope(key) !== "document"));
}

export function omitDocumentAttributes(attributes: Attributes | undefined): Attributes | undefined {
  return toAttributes(Object.entries(attributes ?? {}).filter(([key]) => getAttributeScope(key) !== "document"));
}

function toAttributes(entries: [string, unknown][]): Attributes | undefined {
  return entries.length === 0 ? undefined : Object.fromEntries(entries);
}
