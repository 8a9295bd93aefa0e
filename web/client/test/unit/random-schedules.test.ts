import { expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import type { LatticeDocument } from "../../src/types.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

const STEP_COUNT = 300;
const SEEDS = Array.from({ length: 30 }, (_, index) => index + 1);

function injectFault(cluster: FakeCluster, random: RandomEdits): void {
  if (cluster.connections.size === 0) return;
  const connection = random.drawItem([...cluster.connections]);
  random.drawItem([
    () => connection.disconnect(),
    () => connection.sendMove(),
    () => (connection.dropsOutput = true),
    () => {
      connection.holdsInput = true;
      setTimeout(() => connection.releaseInput(), random.drawInteger(3000));
    },
    () => {
      cluster.log.discardBridges();
      connection.sendReset();
    },
  ])();
}

it.each(SEEDS)("keeps every copy and its change events equal to the log under faults, with seed %i", async (seed) => {
  const random = new RandomEdits(TEST_SEED + seed);
  const cluster = new FakeCluster("The buyer\nshall pay.\n", seed);
  cluster.latencyMillis = 1 + random.drawInteger(60);
  cluster.prefersSnapshots = seed % 3 === 0;
  cluster.log.shouldReject = () => random.drawInteger(50) === 0;
  const editors = [];
  for (const user of ["alice", "alice", "bob"]) {
    const document = await cluster.openDocument({ user });
    const editor = { document, screen: document.getContents() };
    document.on("change", ({ delta }) => (editor.screen = editor.screen.compose(delta)));
    editors.push(editor);
  }
  for (let step = 0; step < STEP_COUNT; step++) {
    const editor = random.drawItem(editors);
    const { document } = editor;
    const action = random.drawInteger(20);
    if (action === 0) {
      injectFault(cluster, random);
    } else if (action < 4) {
      const delta = action === 1 ? document.redo() : document.undo();
      if (delta !== null) editor.screen = editor.screen.compose(delta);
    } else {
      const delta = random.drawEdit(document.getText());
      void document.submit(delta);
      editor.screen = editor.screen.compose(delta);
    }
    await advanceTime(random.drawInteger(40));
    expect(document.getContents()).toEqual(editor.screen);
  }
  await advanceTime(20_000);
  for (const { document, screen } of editors) {
    expect([document.error, document.status]).toEqual([null, "saved"]);
    expect([document.getContents(), screen]).toEqual([cluster.log.getContent(), cluster.log.getContent()]);
  }
});

it.each(SEEDS)("saves every stored keystroke exactly once while tabs crash, with seed %i", async (seed) => {
  const random = new RandomEdits(TEST_SEED + seed);
  const cluster = new FakeCluster("\n", seed);
  const sharedStore = new MemoryStore();
  const openTab = async (): Promise<{ store: MemoryStore; document: LatticeDocument }> => {
    const store = sharedStore.openTab();
    return { store, document: await cluster.openDocument({ store }) };
  };
  const tabs = [await openTab(), await openTab()];
  const storedKeys: string[] = [];
  for (let step = 0; step < STEP_COUNT; step++) {
    const tabIndex = random.drawInteger(tabs.length);
    const { store, document } = tabs[tabIndex]!;
    const action = random.drawInteger(25);
    if (action === 0) {
      store.crashTab();
      document.close();
      tabs[tabIndex] = await openTab();
    } else if (action === 1) {
      store.writeMode = "stalled";
    } else if (action < 5) {
      injectFault(cluster, random);
    } else {
      const key = String.fromCharCode(0x4e00 + step);
      void document.submit(insertAt(random.drawInteger(document.getLength()), key));
      if (store.writeMode === "normal") storedKeys.push(key);
    }
    await advanceTime(1 + random.drawInteger(40));
  }
  tabs.push(await openTab());
  await advanceTime(20_000);
  const savedKeys = Array.from(cluster.log.getText());
  expect(new Set(savedKeys).size).toBe(savedKeys.length);
  expect(savedKeys).toEqual(expect.arrayContaining(storedKeys));
  for (const { document } of tabs) expect([document.error, document.getText()]).toEqual([null, cluster.log.getText()]);
});
