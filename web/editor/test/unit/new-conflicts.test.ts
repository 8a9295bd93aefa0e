import type { LatticeDocument } from "@lattice-docs/client";
import { expect, it } from "vitest";
import { watchNewConflicts } from "../../src/conflicts/new-conflicts.js";

it("reports a new conflict, and neither a changed nor a resolved one", () => {
  let conflictCount = 0;
  const listeners: (() => void)[] = [];
  const liveDocument = {
    on: (_name: string, listener: () => void) => listeners.push(listener),
    getConflicts: () => Array<null>(conflictCount),
  };
  const reportedCounts: number[] = [];
  watchNewConflicts(liveDocument as unknown as LatticeDocument, () => reportedCounts.push(conflictCount));

  for (conflictCount of [1, 1, 2, 0, 1]) listeners[0]!();

  expect(reportedCounts).toEqual([1, 2, 1]);
});
