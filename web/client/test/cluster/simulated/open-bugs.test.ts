import { expect, it } from "vitest";
import { Delta } from "../../../src/delta/delta.js";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";
import { SimulatedLink } from "../../support/simulation/simulated-cluster.js";

useSimulator();

const CLAUSE = "The Buyer shall not pay 250 USD.\n";
const TEXT = `Terms\n${CLAUSE}Notices\nEnd\n`;

// Release 0.4.0 marked each of these.
for (const [name, aliceCommands, bobCommand] of [
  ["a deletion in a clause that is moved without a source", [`[${CLAUSE}|]`, `[|${CLAUSE}]End`], "[not |]"],
  ["an Enter in a deleted line", ["shall [|\n]not"], `[${CLAUSE}|]`],
] as const) {
  it.fails(`marks ${name}`, async () => {
    const scenario = await Scenario.open(TEXT);
    await scenario.mergeOffline(aliceCommands, bobCommand);
    expect((await scenario.readOutcome()).marks).not.toEqual([]);
  });
}

it.fails("keeps the mark of a merged word whose junction is retyped", async () => {
  const scenario = await Scenario.open(TEXT);
  await scenario.mergeOffline("[|un]pay", "pay[|s]");
  await scenario.runSteps("carol un[pay|]s", "carol un[|pay]s");
  await scenario.expectMark("unpays");
});

it.fails("keeps appended words in their line beside an Enter that continues a run of typing", async () => {
  const scenario = await Scenario.open("Fee\n");
  const { bob, cluster } = scenario;
  const dave = await cluster.waitFor(cluster.openDocument("dave", { link: new SimulatedLink(400) }));
  void dave.submit(new Delta().retain(3).insert("s"));
  await cluster.advanceTime(1000);
  // The Enter is sent first, and logged second.
  void dave.submit(new Delta().retain(4).insert("\n"));
  await cluster.advanceTime(100);
  void bob.submit(new Delta().retain(4).insert(" and costs"), { insertsFirst: true });
  expect((await scenario.readOutcome()).text).toBe("Fees and costs\n\n");
});
