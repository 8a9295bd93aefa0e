import { randomUUID } from "node:crypto";
import { beforeAll, describe, expect, inject, test } from "vitest";
import { LocalCluster } from "../../../../test-support/local-cluster.js";
import type { LatticeClient } from "../../../src/node.js";
import { Caller, type Claims } from "./caller.js";

export interface ScenarioContext {
  /** If true, the scenario leaves out the trigger of its bug. */
  isControl: boolean;
  /** `claims` override those of an admin of all documents. Each run of a scenario has its own document IDs. */
  createCaller: (claims: Claims) => Caller;
  /** The admin `alice`. */
  api: Caller;
}

/** Returns one message for each wrong result. Throws if it does not reach its trigger. */
type Scenario = (context: ScenarioContext) => Promise<string[]>;

async function runScenario(scenario: Scenario, isControl: boolean): Promise<string[]> {
  const cluster = new LocalCluster(inject("clusterDirectory"));
  const idPrefix = `${randomUUID()}-`;
  const clients: LatticeClient[] = [];
  const createCaller = (claims: Claims) =>
    new Caller(cluster.gatewayUrls[0]!, cluster.signToken({ role: "admin", ...claims }), idPrefix, clients);
  try {
    return await scenario({ isControl, createCaller, api: createCaller({ sub: "alice" }) });
  } finally {
    for (const client of clients) client.close();
  }
}

/** The scenario runs in a hook, so that an exception fails the suite instead of counting as the expected failure. */
function defineTests(title: string, scenario: Scenario, defineTriggerTest: typeof test.fails): void {
  describe(title, () => {
    let controlFailures: string[];
    let failures: string[];
    beforeAll(async () => {
      [controlFailures, failures] = await Promise.all([runScenario(scenario, true), runScenario(scenario, false)]);
    });
    test("is correct without the trigger", () => expect(controlFailures).toEqual([]));
    defineTriggerTest("is correct with the trigger", () => expect(failures).toEqual([]));
  });
}

/** Expects a wrong result with the trigger, and none without it. With the fix, it becomes `testFixedBug`. */
export function testOpenBug(title: string, scenario: Scenario): void {
  defineTests(title, scenario, test.fails);
}

export function testFixedBug(title: string, scenario: Scenario): void {
  defineTests(title, scenario, test);
}
