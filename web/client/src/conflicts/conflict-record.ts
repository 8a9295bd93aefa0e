import type { Delta } from "../delta/delta.js";
import type { Edit } from "../delta/edit.js";

/** A conflict as the detector reports it and the server stores it. */
export interface ConflictRecord {
  readonly id: string;
  start: number;
  end: number;
  readonly wordings: readonly { readonly user: string; readonly content: Delta }[];
}

/** Returns a random integer from 1 to 2^53, in decimal. */
export function createConflictId(): string {
  return String((crypto.getRandomValues(new BigUint64Array(1))[0]! >> 11n) + 1n);
}

/** Moves the passage past `edit`, as the server does. Text that is inserted at either of its ends stays outside it. */
export function transformConflict(conflict: ConflictRecord, edit: Edit): void {
  conflict.end = edit.transformPosition(conflict.end, true);
  conflict.start = Math.min(edit.transformPosition(conflict.start, false), conflict.end);
}
