import type { LatticeDocument } from "@lattice-docs/client";

/** Calls `listener` whenever the number of open conflicts grows. Returns a function that removes it. */
export function watchNewConflicts(liveDocument: LatticeDocument, listener: () => void): () => void {
  let previousCount = 0;
  return liveDocument.on("conflicts", () => {
    const count = liveDocument.getConflicts().length;
    if (count > previousCount) listener();
    previousCount = count;
  });
}
