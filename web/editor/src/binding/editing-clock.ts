declare global {
  /** A browser test sets this, and thereby stops or advances the editing clock. */
  var latticeEditingTimeMillis: number | undefined;
}

/** The clock that decides which edits are concurrent or form one undo step. No timeout depends on it. */
export function getEditingTimeMillis(): number {
  return globalThis.latticeEditingTimeMillis ?? performance.now();
}
