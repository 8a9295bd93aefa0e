import type { LatticeDocument } from "@lattice-docs/client";
import { expect, it } from "vitest";
import { watchNewConflicts } from "../../src/conflicts/new-conflicts.js";

it("reports this user's new conflict, and not a changed, a resolved or another user's one", () => {
  let conflictCount = 0;
  const listeners: (() => void)[] = [];
  const liveDocument = {
    on: (_name: string, listener: () => void) => listeners.push(listener),
    user: "alice",
    getConflicts: () => [{ users: ["bob"] }, ...Array<object>(conflictCount).fill({ users: ["alice", "bob"] })],
  };
  const reportedCounts: number[] = [];
  watchNewConflicts(liveDocument as unknown as LatticeDocument, () => reportedCounts.push(conflictCount));

  for (conflictCount of [0, 1, 1, 2, 0, 1]) listeners[0]!();

  expect(reportedCounts).toEqual([1, 2, 1]);
});
