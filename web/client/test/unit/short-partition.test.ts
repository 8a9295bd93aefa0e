import { expect, test } from "vitest";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { writeUint32 } from "../support/server-encoding.js";

useFakeTimers();

// The reader waits for its silence timeout of 5.5 s.
test.fails("an idle reader is current within 2 s of the end of a partition", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument();
  const connection = cluster.getConnection(document);
  const idleHeartbeat = new ByteWriter().writeVarint(cluster.log.seq).writeVarint(4000).writeBoolean(false);
  connection.sendMessage(19, writeUint32(idleHeartbeat, 0));

  // TCP retransmits after about 3.3 s and 6.6 s, so this connection delivers nothing more during the test.
  connection.dropsOutput = true;
  cluster.appendRemoteEdit(insertAt(0, "R"));
  const partitionMillis = 3350;
  await advanceTime(partitionMillis + 2000);

  expect(document.getText()).toBe("R\n");
});
