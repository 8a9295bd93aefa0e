import "fake-indexeddb/auto";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { openDB } from "idb";
import { beforeEach, expect, it, onTestFinished, vi } from "vitest";
import type { StoredEdits } from "../../src/storage/edit-store.js";
import { IndexedDbStore } from "../../src/storage/indexed-db-store.js";
import { UnloadRecord } from "../../src/storage/unload-records.js";
import { advanceTime, FakeCluster, insertAt } from "../support/fake-cluster.js";

// Node.js 20 has no Web Locks. The editor's browser tests use the real ones.
const heldLockNames = new Set<string>();
const pendingLocks: { name: string }[] = [];
vi.stubGlobal("navigator", {
  locks: {
    query: () => Promise.resolve({ pending: pendingLocks }),
    async request(name: string, _: LockOptions, callback: (lock: object | null) => Promise<void>) {
      if (heldLockNames.has(name)) return callback(null);
      heldLockNames.add(name);
      await callback({ name }).finally(() => heldLockNames.delete(name));
    },
  },
});

class FakeStorage {
  getItem(name: string): unknown {
    return Reflect.get(this, name) ?? null;
  }

  setItem(name: string, value: string): void {
    Reflect.set(this, name, value);
  }

  removeItem(name: string): void {
    Reflect.deleteProperty(this, name);
  }
}
beforeEach(() => void vi.stubGlobal("localStorage", new FakeStorage()));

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

it("has each key in localStorage before its task ends, without an unload event", async () => {
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "performance"] });
  onTestFinished(() => void vi.useRealTimers());
  const document = await new FakeCluster("\n").openDocument({ store: new IndexedDbStore("keys") });
  document.disconnect();
  for (const [index, expected] of ["x", "xx"].entries()) {
    document.submit(insertAt(index, "x")).catch(() => undefined);
    await new Promise((resolve) => process.nextTick(resolve));
    expect(Object.values(localStorage)).toEqual([expect.stringContaining(`"insert":"${expected}"`)]);
    await advanceTime(100);
  }
  document.close();
});

it.for([1, 3])("recovers the later of revision 2 in IndexedDB and %i in localStorage", async (revision) => {
  const store = new IndexedDbStore(`revision-${revision}`);
  const lock = await store.createRecord("alice", "deal");
  await lock.write({ ...EDITS, revision: 2 });
  lock.writeSync!({ ...EDITS, revision });
  lock.release();
  await yieldToEventLoop();

  const claims = await store.claimAbandonedRecords("alice", "deal");
  expect(claims.map(({ edits }) => edits.revision)).toEqual([Math.max(revision, 2)]);
});

it.for([true, false])(
  "ignores an item in localStorage only if it precedesDeletion=%s of its record",
  async (precedesDeletion) => {
    const store = new IndexedDbStore(`deletion-${precedesDeletion}`);
    const lock = await store.createRecord("alice", "deal");
    // A crash loses the removal of the item.
    const removal = vi.spyOn(FakeStorage.prototype, "removeItem").mockReturnValue();
    await lock.write({ ...EDITS, revision: 1 });
    if (precedesDeletion) lock.writeSync!({ ...EDITS, revision: 2 });
    const deletion = lock.write(null);
    if (!precedesDeletion) lock.writeSync!({ ...EDITS, revision: 2 });
    await deletion;
    removal.mockRestore();
    lock.release();
    await yieldToEventLoop();

    expect(await store.claimAbandonedRecords("alice", "deal")).toHaveLength(precedesDeletion ? 0 : 1);
    expect(await store.hasRecords("deal")).toBe(!precedesDeletion);
  },
);

it("leaves the item of a tab that still waits for its lock", async () => {
  const name = JSON.stringify(["waiting", "alice", "deal", "record"]);
  new UnloadRecord(name).writeEdits(EDITS);
  pendingLocks.push({ name });
  expect(await new IndexedDbStore("waiting").claimAbandonedRecords("alice", "deal")).toEqual([]);
});

it("keeps an item that becomes visible during the recovery of its earlier revision", async () => {
  const item = new UnloadRecord(JSON.stringify(["late", "alice", "deal", "record"]));
  const store = new IndexedDbStore("late");
  item.writeEdits({ ...EDITS, revision: 1 });
  const [claim] = await store.claimAbandonedRecords("alice", "deal");
  item.writeEdits({ ...EDITS, revision: 2 });
  await claim!.lock.write(null);
  claim!.lock.release();
  await yieldToEventLoop();

  expect(await store.claimAbandonedRecords("alice", "deal")).toMatchObject([{ edits: { revision: 2 } }]);
});

it.for([false, true])(
  "ignores the first item of a deleted record after a crash, with isRecovered=%s",
  async (isRecovered) => {
    const store = new IndexedDbStore(`first-item-${isRecovered}`);
    let lock = await store.createRecord("alice", "deal");
    lock.writeSync!({ ...EDITS, revision: 1 });
    const itemsOnDisk = Object.entries<string>(localStorage);
    await lock.write({ ...EDITS, revision: 2 });
    if (isRecovered) {
      lock.release();
      await yieldToEventLoop();
      ({ lock } = (await store.claimAbandonedRecords("alice", "deal"))[0]!);
    }
    await lock.write(null);
    lock.release();
    await yieldToEventLoop();
    for (const [name, value] of itemsOnDisk) localStorage.setItem(name, value);

    expect(await store.claimAbandonedRecords("alice", "deal")).toEqual([]);
  },
);

it("keeps the tombstone of a record for a day, and for as long as its item exists", async () => {
  vi.useFakeTimers({ toFake: ["Date"] });
  onTestFinished(() => void vi.useRealTimers());
  const lock = await new IndexedDbStore("tombstone").createRecord("alice", "deal");
  lock.writeSync!({ ...EDITS, revision: 1 });
  const itemsOnDisk = Object.entries<string>(localStorage);
  await lock.write(null);
  lock.release();
  await yieldToEventLoop();
  const countKeysAfterScan = async () => {
    expect(await new IndexedDbStore("tombstone").claimAbandonedRecords("alice", "deal")).toEqual([]);
    return (await openDB("tombstone")).count("unsavedEdits");
  };

  expect(await countKeysAfterScan()).toBe(1);
  vi.advanceTimersByTime(25 * 3_600_000);
  for (const [name, value] of itemsOnDisk) localStorage.setItem(name, value);
  expect([await countKeysAfterScan(), await countKeysAfterScan()]).toEqual([1, 0]);
});
