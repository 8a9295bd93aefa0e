import { expect, test } from "vitest";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { advanceTime, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { writeUint32 } from "../support/server-encoding.js";

/** What a gateway announces for an idle document if it cannot cap TCP's backoff, which its `FanOutTest` checks. */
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

test("saves every key on one connection at a round trip of 8 s", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument({ urls: ["http://gateway-1.test"] });
  cluster.latencyMillis = 4000;
  // The fake's handshake takes only one way.
  const openSocket = cluster.openSocket.bind(cluster);
  cluster.openSocket = (url, listener) =>
    openSocket(url, {
      handleOpen: () => void setTimeout(() => listener.handleOpen(), cluster.latencyMillis),
      handleFrame: (frame) => listener.handleFrame(frame),
      handleClose: (reason) => listener.handleClose(reason),
    });
  void document.submit(insertAt(0, "a"));
  await advanceTime(90_000);
  expect(document.status).toBe("saved");
  const connection = cluster.getConnection(document);

  void document.submit(insertAt(1, "b"));
  await advanceTime(8100);

  expect([document.status, cluster.log.getText(), connection.isClosed]).toEqual(["saved", "ab\n", false]);
});

test.for([
  { handshakeMillis: 9000, roundTripMillis: 3000, timeoutMillis: undefined },
  { handshakeMillis: 23_000, roundTripMillis: 7600, timeoutMillis: 240_000 },
])("opens a document over a handshake of $handshakeMillis ms", async (link) => {
  const cluster = new FakeCluster("\n");
  cluster.latencyMillis = link.roundTripMillis / 2;
  const openSocket = cluster.openSocket.bind(cluster);
  cluster.openSocket = (url, listener) =>
    openSocket(url, {
      handleOpen: () => void setTimeout(() => listener.handleOpen(), link.handshakeMillis - cluster.latencyMillis),
      handleFrame: (frame) => listener.handleFrame(frame),
      handleClose: (reason) => listener.handleClose(reason),
    });
  const client = cluster.createClient({ urls: ["http://gateway-1.test"], timeoutMillis: link.timeoutMillis });
  const outcome = client.openDocument("contract").then(({ status }) => status, String);

  await advanceTime(240_000);

  expect(await outcome).toBe("saved");
});
