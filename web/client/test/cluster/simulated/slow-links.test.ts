import { it } from "vitest";
import { Scenario, useSimulator } from "../../support/simulation/scenario.js";

useSimulator();

async function typeTwoSentences(roundTripMillis: number): Promise<void> {
  const scenario = await Scenario.open("Pay the Buyer.\nEnd\n", { latencyMillis: roundTripMillis / 2 });
  const index = "Pay the Buyer.".length;
  await scenario.cluster.waitFor(
    Promise.all([
      scenario.typeKeys("alice", index, " Taxes and duties are extra in every country.", 140),
      scenario.typeKeys("bob", index, " All notices under this agreement go by post.", 140),
    ]),
  );
  await scenario.expectMark(null);
}

const TITLE = "two sentences at one index are no conflict at a round trip of %i ms";

it.for([400, 900, 1400, 2400])(TITLE, (roundTripMillis) => typeTwoSentences(roundTripMillis));
