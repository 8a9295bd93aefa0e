import { expect } from "vitest";
import { POLL_OPTIONS } from "../support/editor-window.js";
import { typeAcrossKills } from "../support/failover.js";
import { expectRuns, openWindows } from "../support/same-position.js";
import { test } from "../support/scenario.js";
import { startTyping } from "../support/typist.js";

test("killing a gateway and the owner while two windows type loses nothing", async ({ scenario }) => {
  const { cluster, documentId } = scenario;
  await scenario.createDocument("\n\n");
  // The first window may use either gateway. The second uses only the other one.
  const firstEditor = await scenario.openWindow({ user: "alice" });
  const gatewayIndex = cluster.gatewayUrls.findIndex((url) => new URL(url).host === firstEditor.connectedHosts.at(-1));
  const secondEditor = await scenario.openWindow({ user: "carol", gatewayIndex: 1 - gatewayIndex });
  const survivingUrl = cluster.gatewayUrls[1 - gatewayIndex];
  const killedNodeIds = [cluster.getNodes("gateway")[gatewayIndex]!.id, await cluster.getOwner(documentId)];

  await typeAcrossKills(scenario, [firstEditor, secondEditor], killedNodeIds);

  expect(await cluster.getOwner(documentId, survivingUrl)).not.toBe(killedNodeIds[1]);
});

test("three windows that type at one index keep their text contiguous while the owner is killed", async ({
  scenario,
  onTestFinished,
}) => {
  const { cluster, documentId } = scenario;
  const editors = await openWindows(scenario, "[]\n", 1);
  const owner = await cluster.getOwner(documentId);
  const typists = editors.map((editor, index) => startTyping(editor, "abc"[index]!));
  const waitForNewStoredWords = async () => {
    const expectedLength = typists.reduce((length, typist) => length + typist.getText().length + 20, 0);
    await expect.poll(async () => (await scenario.readText()).length, POLL_OPTIONS).toBeGreaterThan(expectedLength);
  };
  await waitForNewStoredWords();

  cluster.signalNode(owner, "SIGKILL");
  onTestFinished(() => cluster.startNode(owner));
  await waitForNewStoredWords();
  await Promise.all(typists.map((typist) => typist.stop()));

  await expectRuns(
    scenario,
    editors,
    "[",
    typists.map((typist) => typist.getText()),
    "]\n",
  );
  expect(await cluster.getOwner(documentId)).not.toBe(owner);
});
