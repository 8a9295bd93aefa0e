import { Edit } from "../delta/edit.js";
import type { Rejection } from "../types.js";

export function createRejection(code: string, message: string, edits: readonly Edit[]): Rejection {
  const passages = [""];
  for (const op of Edit.composeAll(edits).ops) {
    if (op.insert !== undefined) passages.push(passages.pop()! + (op.insert as string));
    else if (op.retain !== undefined) passages.push("");
  }
  const text = passages.filter((passage) => passage !== "").join("\n");
  return { code, message, deltas: edits.map((edit) => edit.toDelta()), text };
}
