import { expect, onTestFinished } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "./editor-window.js";
import type { Scenario } from "./scenario.js";
import { startTyping } from "./typist.js";

/**
 * Kills `nodeIds` while two `editors` type, each in its own line of a document of two empty lines, and expects every
 * keystroke in every copy. The nodes start again when the test ends.
 */
export async function typeAcrossKills(scenario: Scenario, editors: EditorWindow[], nodeIds: string[]): Promise<void> {
  for (const [index, editor] of editors.entries()) await editor.select(index);
  const typists = editors.map((editor, index) => startTyping(editor, "ac"[index]!));
  const waitForNewWordsInBothWindows = () =>
    Promise.all(
      typists.map((typist, index) =>
        expect
          .poll(async () => (await editors[1 - index]!.getText()).split("\n")[index]!.length, POLL_OPTIONS)
          .toBeGreaterThan(typist.getText().length + 30),
      ),
    );
  await waitForNewWordsInBothWindows();

  for (const nodeId of nodeIds) scenario.cluster.signalNode(nodeId, "SIGKILL");
  onTestFinished(async () => {
    await Promise.all(nodeIds.map((nodeId) => scenario.cluster.startNode(nodeId)));
  });
  await waitForNewWordsInBothWindows();
  await Promise.all(typists.map((typist) => typist.stop()));

  const expectedText = typists.map((typist) => `${typist.getText()}\n`).join("");
  for (const editor of editors) await scenario.expectConvergence(editor, expectedText);
}
