import { expect, test } from "vitest";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { writeUint32 } from "../support/server-encoding.js";

/** What a gateway announces for an idle document, which its `FanOutTest` checks. */
const IDLE_INTERVAL_MILLIS = 1800;

useFakeTimers();

// Each partition ends just after a TCP retransmission, and the next one is over 2 s away.
test.for([1800, 3350])(
  "an idle reader is current within 2 s of the end of a partition of %i ms",
  async (partitionMillis) => {
    const cluster = new FakeCluster("\n");
    const document = await cluster.openDocument();
    const connection = cluster.getConnection(document);
    const idleHeartbeat = new ByteWriter()
      .writeVarint(cluster.log.seq)
      .writeVarint(IDLE_INTERVAL_MILLIS)
      .writeBoolean(false);
    connection.sendMessage(19, writeUint32(idleHeartbeat, 0));

    connection.dropsOutput = true;
    cluster.isReachable = () => false;
    cluster.appendRemoteEdit(insertAt(0, "R"));
    await advanceTime(partitionMillis);
    cluster.isReachable = () => true;
    await advanceTime(2000);

    expect(document.getText()).toBe("R\n");
  },
);
