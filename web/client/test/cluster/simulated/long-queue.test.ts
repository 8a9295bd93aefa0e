import { expect, it } from "vitest";
import { TEST_SEED } from "../../../../test-support/seed.js";
import { Delta } from "../../../src/delta/delta.js";
import { RandomEdits } from "../../support/random-edits.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

const CLAUSE = "The Buyer shall not pay 250 USD in cash.";
const CONTRACT = `Terms\n${CLAUSE}\nNotices are written.\nEnd.\n`;
const MOVE = [`alice cut [${CLAUSE}]`, "alice paste []End."];
const [UNDO, REDO] = ["alice undo", "alice redo"];

it.for([
  ["the undo of a move", [...MOVE, "bob [not |]pay"], [UNDO, UNDO]],
  ["a move", [], [...MOVE, "alice Notices[|!]", "bob [not |]pay"]],
  ["the redo of a move", [], [...MOVE, UNDO, UNDO, REDO, REDO, "bob [not |]pay"]],
] as const)(
  "marks the deleted word that %s returns behind 500 pending edits",
  async ([, earlierSteps, offlineSteps]) => {
    const scenario = await Scenario.open(CONTRACT);
    await scenario.runSteps(...earlierSteps, "alice disconnect");
    for (let count = 0; count < 500; count++)
      void scenario.alice.submit(new Delta().insert("x"), { startsEntry: true, undo: "none" });
    await scenario.runSteps(offlineSteps);
    expect(scenario.alice.getPendingEdits()).toHaveLength(500);

    scenario.alice.reconnect();
    await scenario.cluster.waitFor(scenario.alice.waitUntilSaved());

    await scenario.expectMark("not");
  },
);

it("saves 3,000 offline keys, moves, copies and undos as they were displayed", async () => {
  const scenario = await Scenario.open(CONTRACT.repeat(100));
  const { alice, carol } = scenario;
  const random = new RandomEdits(TEST_SEED);
  alice.disconnect();
  for (let count = 0; count < 3000; count++) {
    const drawIndex = () => random.drawInteger(alice.getLength() - 6);
    const action = random.drawItem(["type", "type", "move", "copy", "undo", "undo", "redo"] as const);
    if (action === "undo" || action === "redo") {
      alice[action]();
    } else if (action === "type") {
      void alice.submit(new Delta().retain(drawIndex()).insert("k"), { undo: "step" });
    } else {
      const start = drawIndex();
      const source = { capture: alice.captureSource(start, start + 5), isCopy: action === "copy" };
      const content = alice.getContents(start, start + 5);
      if (action === "move") void alice.submit(new Delta().retain(start).delete(5), { undo: "step" });
      void alice.submit(new Delta().retain(drawIndex()).concat(content), { undo: "step", source });
    }
  }
  const expectedContent = alice.getContents();
  expect(alice.getPendingEdits().length).toBeLessThan(900);

  alice.reconnect();
  await scenario.cluster.waitFor(alice.waitUntilSaved(), 600_000);

  await scenario.settle();
  expect(carol.getContents()).toEqual(expectedContent);
});
