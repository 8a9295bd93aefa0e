import type { LatticeDocument } from "@lattice-docs/client";

/** Calls `listener` whenever the number of this user's open conflicts grows. Returns a function that removes it. */
export function watchNewConflicts(liveDocument: LatticeDocument, listener: () => void): () => void {
  let previousCount = 0;
  return liveDocument.on("conflicts", () => {
    const count = liveDocument.getConflicts().filter(({ users }) => users.includes(liveDocument.user)).length;
    if (count > previousCount) listener();
    previousCount = count;
  });
}
