import { expect, it, onTestFinished, vi } from "vitest";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { advanceTime, createToken, FakeCluster, insertAt, useFakeTimers } from "../support/fake-cluster.js";
import { FakeConnection } from "../support/fake-gateway.js";

useFakeTimers();

it("stays offline while the token function returns invalid tokens, and then saves", async () => {
  const cluster = new FakeCluster("\n");
  const document = await cluster.openDocument({ token: () => Promise.resolve(createToken({ user: "alice" })) });
  cluster.openError = { code: "invalid_token", isRetryable: false };
  document.disconnect();
  void document.submit(insertAt(0, "A"));
  document.reconnect();
  await advanceTime(5000);
  expect([document.status, document.connectionError?.code]).toEqual(["offline", "invalid_token"]);
  cluster.openError = null;
  await advanceTime(5000);
  expect([document.status, cluster.log.getText()]).toEqual(["saved", "A\n"]);
});

it.for([false, true])(
  "saves or rejects each key of a typist who becomes a viewer, with isOffline=%s",
  async (isOffline) => {
    const cluster = new FakeCluster("\n");
    cluster.latencyMillis = 100;
    let role = "editor";
    const token = () => Promise.resolve(createToken({ user: "alice", role, expiresAtMillis: Date.now() + 10_000 }));
    const document = await cluster.openDocument({ token });
    role = "viewer";
    if (isOffline) cluster.getConnection(document).disconnect();
    let typed = "";
    while (document.role === "editor") {
      const key = String(typed.length % 10);
      void document.submit(insertAt(typed.length, key));
      typed += key;
      await advanceTime(50);
    }
    await advanceTime(15_000);
    const savedText = cluster.log.getText().trim();
    expect(document.getRejections()).toMatchObject([{ code: "forbidden", text: typed.slice(savedText.length) }]);
    cluster.appendRemoteEdit(insertAt(0, "R"));
    await advanceTime(1000);
    expect([document.status, document.getText()]).toEqual(["saved", `R${savedText}\n`]);

    role = "editor";
    await advanceTime(10_000);
    void document.submit(insertAt(0, "A"));
    await advanceTime(1000);
    expect(cluster.log.getText()).toBe(`AR${savedText}\n`);
  },
);

it("never saves an edit that it has rejected, although a paused gateway forwards it later", async () => {
  const cluster = new FakeCluster("\n");
  let role = "editor";
  const document = await cluster.openDocument({ token: () => Promise.resolve(createToken({ user: "alice", role })) });
  const paused = cluster.getConnection(document);
  paused.holdsInput = paused.dropsOutput = true;
  role = "viewer";
  void document.submit(insertAt(0, "A"));
  await advanceTime(20_000);
  expect(document.getRejections()).toMatchObject([{ code: "forbidden", text: "A" }]);

  paused.releaseInput();

  expect(cluster.log.getText()).toBe("\n");
});

it("saves a key once if the role returns before the connection of the new client ID opens", async () => {
  const cluster = new FakeCluster("\n");
  let role = "editor";
  const token = () => {
    // Only the connection that has asked for this token gets through.
    if (role === "viewer") cluster.isReachable = () => false;
    return Promise.resolve(createToken({ user: "alice", role, expiresAtMillis: Date.now() + 10_000 }));
  };
  const document = await cluster.openDocument({ token });
  document.disconnect();
  void document.submit(insertAt(0, "A"));
  role = "viewer";
  document.reconnect();
  await advanceTime(1000);
  expect(document.getRejections()).toHaveLength(1);

  role = "editor";
  document.on("role", () => queueMicrotask(() => void document.submit(insertAt(0, "B"))));
  await advanceTime(6000);
  cluster.isReachable = () => true;
  await advanceTime(10_000);

  expect([document.status, cluster.log.getText()]).toEqual(["saved", "B\n"]);
});

it("resumes with a resume token that the gateway has renewed", async () => {
  const cluster = new FakeCluster("\n");
  const connection = cluster.getConnection(await cluster.openDocument());
  const sendSpy = vi.spyOn(FakeConnection.prototype, "send");
  onTestFinished(() => sendSpy.mockRestore());
  connection.sendMessage(33, new ByteWriter().writeString("1-renewed"));
  connection.disconnect();
  await advanceTime(1000);
  expect(new TextDecoder().decode(sendSpy.mock.calls[0]![0])).toContain("1-renewed");
});
