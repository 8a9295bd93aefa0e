import { canonicalizeDelta } from "../delta/canonical-form.js";
import type { DeltaLike } from "../delta/delta.js";
import { Edit } from "../delta/edit.js";
import type { Rejection } from "../types.js";

export function createRejection(
  { code, message }: Pick<Rejection, "code" | "message">,
  edits: readonly Edit[],
): Rejection {
  const deltas = edits.map((edit) => edit.toDelta());
  return { code, message, deltas, text: getInsertedText(deltas) };
}

/** Returns the text that consecutive `deltas` add, with a newline between separate passages. */
export function getInsertedText(deltas: readonly DeltaLike[]): string {
  const passages = [""];
  for (const op of Edit.composeAll(deltas.map((delta) => Edit.fromOps(canonicalizeDelta(delta)))).ops) {
    if (op.insert !== undefined) passages.push(passages.pop()! + (op.insert as string));
    else if (op.retain !== undefined) passages.push("");
  }
  return passages.filter((passage) => passage !== "").join("\n");
}
