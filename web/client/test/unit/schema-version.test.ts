import { expect, it } from "vitest";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { MemoryStore } from "../support/memory-store.js";

useFakeTimers();

it("stops on a newer schema with its unsaved text, which an updated client still offers", async () => {
  const cluster = new FakeCluster("\n");
  const store = new MemoryStore();
  const document = await cluster.openDocument({ store: store.openTab() });
  cluster.ignoresSubmissions = true;
  void document.submit(insertAt(0, "unsaved")).catch(() => {});
  cluster.getConnection(document).sendError("unsupported_schema", false);
  await advanceTime(50);
  expect([document.error?.code, document.getText()]).toEqual(["unsupported_schema", "unsaved\n"]);

  document.close();
  await advanceTime(1);
  const updated = await cluster.openDocument({ store: store.openTab() });
  expect(updated.getRejections()).toMatchObject([{ code: "unsupported_schema", text: "unsaved" }]);
});

it("refuses an attribute of schema version 2 at feature level 4, and keeps the other edits", async () => {
  const cluster = new FakeCluster("\n");
  cluster.featureLevel = 4;
  const document = await cluster.openDocument();
  const saved = document.submit(insertAt(0, "fee"));
  await expect(document.submit({ ops: [{ retain: 3, attributes: { highlight: "#ffff00" } }] })).rejects.toMatchObject({
    code: "schema_violation",
  });
  await advanceTime(50);
  expect(await saved).toBe(2);
});
