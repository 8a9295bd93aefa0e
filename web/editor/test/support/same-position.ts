import { expect } from "vitest";
import { type EditorWindow, POLL_OPTIONS } from "./editor-window.js";
import { FaultyNetwork } from "./faulty-network.js";
import type { Scenario } from "./scenario.js";

const ROUND_TRIP_MILLIS = { alice: 30, bob: 150, carol: 300 } as const;

/** Opens three windows over delayed links, each with its caret at `index`. */
export async function openWindows(scenario: Scenario, text: string, index: number): Promise<EditorWindow[]> {
  await scenario.createDocument(text);
  return Promise.all(
    (["alice", "bob", "carol"] as const).map(async (user) => {
      const network = new FaultyNetwork({ roundTripMillis: ROUND_TRIP_MILLIS[user] });
      const editor = await scenario.openWindow({ user, network });
      await editor.select(index);
      return editor;
    }),
  );
}

/** Expects the stored text and every screen to be `prefix`, the three `runs` in any order, and `suffix`. */
export async function expectRuns(
  scenario: Scenario,
  editors: EditorWindow[],
  prefix: string,
  runs: string[],
  suffix: string,
) {
  for (const editor of editors) await editor.waitForStatus("Saved");
  const expectedTexts = ["012", "021", "102", "120", "201", "210"].map(
    (order) => prefix + Array.from(order, (index) => runs[Number(index)]).join("") + suffix,
  );
  await expect.poll(() => scenario.readText(), POLL_OPTIONS).toBeOneOf(expectedTexts);
  const storedText = await scenario.readText();
  for (const editor of editors) await editor.waitForText(storedText);
}
