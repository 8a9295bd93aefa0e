import { expect, it } from "vitest";
import { TEST_SEED } from "../../../test-support/seed.js";
import { parseEdit } from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { RandomEdits } from "../support/random-edits.js";

useFakeTimers();

/** Returns the caret after a copy has missed the edits of `appendEdits`, and has been offered a snapshot. */
async function reconnectFarBehind(cluster: FakeCluster, caretIndex: number, appendEdits: () => void): Promise<number> {
  cluster.prefersSnapshots = true;
  const document = await cluster.openDocument();
  let screen = document.getContents();
  document.setSelection(caretIndex);
  document.on("change", ({ delta }) => {
    screen = screen.compose(delta);
    caretIndex = delta.transformPosition(caretIndex);
  });
  document.disconnect();
  appendEdits();
  document.reconnect();
  await advanceTime(300);
  expect(screen).toEqual(cluster.log.getContent());
  document.close();
  return caretIndex;
}

it.for([
  { before: "one\ntwo^\nthree\n", change: "[|zero\n]one", after: "zero\none\ntwo^\nthree\n" },
  { before: "Pay 500 within thirty ^days.\n", change: "[500|9]", after: "Pay 9 within thirty ^days.\n" },
  { before: "^Price: 500\n", change: "[500|9]", after: "^Price: 9\n" },
  { before: "The fee is 5^00 per year.\n", change: "[500|]", after: "The fee is ^ per year.\n", needsEntries: true },
  {
    before: "Fee^s\nThe Buyer pays them.\n",
    change: "[|Taxes\n]The",
    after: "Fee^s\nTaxes\nThe Buyer pays them.\n",
    needsEntries: true,
  },
  {
    before: "Intentionally ^omitted.\nIntentionally omitted.\n",
    change: "[|Intentionally omitted.\n]",
    after: "Intentionally omitted.\nIntentionally ^omitted.\nIntentionally omitted.\n",
    needsEntries: true,
  },
])("keeps the caret of $before after a missed $change", async ({ before, change, after, needsEntries }) => {
  const cluster = new FakeCluster(before.replace("^", ""));
  const caretIndex = await reconnectFarBehind(cluster, before.indexOf("^"), () =>
    cluster.appendRemoteEdit(parseEdit(cluster.log.getText(), change)),
  );
  expect([cluster.log.getText(), caretIndex]).toEqual([after.replace("^", ""), after.indexOf("^")]);
  expect([cluster.snapshotCount, cluster.connectionCount]).toEqual([2, needsEntries ? 3 : 2]);
});

it("takes most snapshots after random edits, and keeps the caret in the line that the entries would", async () => {
  const random = new RandomEdits(TEST_SEED + 1);
  const words = "the Seller Buyer shall not pay deliver goods within 30 days of notice 😀".split(" ");
  const drawLine = () => Array.from({ length: random.drawInteger(30) }, () => random.drawItem(words)).join(" ");
  let acceptedCount = 0;
  for (let caseIndex = 0; caseIndex < 300; caseIndex++) {
    const text = `${Array.from({ length: 20 }, drawLine).join("\n")}\n`;
    const cluster = new FakeCluster(text);
    let expectedIndex = random.drawItem([...text.matchAll(/./gsu)]).index;
    const caretIndex = await reconnectFarBehind(cluster, expectedIndex, () => {
      for (let editCount = 0; editCount < 20; editCount++) {
        const edit = random.drawEdit(cluster.log.getText(), 12);
        expectedIndex = edit.transformPosition(expectedIndex);
        cluster.appendRemoteEdit(edit);
      }
    });
    expect(cluster.log.getText().substring(caretIndex, expectedIndex), `caseIndex=${caseIndex}`).not.toContain("\n");
    if (cluster.connectionCount === 2 && cluster.snapshotCount === 2) acceptedCount++;
  }
  expect(acceptedCount).toBeGreaterThan(200);
});

it("is not saved until it has the entries that it missed", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument();
  document.disconnect();
  cluster.appendRemoteEdit(insertAt(0, "new"));
  const reports: string[][] = [];
  document.on("status", (status) => reports.push([status, document.getText()]));
  document.reconnect();
  await advanceTime(100);
  expect(reports).toEqual([["saved", "new\n"]]);
});
