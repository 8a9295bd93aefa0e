import { Delta } from "./delta.js";

/**
 * Transforms a logged entry and a concurrent, submitted edit past each other. The entry's attributes win. At one
 * index its insert comes first, unless the edit is a continuation.
 */
export function transformDeltas(
  logged: Delta,
  submitted: Delta,
  isContinuation: boolean,
): [logged: Delta, submitted: Delta] {
  // quill-delta has one priority for inserts and attributes, so a continuation first loses its conflicting attributes.
  const edit = isContinuation ? getFormatChanges(logged).transform(submitted, true) : submitted;
  return [edit.transform(logged, isContinuation), logged.transform(edit, !isContinuation)];
}

/** Returns `delta` without its inserts and deletes. */
function getFormatChanges(delta: Delta): Delta {
  const formatChanges = new Delta();
  for (const op of delta.ops) {
    if (op.insert === undefined) formatChanges.retain(Delta.Op.length(op), op.attributes);
  }
  return formatChanges;
}
