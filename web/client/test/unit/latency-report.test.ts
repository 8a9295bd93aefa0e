import { expect, it } from "vitest";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

/** Types once, and twice more while the age rule holds edits back. The gateway is stalled for the first 400 ms. */
async function typeDuringStall(): Promise<FakeCluster> {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument();
  const [connection] = cluster.connections;
  connection!.holdsInput = true;
  for (const delayMillis of [300, 50, 50]) {
    void document.submit(insertAt(0, "a"));
    await advanceTime(delayMillis);
  }
  connection!.releaseInput();
  await advanceTime(30_000);
  return cluster;
}

it("reports each keystroke of a composed edit, at the latest with the next ping", async () => {
  const [first, second, ...others] = (await typeDuringStall()).latencyReports;

  expect(others).toEqual([]);
  expect(first!.keystrokeMicros).toEqual([first!.roundTripMicros]);
  const acknowledgedAtMicros = first!.roundTripMicros + second!.roundTripMicros;
  expect(second).toMatchObject({
    clientSeq: 2,
    keystrokeMicros: [acknowledgedAtMicros - 300_000, acknowledgedAtMicros - 350_000],
  });
});
