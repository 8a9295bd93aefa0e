import { expect } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "../support/editor-window.js";
import { expectRuns, openWindows } from "../support/same-position.js";
import { test } from "../support/scenario.js";
import { startTyping } from "../support/typist.js";

test("killing a gateway and the owner while two windows type loses nothing", async ({ scenario, onTestFinished }) => {
  const { cluster, documentId } = scenario;
  await scenario.createDocument("\n\n");
  // The first window may use either gateway. The second uses only the other one.
  const firstEditor = await scenario.openWindow({ user: "alice" });
  const gatewayIndex = cluster.gatewayUrls.findIndex((url) => new URL(url).host === firstEditor.connectedHosts.at(-1));
  const secondEditor = await scenario.openWindow({ user: "carol", gatewayIndex: 1 - gatewayIndex });
  const survivingUrl = cluster.gatewayUrls[1 - gatewayIndex];
  const killedNodeIds = [cluster.getNodes("gateway")[gatewayIndex]!.id, await cluster.getOwner(documentId)];
  await firstEditor.select(0);
  await secondEditor.select(1);
  const typists = [startTyping(firstEditor, "a"), startTyping(secondEditor, "c")] as const;
  const waitForNewWordsInBothWindows = async () => {
    const [firstText, secondText] = typists.map((typist) => typist.getText());
    const getLineLength = async (editor: EditorWindow, lineIndex: number) =>
      (await editor.getText()).split("\n")[lineIndex]!.length;
    await expect.poll(() => getLineLength(secondEditor, 0), POLL_OPTIONS).toBeGreaterThan(firstText!.length + 30);
    await expect.poll(() => getLineLength(firstEditor, 1), POLL_OPTIONS).toBeGreaterThan(secondText!.length + 30);
  };
  await waitForNewWordsInBothWindows();

  for (const nodeId of killedNodeIds) cluster.signalNode(nodeId, "SIGKILL");
  onTestFinished(async () => {
    await Promise.all(killedNodeIds.map((nodeId) => cluster.startNode(nodeId)));
  });
  await waitForNewWordsInBothWindows();
  await Promise.all(typists.map((typist) => typist.stop()));

  const expectedText = typists.map((typist) => `${typist.getText()}\n`).join("");
  await scenario.expectConvergence(firstEditor, expectedText);
  await scenario.expectConvergence(secondEditor, expectedText);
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
