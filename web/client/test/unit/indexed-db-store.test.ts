import "fake-indexeddb/auto";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { expect, it, vi } from "vitest";
import type { StoredEdits } from "../../src/storage/edit-store.js";
import { IndexedDbStore } from "../../src/storage/indexed-db-store.js";

// Node.js 20 has no Web Locks. The editor's browser tests use the real ones.
const heldLockNames = new Set<string>();
vi.stubGlobal("navigator", {
  locks: {
    async request(name: string, _: LockOptions, callback: (lock: object | null) => Promise<void>) {
      if (heldLockNames.has(name)) return callback(null);
      heldLockNames.add(name);
      await callback({ name }).finally(() => heldLockNames.delete(name));
    },
  },
});

const EDITS: StoredEdits = {
  formatVersion: 1,
  user: "alice",
  clientId: "client",
  generation: 1,
  resumeToken: Uint8Array.of(1, 2),
  baseSeq: 5,
  firstClientSeq: 3,
  edits: [[{ insert: "A" }]],
  rejections: [],
};

it("hands a released record to exactly one claimant of the same user and document", async () => {
  const lock = await new IndexedDbStore().createRecord("alice", "deal");
  await lock.write(EDITS);
  const store = new IndexedDbStore();
  expect(await store.claimAbandonedRecords("alice", "deal")).toEqual([]);
  lock.release();
  await yieldToEventLoop();

  expect(await store.claimAbandonedRecords("bob", "deal")).toEqual([]);
  expect(await store.claimAbandonedRecords("alice", "dea")).toEqual([]);
  const claims = await Promise.all(
    [store, new IndexedDbStore()].map((tab) => tab.claimAbandonedRecords("alice", "deal")),
  );
  expect(claims.flat().map(({ edits }) => edits)).toEqual([EDITS]);

  const [claim] = claims.flat();
  await claim!.lock.write(null);
  claim!.lock.release();
  await yieldToEventLoop();
  expect(await store.claimAbandonedRecords("alice", "deal")).toEqual([]);
});
