import { expect, it, onTestFinished, vi } from "vitest";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

it("finishes an upload on one connection while entries arrive faster than the copy applies them", async () => {
  const cluster = new FakeCluster("\n");
  cluster.sendsChecksums = false;
  const document = await cluster.openDocument({ urls: ["http://gateway-1.test"] });
  const connection = cluster.getConnection(document);
  // Each slice of the backlog ends after 16 steps, and the next follows 500 ms later.
  const readFakeTime = performance.now.bind(performance);
  let busyMillis = 0;
  const clockSpy = vi.spyOn(performance, "now").mockImplementation(() => readFakeTime() + busyMillis);
  onTestFinished(() => clockSpy.mockRestore());
  document.on("change", () => busyMillis++);
  cluster.scheduleTask = (task) => void setTimeout(task, 500);
  const text = "x".repeat(100_000);

  void document.submit(insertAt(0, text));
  for (let count = 0; count < 1000; count++) cluster.appendRemoteEdit(insertAt(0, "k"));
  await advanceTime(5000);

  expect([cluster.log.seq, document.seq < 1000]).toEqual([1002, true]);
  await advanceTime(120_000);
  expect([document.status, document.getText()]).toEqual(["saved", `${"k".repeat(1000)}${text}\n`]);
  expect(connection.isClosed).toBe(false);
});
