import { expect, it } from "vitest";
import { applyChange, parseEdit } from "../support/conflict-pairs.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

it.for([
  { remoteChange: "[250|300]", expectedCount: 9 },
  { remoteChange: "[Title|Heading]", expectedCount: 8 },
])("with eight pending carriers, $remoteChange leaves $expectedCount", async ({ remoteChange, expectedCount }) => {
  const cluster = new FakeCluster(`Title\n${"word ".repeat(100)}\nPay 250.\n`);
  cluster.featureLevel = 4;
  const alice = await cluster.openDocument();
  cluster.ignoresSubmissions = true;
  for (let count = 0; count < 12; count++) {
    applyChange(alice, "[|x]Pay");
    await advanceTime(2500);
    cluster.appendRemoteEdit(insertAt(0, "y"));
    await advanceTime(1000);
  }
  applyChange(alice, "[250|500]");
  await advanceTime(2500);

  cluster.appendRemoteEdit(parseEdit(cluster.log.getText(), remoteChange));
  await advanceTime(2500);
  cluster.ignoresSubmissions = false;
  await advanceTime(60_000);

  const carrierSeqs = cluster.submissions.filter(({ originals }) => originals).map(({ clientSeq }) => clientSeq);
  expect([alice.status, new Set(carrierSeqs).size]).toEqual(["saved", expectedCount]);
});
