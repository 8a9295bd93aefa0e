import { expect, it } from "vitest";
import { Delta } from "../../src/delta/delta.js";
import { ByteWriter } from "../../src/protocol/byte-writer.js";
import { advanceTime, FakeCluster, insertAt, recordEvents, useFakeTimers } from "../support/fake-cluster.js";

useFakeTimers();

async function openTwoUsers(text: string) {
  const cluster = new FakeCluster(text);
  return { cluster, alice: await cluster.openDocument(), bob: await cluster.openDocument({ user: "bob" }) };
}

it("shows another user's name and selection, through remote and pending edits", async () => {
  const { cluster, alice, bob } = await openTwoUsers("abcdef\n");
  const events = recordEvents(alice, "presence");
  bob.setSelection(2, 4);
  await advanceTime(20);
  cluster.appendRemoteEdit(insertAt(0, "R"));
  await advanceTime(20);
  void alice.submit(insertAt(4, "XY"));
  expect(alice.getParticipants()).toContainEqual({
    user: "bob",
    clientId: bob.clientId,
    name: "BOB",
    selection: { anchor: 3, head: 7 },
  });
  expect(events).not.toEqual([]);
});

it("does not list the author of an entry who is not present", async () => {
  const { cluster, alice, bob } = await openTwoUsers("ab\n");
  bob.setSelection(0);
  await advanceTime(20);
  cluster.getConnection(alice).sendPresence(cluster.getConnection(bob), false);
  void bob.submit(insertAt(0, "B"));
  cluster.appendRemoteEdit(insertAt(0, "R"));
  await advanceTime(20);
  expect([alice.getText(), alice.getParticipants()]).toEqual(["RBab\n", []]);
});

it("moves a typist's cursor without presence messages", async () => {
  const { cluster, alice, bob } = await openTwoUsers("ab\n");
  bob.setSelection(1);
  await advanceTime(20);
  for (let index = 1; index <= 10; index++) {
    void bob.submit(insertAt(index, "x"));
    bob.setSelection(index + 1);
    await advanceTime(200);
  }
  expect(alice.getParticipants()[0]?.selection).toEqual({ anchor: 11, head: 11 });
  expect(cluster.getConnection(bob).receivedTypes.filter((type) => type === 3)).toHaveLength(1);
});

it("moves a cursor once if its update accompanies an edit at a line end", async () => {
  const { alice, bob } = await openTwoUsers("ab\ncd\n");
  void bob.submit(insertAt(2, "X"));
  bob.setSelection(3);
  for (const millis of [20, 1000]) {
    await advanceTime(millis);
    expect(alice.getParticipants()[0]?.selection).toEqual({ anchor: 3, head: 3 });
  }
});

it("keeps a caret before remote inserts, so that typing is not interleaved", async () => {
  const cluster = new FakeCluster("ab\n");
  const document = await cluster.openDocument();
  let caret = 1;
  document.on("change", (change) => (caret = change.transformPosition(caret)));
  for (const [digit, key] of ["X", "Y", "Z"].entries()) {
    void document.submit(insertAt(caret++, key));
    await advanceTime(20);
    cluster.appendRemoteEdit(insertAt(caret + digit, String(digit)));
    await advanceTime(20);
  }
  expect(document.getText()).toBe("aXYZ012b\n");
});

it("follows a selection through more entries than it retains", async () => {
  const { cluster, alice, bob } = await openTwoUsers("ab\n");
  bob.setSelection(1);
  await advanceTime(20);
  bob.close();
  for (let index = 0; index < 10_000; index++)
    cluster.log.entries.push({ ...cluster.log.entries[0]!, delta: new Delta().insert("R") });
  cluster.deliverEntries();
  await advanceTime(20);
  expect(alice.getParticipants()[0]?.selection).toEqual({ anchor: 10_001, head: 10_001 });
});

it("sends at most two updates a second", async () => {
  const { cluster, bob } = await openTwoUsers(`${"a".repeat(100)}\n`);
  for (let index = 0; index < 100; index++) {
    bob.setSelection(index);
    await advanceTime(19);
  }
  expect(cluster.getConnection(bob).receivedTypes.filter((type) => type === 3)).toHaveLength(4);
});

it("reports its selection again after its previous gateway reports its departure", async () => {
  const { cluster, alice, bob } = await openTwoUsers("ab\n");
  bob.setSelection(1);
  await advanceTime(5000);
  for (const document of [alice, bob]) cluster.getConnection(document).sendPresence(cluster.getConnection(bob), false);
  await advanceTime(600);
  expect(alice.getParticipants()).toMatchObject([{ user: "bob" }]);
});

it("sends no keepalive or introduction, and keeps a silent participant until a list omits it", async () => {
  const { cluster, alice, bob } = await openTwoUsers("ab\n");
  alice.setSelection(1);
  await advanceTime(5000);
  bob.setSelection(0);
  await advanceTime(200_000);
  const connection = cluster.getConnection(alice);
  expect(connection.receivedTypes.filter((type) => type === 3)).toHaveLength(1);
  connection.sendMessage(25, new ByteWriter().writeVarint(0).writeBoolean(true).writeBoolean(false));
  await advanceTime(20);
  expect(alice.getParticipants()).toMatchObject([{ user: "bob" }]);
  connection.sendMessage(25, new ByteWriter().writeVarint(0).writeBoolean(false).writeBoolean(true));
  await advanceTime(20);
  expect(alice.getParticipants()).toEqual([]);
});

it("reports its selection again after its own edit elsewhere", async () => {
  const { alice, bob } = await openTwoUsers("abcd\n");
  bob.setSelection(2, 4);
  await advanceTime(1000);
  void bob.submit(insertAt(0, "X"));
  await advanceTime(100);
  expect(alice.getParticipants()[0]?.selection).toEqual({ anchor: 3, head: 5 });
});

it("reports its selection again if the owner asks for it", async () => {
  const { cluster, bob } = await openTwoUsers("ab\n");
  bob.setSelection(1);
  await advanceTime(1000);
  const connection = cluster.getConnection(bob);
  connection.sendPresence(connection, true, [1, 1, 1, 1]);
  await advanceTime(1000);
  expect(connection.receivedTypes.filter((type) => type === 3)).toHaveLength(2);
});
